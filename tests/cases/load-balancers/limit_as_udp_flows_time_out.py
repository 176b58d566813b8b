#!/usr/bin/env python3
"""Four sockets fill a UDP listener's limit of 4, and rest. Four others knock. As soon as those get in, the first four speak again.

Only four may work then. Four listeners play this, a little apart in time. In the control the first four rest 12 s longer.

    one-way     datagrams have no answer, so a connection times out after 30 s
    answered    they have, so it takes 180 s
"""
import concurrent.futures
import sys
import time

from rig.balancers import need, now, rig, settle
from rig.udp_members import Flow, Lab, talk

LIMIT, ANSWER = 4, int("answered" in sys.argv)
IDLE, APART = (180, 2) if ANSWER else (30, 0.25)


def case():
    lab = Lab(hosts=2, gateways=1)
    client, member = lab.vms("h0", "h1")
    balancer = lab.balancer()
    lab.serve(member, 5000)
    services = [balancer.serve(80 + n, [member.ip], 5000, "UDP", connection_limit=LIMIT) for n in range(4)]
    settle()

    def play(n):
        first, second = ([Flow(lab, client, balancer.vip, 80 + n) for _ in range(LIMIT)] for _ in range(2))
        time.sleep(n * APART)
        talk(first, 0.2, answer=ANSWER)
        need(lambda: all(it.arrivals for it in first), "no traffic at the start", 1)
        time.sleep(IDLE - 2)
        end = now() + 20
        while not all(it.arrivals for it in second) and now() < end:
            talk(second, 0.02, 0.02, answer=ANSWER)
        talk(second, 12 * rig.CONTROL, answer=ANSWER)
        talk(first + second, 5, answer=ANSWER)
        began = now()
        talk(first + second, 2, answer=ANSWER)
        return sum(bool(it.members(began)) for it in first + second), services[n].stats()["active_connections"]

    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        working, active = zip(*threads.map(play, range(4)), strict=True)
    return max(working) > LIMIT, f"under a limit of {LIMIT}, {working} sockets work at once, and active_connections is {active}"


rig.main(case)
