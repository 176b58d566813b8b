"""QoS policies, address groups and trunks come from a real Neutron, and load balancers from a real Octavia.

With MESHGATE_WRITE_FIXTURES=1, it records their lists for the tests in crates/cli.
"""

import json
import os
import subprocess
import sys

import pytest
import services
from services import HERE, create, http
from test_import import comparable, get, keystone, lists, move_in  # noqa: F401

# Its migrations do not run on SQLite, and only they fill the tables of constants that the foreign keys name.
CREATE_TABLES = """
import sys, sqlalchemy
from octavia.db import base_models, models
with sqlalchemy.create_engine(sys.argv[1]).begin() as database:
    for table in base_models.BASE.metadata.tables.values():
        database.execute(sqlalchemy.schema.CreateTable(table, include_foreign_key_constraints=[]))
"""
NEUTRONS = ["qos/policies", "address-groups", "trunks"]
OCTAVIAS = [f"lbaas/{kind}" for kind in ["loadbalancers", "listeners", "pools", "healthmonitors"]]
NOT_KEPT = {"operating_status", "provisioning_status", "vip_vnic_type", "vnic_type"}


@pytest.fixture(scope="module")
def neutron(keystone, tmp_path_factory):  # noqa: F811
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("OS_DEFAULT__SERVICE_PLUGINS", "router,port_forwarding,qos,trunk")
        patch.setenv("OS_ML2__EXTENSION_DRIVERS", "port_security,qos")
        # Trunks need a driver, though no agent runs.
        patch.setenv("OS_ML2__MECHANISM_DRIVERS", "openvswitch")
        with services.neutron(tmp_path_factory.mktemp("neutron"), keystone) as url:
            yield url


@pytest.fixture
def octavia(keystone, neutron, tmp_path):  # noqa: F811
    account = {"auth_type": "password", "auth_url": keystone.url, "username": "admin", "password": services.PASSWORD}
    account |= {"project_name": "admin", "user_domain_id": "default", "project_domain_id": "default"}
    account = "\n".join(f"{name} = {value}" for name, value in account.items())
    address, config = (
        services.free_address(),
        services.render("octavia.conf", tmp_path, ACCOUNT=account, NEUTRON=neutron),
    )
    subprocess.run([sys.executable, "-Wignore", "-c", CREATE_TABLES, f"sqlite:///{tmp_path}/octavia.db"], check=True)
    command = services.gunicorn(address, f"octavia.api.app:setup_app(argv=['', '--config-file', '{config}'])", 1)
    with services.serving(f"http://{address}", tmp_path / "octavia.log", command):
        yield f"http://{address}"


