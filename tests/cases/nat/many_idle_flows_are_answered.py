#!/usr/bin/env python3
"""LM1: with no fault, a VM loses half of the answers on its open UDP flows.

A poller behind source NAT has 8,000 sockets, all answered. It rests for 13 s, and then each asks once within half a second.

    many_idle_flows_are_answered.py [control]     the control rests for 3 s
"""
import time

from rig.crowds import Counters, Crowd, Incomplete, rig, serve, world

SOCKETS = 8000


def case():
    it = world(hosts=1, gateways=2)
    vm = it.guests.create(it.red, 20, "h0")
    it.guests.wait_until_active(vm)
    serve("outside")
    crowd = Crowd(vm.ns, "udp", SOCKETS, 500, per_s=4000).settle()
    crowd.tell("q")
    time.sleep(3 if rig.CONTROL else 13)
    counters = Counters(it.cloud, "h0")
    crowd.look()
    crowd.tell("r")
    time.sleep(2.5)
    seen, host = crowd.look(), counters.news()["h0"]
    print(seen, host)
    lost, refused = seen["sent"] - seen["answers"], host.get("unconfirmed", 0)
    if seen["sent"] < SOCKETS or lost - refused > SOCKETS / 10:
        raise Incomplete(f"the machine is too busy: {seen}, {host}")
    return min(lost, refused) > SOCKETS / 100, f"{lost} of {seen['sent']} answers were lost, and the host dropped {refused} packets as unconfirmed"


rig.main(case)
