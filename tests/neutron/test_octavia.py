"""The API tests of octavia-tempest-plugin, with its default provider."""

import pytest
import webs
from test_suites import judge, run

# The plugin wants Nova and Glance unless it makes its networks up, but its API tests call neither.
OPTIONS = """
[service_available]
nova = true
glance = true
barbican = true

[load_balancer]
region = meshgate
member_role = member
admin_role = admin
RBAC_test_type = none
log_user_roles = false
enabled_provider_drivers = amphora:Members see the load balancer's address.,
  octavia:Another name for amphora.,ovn:Members see the client's address.,
  amphorav2:Another name for amphora.
build_interval = 1
check_interval = 1
build_timeout = 30
check_timeout = 5
lb_build_interval = 1
lb_build_timeout = 30
"""

CAUSES = {
    "a feature that gets 501": r"This provider does not support",
    "it wants an appliance": r"AmphoraAPITest|CapabilitiesAPITest",
}


@pytest.fixture
def meshgate(keystone, barbican, tmp_path_factory):
    with webs.meshgate(tmp_path_factory.mktemp("meshgate"), keystone, barbican) as url:
        yield url


def test_every_failure_has_a_known_cause(keystone, meshgate, tmp_path):
    keystone.register("meshgate", f"{meshgate}/load-balancer", "load-balancer")
    for role in ("load-balancer_observer", "load-balancer_global_observer"):
        keystone.role(role)
    judge(run(keystone, meshgate, tmp_path, r"^octavia_tempest_plugin\.tests\.api\.", OPTIONS), CAUSES)
