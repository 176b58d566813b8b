"""Q6: during an upgrade, a restarted API server takes a route that must wait. The control restarts the other server.

It needs MG_PREVIOUS, the folder with the programs of 0.2.0.
"""

import collections
import os
import time

from lab import need, rig, spawn, wait_for


def case():
    world = rig.World(tenants=False, hosts=2, gateways=1, later=("h1",))
    cloud, api = world.cloud, world.api
    cloud.enrol("h1")
    cloud.nodes["h1"].bin = os.environ["MG_PREVIOUS"]
    cloud.start("h1")
    need(wait_for(lambda: cloud.healthy("h1"), 30), "the old agent did not start")
    router, network = (api.create("red", it)["id"] for it in ("router", "network"))
    subnet = api.create("red", "subnet", network_id=network, cidr="192.168.0.0/24", ip_version=4)["id"]
    api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": subnet}, "red")
    body = {"router": {"routes": [{"destination": "10.9.0.0/16", "nexthop": f"192.168.0.{it}"} for it in (8, 9)]}}
    statuses = collections.Counter()

    def client():
        while True:
            statuses[api.call("PUT", f"/routers/{router}", body, "red", "a0").status] += 1
            time.sleep(0.02)

    time.sleep(2)
    spawn(client)
    time.sleep(2)
    need(set(statuses) == {409}, f"before any restart: {statuses}")
    for _ in range(3):
        cloud.kill("a1" if rig.CONTROL else "a0").end()
        time.sleep(1)
    routes = api.must("GET", f"/routers/{router}")["router"]["routes"]
    return routes, f"beside an agent of 0.2.0 the router has {len(routes)} next hops; the client got {dict(statuses)}"


rig.main(case)
