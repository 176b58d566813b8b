#!/usr/bin/env python3
"""A member is live-migrated away, its connections close there, and it is migrated back. None is open, so new ones must open.

The first host's agent restarts just after the member has left. The control leaves that out.
"""
import time

from rig.balancers import Balancer, Server, allow_all, ask, call, dial, need, rig, settle

LIMIT = 10


def case():
    world = rig.World(hosts=4, gateways=1)
    guests = world.guests
    allow_all(world, world.red)
    client, member = (guests.create(world.red, 20 + n, f"h{n}") for n in range(2))
    guests.wait_until_active(client, member)
    server, balancer = Server(member, 8080), Balancer(world, "red", world.red.networks[0])
    service = balancer.serve(80, [member.ip], 8080, connection_limit=LIMIT)
    ways = [(client, balancer.vip, 80), (guests.outside, balancer.public, 80)]
    need(lambda: all(call(*way) for way in ways), "no traffic at the start")
    held = [dial(*way) for way in ways * (LIMIT // 2)]
    need(lambda: all(map(ask, held)), "the connections do not work", 0)
    guests.move(member, "h2", "prepared")
    if not rig.CONTROL:
        world.cloud.kill("h1").end()
    settle()
    need(lambda: all(map(ask, held)), "the connections did not survive the move", 0)
    for sock in held:
        sock.close()
    need(lambda: not server.open and service.stats()["active_connections"] == 0, "the connections did not close")
    time.sleep(30)
    guests.move(member, "h1", "prepared")
    time.sleep(40)
    opened = sum(bool(call(*way)) for way in ways * 3)
    active = service.stats()["active_connections"]
    return opened < 6 or active > 1, f"the member has {len(server.open)} connections, active_connections is {active} under a limit of {LIMIT}, and {opened} of 6 new ones open"


rig.main(case)
