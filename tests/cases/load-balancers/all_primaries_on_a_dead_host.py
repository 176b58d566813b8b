#!/usr/bin/env python3
"""All primaries of a large pool are on a dead host, as after the loss of a rack. The backup serves, and the choosers know it.

After a pause of 3 s, a connection may wait 200 ms. In the control the clients never pause. A number says how many primaries there are.
"""
import sys
import time

from rig.balancers import Balancer, Server, allow_all, call, need, now, rig, spawn

PRIMARIES = next((int(it) for it in sys.argv[1:] if it.isdigit()), 64)


def case():
    world = rig.World(hosts=3, gateways=1)
    allow_all(world, world.red)
    client, backup, primary = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
    world.guests.wait_until_active(client, backup, primary)
    balancer = Balancer(world, "red", world.red.networks[0])
    Server(backup, 8080, name="backup")
    service = balancer.serve(80, [], 8080)
    service.members.append(service.add(backup.ip, 8080, backup=True))
    for port in range(10000, 10000 + PRIMARIES):
        Server(primary, port, name="primary")
        service.members.append(service.add(primary.ip, port))
    service.monitor(delay=2, timeout=1)
    ways = [(client, balancer.vip), (world.guests.outside, balancer.public)]
    need(lambda: {service.status(0), service.status(-1)} == {"ONLINE"} and all(call(*way, 80) == "primary" for way in ways), "no traffic at the start")
    world.cloud.kill("h2")

    def load(seconds):
        for _ in range(seconds * 20):
            for way in ways:
                spawn(call, *way, 80)
            time.sleep(0.05)

    def timed(way):
        began = now()
        waits.append(round(now() - began, 2) if call(*way, 80, timeout=5) == "backup" else None)

    load(8)
    waits = []
    for _ in range(4):
        load(3) if rig.CONTROL else time.sleep(3)
        count = len(waits) + len(ways)
        for way in ways:
            spawn(timed, way)
        need(lambda: len(waits) == count, "a call did not end")
    return any(it is None or it > 0.5 for it in waits), f"beside {PRIMARIES} dead primaries, connections to the backup took {waits} s"


rig.main(case)
