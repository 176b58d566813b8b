#!/usr/bin/env python3
"""A SLAAC subnet whose ports are too much for one change. The argument names a case."""

import collections
import sys
import time
import uuid

from rig import tools
from rig.tools import CONTROL, LBAAS, Lab

SLAAC = {"ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}


def add_ports(api, network, hundreds, who="admin"):
    port = {"network_id": network, "project_id": "red", "tags": [f"{n:0255}" for n in range(50)]}
    for _ in range(hundreds):
        assert api.call("POST", "/ports?fields=id", {"ports": [port] * 100}, who, server="a0").ok


def with_address(api, network):
    ports = api.must("GET", f"/ports?network_id={network}&fields=fixed_ips")["ports"]
    return sum(bool(it["fixed_ips"]) for it in ports), len(ports)


def behind():
    """The API server that takes the subnet's deletion was cut off from the store while the ports were made. In the control it has caught up."""
    lab = Lab(hosts=1)
    api, cloud = lab.api, lab.cloud
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="fd00:1::/64", **SLAAC)["id"]
    add_ports(api, network, 9)
    time.sleep(1)
    cut = cloud.cut("a1", cloud.stores)
    add_ports(api, network, 3)
    cut.end()
    time.sleep(5 * CONTROL)
    reply = api.call("DELETE", f"/subnets/{subnet}", who="red", server="a1")
    read = api.call("GET", f"/subnets/{subnet}", who="red", server="a1").status
    return (reply.status, read) == (
        204,
        200,
    ), f"the deletion got {reply.status}, a read then {read}; ports with an address: {with_address(api, network)}"


def members():
    """1,400 members of a load balancer name the subnet that is deleted. They have 50 long tags each, or in the control none."""
    lab = Lab(hosts=2)
    api = lab.api
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="fd00:1::/64", **SLAAC)["id"]
    other = api.create("red", "network")["id"]
    vips = api.create("red", "subnet", network_id=other, cidr="fd00:2::/64", ip_version=6)["id"]
    router = api.create("red", "router")["id"]
    balancer = api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": {"vip_subnet_id": vips}}, "red")[
        "loadbalancer"
    ]["id"]
    tags = [f"{n:0255}" for n in range(0 if CONTROL else 50)]
    for subnet_id in (vips, subnet):
        api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": subnet_id}, "red")
    for high in range(14):
        pool = {"loadbalancer_id": balancer, "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"}
        pool = api.must("POST", f"{LBAAS}/pools", {"pool": pool}, "red")["pool"]["id"]
        listed = [
            {"address": f"fd00:1::{high}:{low + 2}", "subnet_id": subnet, "protocol_port": 80, "tags": tags}
            for low in range(100)
        ]
        api.must("PUT", f"{LBAAS}/pools/{pool}/members", {"members": listed}, "red")
    api.must("PUT", f"/routers/{router}/remove_router_interface", {"subnet_id": subnet}, "red")
    add_ports(api, network, 12)
    time.sleep(4)
    deleted = api.call("DELETE", f"/subnets/{subnet}", who="red").status
    port, others = api.create("admin", "port", network_id=other)["id"], collections.Counter()
    for _ in range(40):
        others[
            "move",
            api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": f"h{others.total() // 2 % 2}"}}).status,
        ] += 1
        others["network", api.call("POST", "/networks", {"network": {}}, "red").status] += 1
        time.sleep(0.4)
    print(f"other writes meanwhile: {dict(others)}")
    read, (kept, ports) = api.call("GET", f"/subnets/{subnet}", who="red").status, with_address(api, network)
    later = [
        api.call(
            "POST", "/subnets", {"subnet": {"network_id": other, "cidr": f"10.9.{n}.0/24", "ip_version": 4}}, "red"
        ).status
        for n in range(3)
    ]
    return (read, kept) not in [(404, 0), (200, ports)] or later != [201] * 3, (
        f"the deletion got {deleted}; 20 s later a read gets {read}, and {kept} of {ports} ports have their address; "
        f"IPv4 subnets on another network then get {later}; status: {lab.problems()}"
    )


def just_below():
    """The owner deletes the subnet, while a guest's 10,000 bound ports take just under 14 MiB. In the control they take more."""
    lab = Lab(hosts=1)
    api = lab.api
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="fd00:1::/64", **SLAAC)["id"]
    body = {"object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": "green"}
    api.must("POST", "/rbac-policies", {"rbac_policy": body}, "red")
    port = {"network_id": network, "project_id": "green", "binding:host_id": "h0", "device_owner": "compute:nova"}
    port |= {"tags": [f"{n:0250}" for n in range(6 if CONTROL else 4)] + ["x" * 60]}
    for _ in range(20):
        api.must("POST", "/ports?fields=id", {"ports": [port | {"device_id": str(uuid.uuid4())} for _ in range(500)]})
    reply = api.call("DELETE", f"/subnets/{subnet}", who="red")
    return reply.status == 413, f"the owner got {reply.status}: {reply.body}"


tools.main(globals()[sys.argv[1]])
