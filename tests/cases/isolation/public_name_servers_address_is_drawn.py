#!/usr/bin/env python3
"""A shared external subnet lists the operator's name server, whose port is deleted. After the quarantine a project makes ports.

In the control the network is shared, but not external.
"""

import time

import rig


def case():
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1)
    api = world.api
    network = api.create("admin", "network", shared=True, **{"router:external": not rig.CONTROL})["id"]
    api.create(
        "admin", "subnet", network_id=network, cidr="198.18.0.0/29", ip_version=4, dns_nameservers=["198.18.0.2"]
    )
    server = api.create("admin", "port", network_id=network, fixed_ips=[{"ip_address": "198.18.0.2"}])
    api.must("DELETE", f"/ports/{server['id']}")
    api.must("PUT", "/quotas/red", {"quota": {"public_address": 10}})
    time.sleep(3 * world.cloud.hold_down)
    replies = [api.insist("POST", "/ports", {"port": {"network_id": network}}, "red") for _ in range(5)]
    got = [it.body["port"]["fixed_ips"][0]["ip_address"] for it in replies if it.ok]
    return "198.18.0.2" in got, f"the name server is 198.18.0.2, and red's ports got {got}"


rig.main(case)
