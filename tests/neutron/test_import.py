"""A real Neutron is imported, and Meshgate takes its place in the catalog. Its clients notice nothing.

With MESHGATE_WRITE_FIXTURES=1, it records Neutron's lists for the tests in crates/cli.
"""

import json
import os
import subprocess

import pytest
import services
import two_projects
from services import BIN, HERE, http
from test_terraform import terraform_for

PATHS = """networks subnets subnetpools address-scopes ports routers security-groups security-group-rules
    default-security-group-rules floatingips rbac-policies""".split()

# These are made anew or follow from others. A group's rules are compared in their own list.
NOT_KEPT = """status revision_number updated_at availability_zones port_details standard_attr_id
    ipv4_address_scope ipv6_address_scope security_group_rules""".split()
NEUTRONS_OWN = ["network:dhcp", "network:router_gateway", "network:floatingip"]


# The import takes all that Neutron has, and the test changes the catalog. So it shares neither service.
@pytest.fixture(scope="module")
def keystone(tmp_path_factory):
    with services.keystone(tmp_path_factory.mktemp("keystone")) as started:
        yield started


@pytest.fixture(scope="module")
def neutron(keystone, tmp_path_factory):
    with services.neutron(tmp_path_factory.mktemp("neutron"), keystone) as url:
        yield url


@pytest.fixture
def move_in(keystone, neutron, tmp_path):
    with services.meshgate(tmp_path / "cloud", keystone) as url:
        [public] = get(url, keystone.admin, "networks")
        assert http.delete(f"{url}/v2.0/networks/{public['id']}", headers={"X-Auth-Token": keystone.admin}).ok

        def run(*flags):
            command = [BIN / "meshgate", "import", "--dir", tmp_path / "cloud", "--api", url, "--json"]
            command += ["--from", neutron, "--from-token", keystone.admin, *flags]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            assert done.returncode == 0, done.stdout + done.stderr
            report = json.loads(done.stdout)
            assert report["losses"] == []
            return set(report["projects"].values())

        yield url, run


def get(url, token, path):
    reply = http.get(f"{url}/v2.0/{path}", headers={"X-Auth-Token": token})
    assert reply.ok, reply.text
    return next(rows for key, rows in reply.json().items() if not key.endswith("_links"))


def lists(url, token):
    found = {path: get(url, token, path) for path in PATHS}
    nested = [f"floatingips/{it['id']}/port_forwardings" for it in found["floatingips"]]
    return found | {path: get(url, token, path) for path in nested}


def comparable(value):
    if isinstance(value, list):
        kept = [it for it in value if not (isinstance(it, dict) and it.get("device_owner") in NEUTRONS_OWN)]
        return sorted(map(comparable, kept), key=lambda it: str(it.get("id", it) if isinstance(it, dict) else it))
    if isinstance(value, dict):
        return {name: comparable(it) for name, it in sorted(value.items()) if it and name not in NOT_KEPT}
    return value


def test_members_see_what_they_saw_in_neutron(keystone, neutron, move_in):
    meshgate, run = move_in
    users = [keystone.new_user("member") for _ in range(2)]
    two_projects.fill(neutron, keystone.admin, *users)
    if os.environ.get("MESHGATE_WRITE_FIXTURES"):
        recorded = lists(neutron, keystone.admin) | {"quotas": get(neutron, keystone.admin, "quotas")}
        parts = [f'"{path}": [\n' + ",\n".join(map(json.dumps, rows)) + "]" for path, rows in recorded.items()]
        (HERE / "two_projects.json").write_text("{" + ",\n".join(parts) + "}\n")
    assert run() == {"imported"}
    assert run() == {"unchanged"}
    for user in users:
        before, after = (lists(url, user["token"]) for url in (neutron, meshgate))
        assert before.keys() == after.keys()
        for path in before:
            old, new = comparable(before[path]), comparable(after[path])
            assert [it["id"] for it in old] == [it["id"] for it in new], path
            # Meshgate shows members a few attributes that Neutron hides from them.
            shown = {name for it in before[path] for name in it}
            assert old == [{name: it[name] for name in shown & it.keys()} for it in new], path
    assert get(meshgate, users[0]["token"], f"quotas/{users[0]['project']}")["port"] == 77


def test_terraforms_plan_is_empty_after_the_move(keystone, neutron, move_in, tmp_path):
    meshgate, run = move_in
    terraform = terraform_for("neutron", keystone, tmp_path)
    assert "29 added" in terraform("apply", "-auto-approve")
    assert run() == {"imported"}
    keystone.register("neutron", meshgate)
    assert "No changes" in terraform("plan", "-detailed-exitcode")
    assert "29 destroyed" in terraform("destroy", "-auto-approve")
    left = [len(get(url, keystone.admin, "networks?name=nodes")) for url in (neutron, meshgate)]
    assert left == [1, 0]
