#!/usr/bin/env python3
"""A member has 12 idle TCP connections under a limit of 16. A restore changes nothing. The member is then migrated off an agent that pauses for 2 s.

All must go on. With `lower`, the limit has been lowered to 4. With `dead`, a third member's agent is dead. The control has no restore.
"""

import concurrent.futures
import sys
import time

from rig.routed_members import Lab, Server, ask, dial, need, rig, settle


def case():
    lab = Lab(hosts=5, gateways=1)
    cloud = lab.cloud
    client, member, other, third = lab.vms("h0", "h1", "h2", "h4")
    for guest in (member, other):
        Server(guest, 9000)
    balancer = lab.balancer()
    service = balancer.serve(80, [member.ip], 9000, connection_limit=16)
    settle()
    socks = [dial(client, balancer.vip, 80, timeout=4) for _ in range(12)]
    need(lambda: all(map(ask, socks)), "no traffic at the start", 0)
    service.add(other.ip, 9000)
    service.add(third.ip, 9000)
    if "lower" in sys.argv:
        service.set_listener(connection_limit=4)
    time.sleep(1)
    cloud.backup()
    if not rig.CONTROL:
        cloud.restore(1000)
    settle()
    settle()
    if "dead" in sys.argv:
        cloud.kill("h4")
    pause = cloud.pause("h1")
    lab.guests.move(member, "h3", "bound first")
    time.sleep(2)
    pause.end()
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(len(socks)) as threads:
        working = sum(map(bool, threads.map(ask, socks)))
    return working < len(socks), f"{working} of {len(socks)} open connections go on; {dict(lab.drops())}"


rig.main(case)
