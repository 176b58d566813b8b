#!/usr/bin/env python3
"""Which addresses are drawn for a project that chooses none.

further:  an external subnet lists the operator's name server, which has no port. A project's router takes further addresses.
          In the control the project takes as many floating IPs.
reserved: the same, but a second subnet's `service_types` keep it for floating IPs.
hoard:    a guest project has two ports on a shared /27, whose DHCP options name its other addresses. Others then ask for ports.
          In the control those ports have no options.
"""

import os
import sys

import rig


def start():
    return rig.World(tenants=False, stores=1, hosts=1, gateways=1, programs=os.environ.get("MG_PROGRAMS")).api


def taken(api, network):
    api.must("PUT", "/quotas/red", {"quota": {"public_address": 10}})
    router = api.create("red", "router", external_gateway_info={"network_id": network})["id"]
    if rig.CONTROL:
        replies = [api.insist("POST", "/floatingips", {"floatingip": {"floating_network_id": network}}, "red") for _ in range(4)]
        return [it.body["floatingip"]["floating_ip_address"] for it in replies if it.ok]
    api.insist("PUT", f"/routers/{router}", {"router": {"snat_address_count": 5}}, "red")
    info = api.must("GET", f"/routers/{router}")["router"]["external_gateway_info"]
    return [it["ip_address"] for it in info["external_fixed_ips"]]


def further():
    api = start()
    network = api.create("admin", "network", **{"router:external": True})["id"]
    api.create("admin", "subnet", network_id=network, cidr="198.18.0.0/29", ip_version=4, dns_nameservers=["198.18.0.2"])
    got = taken(api, network)
    return "198.18.0.2" in got, f"the name server is 198.18.0.2, and red got {got}"


def reserved():
    api = start()
    network = api.create("admin", "network", **{"router:external": True})["id"]
    for cidr, owner in (("198.18.0.0/29", "network:floatingip"), ("198.18.1.0/28", "network:router_gateway")):
        api.create("admin", "subnet", network_id=network, cidr=cidr, ip_version=4, service_types=[owner])
    got = taken(api, network)
    wrong = "198.18.1." if rig.CONTROL else "198.18.0."
    return any(it.startswith(wrong) for it in got), f"red got {got}, and {wrong}0 is kept for others"


def hoard():
    api = start()
    network = api.create("admin", "network", shared=True)["id"]
    api.create("admin", "subnet", network_id=network, cidr="10.7.0.0/27", ip_version=4)
    for first in (2, 17):
        value = ",".join(f"10.7.0.{it}" for it in range(first, first + 15))
        options = [] if rig.CONTROL else [{"opt_name": "dns-server", "opt_value": value}]
        api.create("red", "port", network_id=network, extra_dhcp_opts=options)
    replies = [api.insist("POST", "/ports", {"port": {"network_id": network}}, it) for it in ("admin", "blue")]
    answers = [it.status for it in replies]
    return 409 in answers, f"with 2 of 29 addresses in use, the owner and another project got {answers}: {replies[0].body}"[:300]


rig.main(globals()[sys.argv[1]])
