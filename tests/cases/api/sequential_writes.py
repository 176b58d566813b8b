#!/usr/bin/env python3
"""Wrong answers to one client that sends one request at a time. The argument names the case."""
import sys
import uuid

from rig.requests import rig, share


def greens_port(world):
    """On red's network, or under `control` on green's own."""
    share(world.api, "red", "network", world.red.networks[0], "green")
    network = (world.green if rig.CONTROL else world.red).networks[0]
    return world.api.create("green", "port", network_id=network, security_groups=[world.green.group])["id"]


def if_match(api, path, kind, name, change):
    before = api.must("GET", path)[kind]
    change()
    after = api.must("GET", path)[kind]
    assert before[name] != after[name]
    reply = api.call("PUT", path, {kind: {"description": "late"}}, headers={"If-Match": f"revision_number={before['revision_number']}"})
    return reply.status != 412, (f"{name} went from {before[name]!r} to {after[name]!r}, the revision from {before['revision_number']} "
                                 f"to {after['revision_number']}, and a PUT with the old one got {reply.status}")


def revision(world):
    """A floating IP whose port is deleted gets a new revision."""
    api, port = world.api, greens_port(world)
    floating = api.create("green", "floatingip", floating_network_id=world.guests.public, port_id=port)["id"]
    return if_match(api, f"/floatingips/{floating}", "floatingip", "port_id", lambda: api.must("DELETE", f"/ports/{port}", who="green"))


def subport(world):
    """So does a subport that moves with its parent. `control` looks at the parent."""
    api = world.api
    parent, child = (api.create("red", "port", network_id=world.red.networks[0])["id"] for _ in range(2))
    api.create("red", "trunk", port_id=parent, sub_ports=[{"port_id": child, "segmentation_type": "vlan", "segmentation_id": 5}])
    def bind(host):
        return api.must("PUT", f"/ports/{parent}", {"port": {"binding:host_id": host}})
    bind("h0")
    return if_match(api, f"/ports/{parent if rig.CONTROL else child}", "port", "binding:host_id", lambda: bind("h1"))


def vip_subnet(world):
    """A load balancer's subnet is not deleted under it. Under `control` the subnet is not `slaac`."""
    api, mode = world.api, {} if rig.CONTROL else {"ipv6_address_mode": "slaac"}
    subnet = api.create("red", "subnet", network_id=api.create("red", "network")["id"], cidr="fd00:1::/64", ip_version=6, **mode)["id"]
    made = api.must("POST", "/lbaas/loadbalancers", {"loadbalancer": {"vip_subnet_id": subnet}}, "red")["loadbalancer"]
    reply, read = api.insist("DELETE", f"/subnets/{subnet}", who="red"), api.insist("GET", f"/lbaas/loadbalancers/{made['id']}", who="red")
    if not (reply.ok and read.ok):
        return False, f"the deletion got {reply.status}, and the load balancer reads {read.status}"
    port = f"/ports/{made['vip_port_id']}"
    return True, (f"the deletion got {reply.status}; the load balancer is {read.body['loadbalancer']['provisioning_status']} at {made['vip_address']}, "
                  f"its port has the addresses {api.must('GET', port)['port']['fixed_ips']}, and renaming that gets {api.call('PUT', port, {'port': {'name': 'vip'}}).status}")


def log_group(world):
    """A firewall log shows the group that it was given."""
    log = {"resource_type": "security_group", "resource_id": world.green.group, "target_id": greens_port(world)}
    shown = world.api.must("POST", "/log/logs", {"log": log})["log"]["resource_id"]
    found = len(world.api.must("GET", f"/log/logs?resource_id={world.green.group}")["logs"])
    status = world.api.call("GET", f"/security-groups/{shown}").status
    return shown != world.green.group or found != 1, f"the group that the log shows reads {status}, and a filter by the given one finds {found}"


def replay(world):
    """A retry of add_subports shows the trunk. Under `control` it has one subport, and not eleven."""
    api = world.api
    ports = api.must("POST", "/ports", {"ports": [{"network_id": world.red.networks[0]}] * (2 if rig.CONTROL else 12)}, "red")["ports"]
    trunk, key = api.create("red", "trunk", port_id=ports[0]["id"])["id"], {"Idempotency-Key": str(uuid.uuid4())}
    body = {"sub_ports": [{"port_id": it["id"], "segmentation_type": "vlan", "segmentation_id": n} for n, it in enumerate(ports[1:], 1)]}
    first, again = (api.call("PUT", f"/trunks/{trunk}/add_subports", body, "red", headers=key) for _ in range(2))
    assert first.body["id"] == trunk
    return again.body != first.body, f"the retry got {again.status} with {len(again.body)} of the first answer's {len(first.body)} attributes"


rig.main(lambda: globals()[sys.argv[1]](rig.World(hosts=2, gateways=1)))
