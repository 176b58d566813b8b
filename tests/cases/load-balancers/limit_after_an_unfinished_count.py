#!/usr/bin/env python3
"""A member gets connections while another's agent is paused, and one more while it is cut off from a third. All heals, and all close.

The others serve IPv6, and must then take the listener's whole limit. The control has no cut.
"""

import time

from rig.balancers import Server, dial, need, now, rig, settle
from rig.udp_members import Lab

LIMIT = 12


def case():
    lab = Lab(hosts=4, gateways=1)
    client, *members = lab.vms("h0", "h1", "h2", "h3")
    balancer = lab.balancer()
    service = balancer.serve(80, [], 0)
    for guest in members:
        address = guest.ip if guest is members[0] else guest.ip6
        Server(guest, 9000, address)
        service.add(address, 9000)
    settle()
    service.set_listener(connection_limit=LIMIT)
    settle()
    lab.cloud.pause("h3")
    held = [dial(client, balancer.vip, 80) for _ in range(3)]
    if not rig.CONTROL:
        lab.cloud.cut("h1", ["h2"])
    time.sleep(1.5)
    held.append(dial(client, balancer.vip, 80))
    need(lambda: all(held), "no traffic at the start", 0)
    time.sleep(3)
    lab.cloud.heal()
    for sock in held:
        sock.close()
    settle()
    held, end = [], now() + 40
    while len(held) < LIMIT and now() < end:
        held += filter(None, [dial(client, balancer.vip6, 80)])
    active = service.stats()["active_connections"]
    return len(
        held
    ) < LIMIT, f"under a limit of {LIMIT}, {len(held)} connections open in 40 s, and active_connections is {active}"


rig.main(case)
