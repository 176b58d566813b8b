#!/usr/bin/env python3
"""A host reaches one agent, which is current because a third carries its stream. It must be carried too.

h0 has the relays. h1 has lost them and the gateway, and h0 carries it. h2 reaches only h1.
In the control, h1 keeps its own relays.
"""

import time

from rig.steady_flows import Incomplete, Lab, Pump, main, metric, now, outlives, rig, wait_for


def chain():
    lab, pump = Lab(hosts=3, stores=1), Pump(tick=0.02)
    cloud, group = lab.cloud, lab.group()
    lab.rule(group, "udp", 4000)
    rule = lab.rule(group, "udp", 5000)
    lab.vm(0, 20, "h0")
    middle, server, neighbour = lab.vm(0, 21, "h1"), lab.vm(0, 22, "h2", group), lab.vm(0, 23, "h2")
    steady, doomed = pump.udp("steady", middle, server, 4000), pump.udp("doomed", neighbour, server, 5000)
    pump.require()
    if not rig.CONTROL:
        cloud.cut("h1", [*cloud.relays, "g0"])
        if not wait_for(lambda: metric(cloud, "h1", "agent_carried "), 10):
            raise Incomplete("h1 is not carried")
    cloud.cut("h2", [*cloud.relays, "g0", "h0"])
    time.sleep(5)
    start = now()
    late = outlives(lab, rule, doomed, 15)
    gap, carried = steady.gap(start, now() - 0.3), metric(cloud, "h2", "agent_carried ")
    return late > 3 or gap > 1.5, f"a deleted rule admitted for {late} s; an allowed flow from h1 stopped for {gap} s; h2's carried is {carried}"


main(chain=chain)
