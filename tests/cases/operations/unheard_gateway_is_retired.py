#!/usr/bin/env python3
"""All agents leave for a relay that the one running API server misses. A running gateway is then retired without --force.

In the control the other API server runs.
"""

import time

import rig
from rig import tools


def case():
    lab = tools.Lab(hosts=1, gateways=2)
    cloud = lab.cloud
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    cuts = [cloud.cut(it, ["r2"]) for it in cloud.agents]
    time.sleep(5)
    for cut in cuts:
        cut.end()
    if not rig.CONTROL:
        cloud.kill("a1")
    cloud.cut("a0", ["r2"])
    for agent in cloud.agents:
        cloud.cut(agent, ["r0", "r1"])
    time.sleep(12)
    tools.require(lambda: tools.send(guest, tools.OUTSIDE), "NAT works")
    health = cloud.health("g0")[0]
    done = lab.run("retire g0")
    return not done.returncode, f"g0 runs, and its /healthz is {health}; `retire g0` ends with {done.said[:200]}"


rig.main(case)
