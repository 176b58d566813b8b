#!/usr/bin/env python3
"""A listener's totals are read at each API server, before and after a member's host has gone. Cases: silent, reboot, left."""
import sys

from rig.balancers import LBAAS, Balancer, Server, allow_all, call, need, rig, settle

CALLS = 30


def case():
    world = rig.World(hosts=3, gateways=1)
    allow_all(world, world.red)
    client, *members = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
    world.guests.wait_until_active(client, *members)
    for member in members:
        Server(member, 8080)
    balancer = Balancer(world, "red", world.red.networks[0])
    service = balancer.serve(80, [it.ip for it in members], 8080)
    settle()
    need(lambda: len({call(client, balancer.vip, 80) for _ in range(CALLS)} - {None}) == 2, "both members answer", 0)
    path = f"{LBAAS}/listeners/{service.listener}/stats"

    def read(server):
        return world.api.judged("GET", path, who="red", server=server).body["stats"]["total_connections"]

    before, expected = read("a0"), CALLS
    if rig.CONTROL:
        pass
    elif sys.argv[1] == "silent":
        world.cloud.kill("h2")
    elif sys.argv[1] == "left":
        world.api.must("DELETE", f"/ports/{members[1].port}")
    else:
        world.cloud.reboot("h2").end()
        world.guests.wait_until_active(members[1])
        Server(members[1], 8080)
        settle()
        expected += sum(bool(call(client, balancer.vip, 80)) for _ in range(CALLS))
    settle()
    after = [read(it) for it in ("a1", "a0", "a1")]
    return after != [expected] * 3, f"it had {before} connections; of {expected}, the servers then show {after}"


rig.main(case)