def fill(neutron, octavia, admin, red, blue):
    def post(url, token, path, kind, **fields):
        reply = http.post(f"{url}/v2.0/{path}", json={kind: fields}, headers={"X-Auth-Token": token})
        assert reply.ok, reply.text
        return reply.json()[kind]

    def make(kind, **fields):
        return create(neutron, red["token"], kind, fields)

    gold = post(neutron, admin, "qos/policies", "policy", name="gold", shared=True)["id"]
    for kind, fields in [
        ("bandwidth_limit_rule", {"max_kbps": 8000, "direction": "ingress"}),
        ("packet_rate_limit_rule", {"max_kpps": 10}),
        ("dscp_marking_rule", {"dscp_mark": 26}),
    ]:
        post(neutron, admin, f"qos/policies/{gold}/{kind}s", kind, **fields)
    [public] = get(neutron, admin, "networks")
    network = make("network", name="red", qos_policy_id=gold)
    subnet = make("subnet", network_id=network, ip_version=4, cidr="10.1.0.0/24")
    subnet6 = make("subnet", network_id=network, ip_version=6, cidr="fd00:1::/64")
    router = make("router", name="red", external_gateway_info={"network_id": public["id"]})
    path = f"{neutron}/v2.0/routers/{router}/add_router_interface"
    assert http.put(path, json={"subnet_id": subnet}, headers={"X-Auth-Token": red["token"]}).ok
    share = {"object_type": "network", "action": "access_as_shared", "target_tenant": blue["project"]}
    make("rbac_policy", object_id=network, **share)
    create(neutron, blue["token"], "network", {"name": "blue"})

    offices = make("address_group", name="offices", addresses=["192.0.2.0/24", "2001:db8::/32"])
    group = make("security_group", name="web", stateful=False)
    make("security_group_rule", security_group_id=group, direction="ingress", remote_address_group_id=offices)
    parent, child = (make("port", name=name, network_id=network) for name in ["parent", "child"])
    subport = {"port_id": child, "segmentation_type": "vlan", "segmentation_id": 7}
    make("trunk", name="trunk", port_id=parent, sub_ports=[subport])

    for name, user in [("red", red), ("blue", blue)]:
        vm = post(neutron, user["token"], "ports", "port", name=name, network_id=network, qos_policy_id=gold)
        members = [
            {"address": it["ip_address"], "subnet_id": it["subnet_id"], "protocol_port": 8080} for it in vm["fixed_ips"]
        ]
        pool = {"name": name, "protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "members": members}
        pool["session_persistence"] = {"type": "SOURCE_IP"}
        pool["healthmonitor"] = {"type": "HTTP", "delay": 5, "timeout": 3, "max_retries": 2, "url_path": "/well"}
        listener = {"name": name, "protocol": "HTTP", "protocol_port": 80, "default_pool": pool}
        tree = {"name": name, "vip_subnet_id": subnet, "additional_vips": [{"subnet_id": subnet6}], "tags": ["web"]}
        balancer = post(octavia, user["token"], "lbaas/loadbalancers", "loadbalancer", listeners=[listener], **tree)
        floating = {"floating_network_id": public["id"], "port_id": balancer["vip_port_id"]}
        create(neutron, user["token"], "floatingip", floating)


def further_lists(neutron, octavia, token):
    found = {path: get(url, token, path) for url, paths in [(neutron, NEUTRONS), (octavia, OCTAVIAS)] for path in paths}
    nested = [f"lbaas/pools/{it['id']}/members" for it in found["lbaas/pools"]]
    return found | {path: get(octavia, token, path) for path in nested}


def test_members_see_what_they_saw_in_both_services(keystone, neutron, octavia, move_in):  # noqa: F811
    meshgate, run = move_in
    admin, users = keystone.admin, [keystone.new_user("member") for _ in range(2)]
    fill(neutron, octavia, admin, *users)
    quota, headers = f"v2.0/lbaas/quotas/{users[0]['project']}", {"X-Auth-Token": admin}
    assert http.put(f"{octavia}/{quota}", json={"quota": {"listener": 7}}, headers=headers).ok
    if os.environ.get("MESHGATE_WRITE_FIXTURES"):
        recorded = lists(neutron, admin) | further_lists(neutron, octavia, admin)
        recorded |= {"quotas": get(neutron, admin, "quotas"), "lbaas/quotas": get(octavia, admin, "lbaas/quotas")}
        parts = [f'"{path}": [\n' + ",\n".join(map(json.dumps, rows)) + "]" for path, rows in recorded.items()]
        (HERE / "services.json").write_text("{" + ",\n".join(parts) + "}\n")
    assert run("--octavia", octavia) == {"imported"}
    assert run("--octavia", octavia) == {"unchanged"}
    assert http.get(f"{meshgate}/{quota}", headers=headers).json()["quota"]["listener"] == 7
    for user in users:
        before, after = (further_lists(*urls, user["token"]) for urls in [(neutron, octavia), (meshgate, meshgate)])
        assert before.keys() == after.keys()
        for row in (it for rows in before.values() for it in rows):
            row["created_at"] = row["created_at"].split(".")[0]
            for vip in row.get("additional_vips", []):
                del vip["port_id"]
        for path in before:
            shown = {name for it in before[path] for name in it} - NOT_KEPT
            old, new = (
                [{name: it[name] for name in shown & it.keys()} for it in comparable(rows[path])]
                for rows in (before, after)
            )
            assert old == new, path
