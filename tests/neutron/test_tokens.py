"""Every sort of token that Keystone gives out gets the same status from both clouds."""

import datetime
import time

import pytest
from services import http


def application_credential(keystone, user, **fields):
    body = {"application_credential": {"name": str(time.time()), **fields}}
    made = keystone.call("POST", f"users/{user['id']}/application_credentials", body, user["token"])
    proof = {key: made["application_credential"][key] for key in ("id", "secret")}
    return keystone.issue("application_credential", proof)


def trust(keystone, user):
    trustee = keystone.new_user("reader")
    fields = {"trustor_user_id": user["id"], "trustee_user_id": trustee["id"], "project_id": user["project"]}
    body = {"trust": fields | {"impersonation": True, "roles": [{"name": "member"}]}}
    made = keystone.call("POST", "OS-TRUST/trusts", body, user["token"])["trust"]
    return keystone.log_in(trustee["name"], {"OS-TRUST:trust": {"id": made["id"]}})


def expired(keystone, user):
    """A token lasts no longer than its application credential."""
    end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=10)
    token = application_credential(keystone, user, expires_at=end.strftime("%Y-%m-%dT%H:%M:%S"))
    time.sleep(12)
    return token


@pytest.fixture(scope="module")
def tokens(keystone, neutron, meshgate):
    user, revoked = keystone.new_user("member"), keystone.new_user("member")["token"]
    http.delete(f"{keystone.url}/auth/tokens", headers={"X-Auth-Token": revoked, "X-Subject-Token": revoked})
    keystone.call("PUT", f"domains/default/users/{user['id']}/roles/{keystone.role('admin')}")

    def restricted(service, method, path):
        rule = {"service": service, "method": method, "path": path}
        return application_credential(keystone, user, access_rules=[rule])

    return {
        "none": None,
        "member": user["token"],
        "forged": "gAAAA" + user["token"][10:],
        "revoked": revoked,
        "expired": expired(keystone, user),
        "reader": keystone.new_user("reader")["token"],
        "manager": keystone.new_user("manager")["token"],
        "another role": keystone.new_user("creator")["token"],
        "service": keystone.new_user("service", "admin")["token"],
        "unscoped": keystone.log_in(user["name"], None),
        "domain": keystone.log_in(user["name"], {"domain": {"id": "default"}}),
        "system": keystone.log_in("admin", {"system": {"all": True}}),
        "trust": trust(keystone, user),
        "application": application_credential(keystone, user),
        "may only read": restricted("network", "GET", "/v2.0/**"),
        "may only create": restricted("network", "POST", "/v2.0/{collection}"),
        "may only use Nova": restricted("compute", "GET", "/**"),
    }


@pytest.mark.parametrize("service", ["none", "service", "member", "forged", "expired"])
def test_tokens_get_neutrons_status(service, tokens, neutron, meshgate):
    def statuses(url, token):
        headers = {"X-Auth-Token": token, "X-Service-Token": tokens[service]}
        read = http.get(f"{url}/v2.0/networks?name=none", headers=headers).status_code
        written = http.post(f"{url}/v2.0/networks", json={"network": {}}, headers=headers).status_code
        # Neutron's 400 asks a token without a project for a project_id, and then gives 403.
        return read, 403 if written == 400 else written

    theirs, ours = ({name: statuses(url, token) for name, token in tokens.items()} for url in (neutron, meshgate))
    print(f"\nservice token {service}: {ours}")
    assert ours == theirs
