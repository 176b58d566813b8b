#!/usr/bin/env python3
"""One of a load balancer's two listeners is deleted, while its members' hosts still run 0.3.0. In the control they are upgraded."""

import os
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "totals"))
from lab import borrow, rig  # noqa: E402

lb = borrow("balancers", "lb")


def case():
    world = rig.World(hosts=2, gateways=1, stores=1)
    cloud = world.cloud
    if not rig.CONTROL:
        cloud.nodes["h1"].bin = os.environ["MG_LAST"]
        cloud.kill("h1").end()
        lb.need(lambda: cloud.healthy("h1"), "the agent restarts", 30)
    lb.allow_all(world, world.red)
    client, member = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(2))
    world.guests.wait_until_active(client, member)
    lb.Server(member, 8080)
    balancer = lb.Balancer(world, "red", world.red.networks[0])
    services = {port: balancer.serve(port, [member.ip], 8080) for port in (80, 81)}
    lb.settle()
    answers = [lb.call(client, balancer.vip, port) for port in services for _ in range(30)]
    lb.need(lambda: all(answers), "the member answers", 0)

    def read():
        return world.api.must("GET", f"{lb.LBAAS}/loadbalancers/{balancer.id}/stats", who="red")["stats"][
            "total_connections"
        ]

    before = read()
    services[81].request("DELETE", f"listeners/{services[81].listener}")
    after = read()
    return after < before, f"the balancer had {before} connections in all, and now has {after}"


rig.main(case)
