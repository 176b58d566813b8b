"""Generated bad input against every endpoint of a running server.

No answer may be a 5xx or show another tenant's data, a refusal has an error body, and the other
tenant is unchanged at the end. The pure crate has a deeper test of the same kind, without HTTP.
"""

import json
import pathlib
import random
import re

ROUNDS = 60

OTHER_ENDPOINTS = """
GET /
GET /v2.0/
GET /identity/v3
GET /identity/v3/auth/tokens
GET /identity/v3/projects?name=demo
GET /identity/v3/projects/$project
POST /identity/v3/auth/tokens {"auth": {"identity": {"methods": ["password"], "password": {"user": {"name": "demo", "password": "#", "domain": {"name": "Default"}}}}, "scope": {"project": {"id": "$project"}}}}
POST /identity/v3/auth/tokens {"auth": {"identity": {"methods": ["token"], "token": {"id": "a.#.b"}}}}
GET /meshgate/v1/status
GET /meshgate/v1/hosts
GET /meshgate/v1/wait?revision=#&timeout_ms=#
POST /meshgate/v1/hosts {"hosts": [{"name": "host-0", "tunnel": "127.0.0.1:0", "role": "host"}]}
DELETE /meshgate/v1/hosts/nowhere-#?force=true
POST /meshgate/v1/hosts/host-0/query {"flows": {"port": "<port>"}}
"""

JUNK = [
    None,
    True,
    -1,
    0,
    65536,
    1e300,
    2**70,
    "",
    "é" * 300,
    "\0",
    "../..",
    "%",
    "0.0.0.0/0",
    "::/0",
    "255.255.255.255",
    "9:1",
    [],
    [[]],
    [{}],
    {},
    {"": None},
    "00000000-0000-8000-8000-000000000000",
]
HEADERS = [
    "If-Match",
    "Idempotency-Key",
    "Content-Type",
    "X-Subject-Token",
    "X-Auth-Token",
    "Accept",
]
COLLECTIONS = ["networks", "subnets", "ports", "routers", "security-groups", "floatingips"]


def templates():
    lines = (pathlib.Path(__file__).parent / "requests.txt").read_text().splitlines()
    networking = [line.replace(" ", " /v2.0/", 1) for line in lines if line[:1].isupper()]
    return networking + OTHER_ENDPOINTS.strip().splitlines()


def furnish(cluster, user, name):
    """One of everything. Returns the ids by kind."""
    ids = {}

    def make(kind, path=None, **fields):
        made = cluster.call(
            user, "POST", path or f"{kind}s", {kind: {"description": name, **fields}}
        )
        ids[kind] = made[kind]["id"]

    make("network")
    make("subnetpool", prefixes=["10.0.0.0/8"])
    make("subnet", network_id=ids["network"], cidr="10.1.0.0/24", ip_version=4)
    make("router", external_gateway_info={"network_id": cluster.public})
    cluster.call(
        user, "PUT", f"routers/{ids['router']}/add_router_interface", {"subnet_id": ids["subnet"]}
    )
    make("port", network_id=ids["network"])
    make("security_group")
    make("security_group_rule", security_group_id=ids["security_group"], direction="ingress")
    make("floatingip", floating_network_id=cluster.public)
    path = f"floatingips/{ids['floatingip']}/port_forwardings"
    make("port_forwarding", path, internal_port_id=ids["port"], internal_port=1, external_port=1)
    return ids


def damage_value(chance, value):
    if isinstance(value, (dict, list)) and value and chance.random() < 0.9:
        key = chance.choice(list(value) if isinstance(value, dict) else range(len(value)))
        value[key] = damage_value(chance, value[key])
        return value
    return chance.choice(JUNK)


def damage(chance, method, path, body):
    """Spoils one part of a request, or none."""
    headers, junk = {}, json.dumps(chance.choice(JUNK)).strip('"')
    match chance.randrange(9):
        case 0 | 1 | 2:
            body = json.dumps(damage_value(chance, json.loads(body or "{}")))
        case 3:
            body = chance.choice([body[: len(body) // 2], "[" * 5000, chance.randbytes(40)])
        case 4:
            parts = re.split("([/?&=])", path)
            parts[chance.randrange(2, len(parts), 2)] = junk
            path = "".join(parts)
        case 5:
            method = chance.choice(["GET", "HEAD", "POST", "PUT", "PATCH", "OPTIONS"])
        case 6:
            headers[chance.choice(HEADERS)] = junk
    return method, path, {"data": body, "headers": headers}


def test_bad_input(cluster, demo):
    chance = random.Random(1)
    theirs = furnish(cluster, "other", "top-secret")
    their_project = cluster.connect("meshgate-other").current_project_id

    def their_view():
        return [cluster.call("other", "GET", collection) for collection in COLLECTIONS]

    before, statuses = their_view(), {}
    for _ in range(ROUNDS):
        # Each round leaves its routers and floating IPs behind, and they count against this quota.
        unlimited = {"quota": {"public_address": -1}}
        cluster.call("admin", "PUT", f"quotas/{demo.current_project_id}", unlimited)
        own = furnish(cluster, "demo", "mine")
        for template in chance.sample(templates(), k=len(templates())):
            user = chance.choice(["demo", "demo", "reader", "admin"])

            def fill(match, user=user, own=own):
                ids = theirs if user != "admin" and chance.random() < 0.15 else own
                return ids.get(match[1], cluster.public)

            line = re.sub("<([a-z_]+)>", fill, template).replace(
                "$project", demo.current_project_id
            )
            line = re.sub("#", lambda _: chance.choice("123"), line)
            method, path, request = damage(chance, *(line.split(" ", 2) + [""])[:3])
            reply = cluster.send(user, method, path, url=chance.choice(cluster.urls), **request)
            story = f"{user} {method} {path} {request} gave {reply.status_code} {reply.text[:500]}"
            statuses[reply.status_code] = statuses.get(reply.status_code, 0) + 1
            assert reply.status_code < 500, story
            assert reply.ok or method == "HEAD" or "message" in next(iter(reply.json().values())), (
                story
            )
            if user != "admin":
                secrets = ["top-secret", their_project, *(theirs.values() if reply.ok else [])]
                assert not any(secret in reply.text for secret in secrets), story
        cluster.call("admin", "DELETE", f"quotas/{demo.current_project_id}")
    print(f"\n{sum(statuses.values())} requests; by status: {dict(sorted(statuses.items()))}")
    assert their_view() == before

    their_ip = f"floatingips/{theirs['floatingip']}"
    cluster.call("other", "DELETE", f"{their_ip}/port_forwardings/{theirs['port_forwarding']}")
    cluster.call("other", "DELETE", their_ip)
    cluster.call("other", "DELETE", f"ports/{theirs['port']}")
    cluster.connect("meshgate-other").project_cleanup(dry_run=False)
