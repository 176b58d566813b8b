#!/usr/bin/env python3
"""Two requests at once, of which one must be refused. The control sends one after the other, in either order.

gateway  a guest associates its floating IP while the owner's router loses its gateway.
share    a project's router gets a gateway on an external network without a subnet, while that network's policy is deleted.
"""
import concurrent.futures
import random
import sys

import rig

ROUNDS = 30


def race(api, *calls):
    calls = random.sample(calls, len(calls))
    with concurrent.futures.ThreadPoolExecutor(1 if rig.CONTROL else 2) as pool:
        return all([it.ok for it in pool.map(lambda it: api.insist(*it), calls)])


def gateway():
    world = rig.World(hosts=1, gateways=1)
    api, network, public, lost = world.api, world.blue.networks[0], world.guests.public, 0
    api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    port, router = api.create("red", "port", network_id=network)["id"], f"/routers/{world.blue.router}"
    floating = f"/floatingips/{api.create('red', 'floatingip', floating_network_id=public)['id']}"
    for _ in range(ROUNDS):
        both = race(api, ("PUT", floating, {"floatingip": {"port_id": port}}, "red"), ("PUT", router, {"router": {"external_gateway_info": None}}, "blue"))
        lost += both and api.must("GET", floating)["floatingip"]["port_id"] is None
        api.must("PUT", floating, {"floatingip": {"port_id": None}}, "red")
        api.must("PUT", router, {"router": {"external_gateway_info": {"network_id": public}}}, "blue")
    return lost, f"in {lost} of {ROUNDS} rounds both got 200, and the floating IP then had no port"


def share():
    api, both = rig.World(hosts=1, gateways=1).api, 0
    router = f"/routers/{api.create('green', 'router')['id']}"
    for _ in range(ROUNDS):
        network = api.create("admin", "network", **{"router:external": True})["id"]
        policy = api.must("GET", f"/rbac-policies?object_id={network}")["rbac_policies"][0]["id"]
        both += race(api, ("PUT", router, {"router": {"external_gateway_info": {"network_id": network}}}, "green"), ("DELETE", f"/rbac-policies/{policy}"))
        api.must("PUT", router, {"router": {"external_gateway_info": None}}, "green")
    return both, f"in {both} of {ROUNDS} rounds the router got its gateway and the share was ended"


rig.main(globals()[sys.argv[1]])
