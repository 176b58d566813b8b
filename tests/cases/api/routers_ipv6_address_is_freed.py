#!/usr/bin/env python3
"""An address of an external IPv6 subnet can be given out again once its router has been deleted.

One client makes a router and deletes it, one request after the other. Another project meanwhile gets ports in bulk, which
makes the server's feed lag more often. Under `control` the client reads the router first, which waits for that feed.
"""
import time

from rig.requests import rig

from linux import Incomplete, spawn


def case():
    api = rig.World(tenants=False, hosts=1, gateways=1).api
    network = api.create("admin", "network", **{"router:external": True})["id"]
    pools = [{"start": "2001:db8::100", "end": "2001:db8::13f"}]
    api.create("admin", "subnet", network_id=network, cidr="2001:db8::/64", ip_version=6, allocation_pools=pools)
    router = {"router": {"external_gateway_info": {"network_id": network}}}
    elsewhere = api.create("blue", "network")["id"]

    def bulk():
        for _ in range(20):
            api.call("POST", "/ports?fields=id", {"ports": [{"network_id": elsewhere}] * 2000}, server="a1")
            time.sleep(0.2)

    neighbour, made = spawn(bulk), 0
    while neighbour.is_alive():
        reply = api.call("POST", "/routers", router, "red", "a0")
        if reply.ok and rig.CONTROL:
            api.call("GET", f"/routers/{reply.body['router']['id']}", who="red", server="a0")
        if reply.ok:
            made += api.call("DELETE", f"/routers/{reply.body['router']['id']}", who="red", server="a0").ok
    time.sleep(8)  # the quarantine is 3 s
    if made < 20 or api.must("GET", f"/ports?network_id={network}")["ports"]:
        raise Incomplete("the routers were not made and deleted")
    free = 0
    while (reply := api.insist("POST", "/routers", router, "red")).ok:
        free += 1
    return free < 64, f"{made} routers were made and deleted; the empty network then gave {free} of its 64 addresses, and {reply.status}"


rig.main(case)
