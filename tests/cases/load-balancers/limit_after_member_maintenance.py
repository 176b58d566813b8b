#!/usr/bin/env python3
"""A member is set down for maintenance and up again. The listener's connection limit must hold.

The control leaves the member up.
"""
import time

from rig.balancers import Balancer, Server, allow_all, ask, dial, need, rig, settle

LIMIT = 6


def case():
    world = rig.World(hosts=3, gateways=1)
    allow_all(world, world.red)
    client, *members = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
    world.guests.wait_until_active(client, *members)
    for member in members:
        Server(member, 8080)
    balancer = Balancer(world, "red", world.red.networks[0])
    service = balancer.serve(80, [members[0].ip], 8080, connection_limit=LIMIT)
    settle()

    def fill():
        ways = [(client, balancer.vip), (world.guests.outside, balancer.public)] * 4
        return [sock for way in ways if ask(sock := dial(*way, 80, timeout=1.5))]

    held = fill()
    need(lambda: len(held) == LIMIT, f"{len(held)} connections at the start", 0)
    service.add(members[1].ip, 8080)
    service.set_member(0, admin_state_up=rig.CONTROL)
    settle()
    held += fill()
    service.set_member(0, admin_state_up=True)
    settle()
    working = [ask(it) for it in held]
    time.sleep(1)
    count = len(working) - working.count(None)
    return count > LIMIT, f"{count} connections work at once under a limit of {LIMIT}; active_connections is {service.stats()['active_connections']}"


rig.main(case)
