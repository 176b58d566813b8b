#!/usr/bin/env python3
"""A host loses the tables of six guests, whose UDP must go on from the same ports, and whose TCP must open anew.

The agent that is named runs the programs in MG_LAST: h0, or g0, which is one of two gateways. In the control none does.
"""

import os
import sys

import rig
from rig.nat import SERVER, Talk, need, serve, wait_for
from rig.plain import Lab


def case() -> tuple[bool, str]:
    lab = Lab(hosts=1, gateways=2)
    cloud, old = lab.cloud, sys.argv[1]
    if not rig.CONTROL:
        down = cloud.kill(old)
        cloud.nodes[old].bin = os.environ["MG_LAST"]
        down.end()
        need(wait_for(lambda: cloud.healthy(old), 60), f"{old} did not start")
    serve("outside", SERVER)
    network = lab.network("red", "10.1.0.0/24", lab.router("red"))
    guests = [lab.vm("red", network, "h0") for _ in range(6)]
    streams = [Talk(guest.ns, "udp") for guest in guests]
    before = [need(it.ask(30), "a stream got no answer") for it in streams]
    cloud.lose_state("h0").end()
    after = [it.ask(30) for it in streams]
    opened = sum(bool(Talk(guest.ns, protocol).ask(30)) for guest in guests for protocol in ("tcp", "udp"))
    return after != before or opened < 12, f"{sum(a == b for a, b in zip(before, after, strict=True))} of 6 streams went on, and {opened} of 12 new calls passed"


rig.main(case)
