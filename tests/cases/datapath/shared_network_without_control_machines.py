#!/usr/bin/env python3
"""A cloud has no gateway, and all its control machines go silent. Two projects on one network must go on talking, also after a restart."""

import time

from rig.steady_flows import Lab, Pump, guest_of, main, now, rig


def silent():
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.02)
    cloud = lab.cloud
    lab.edit("network", lab.networks[0], "admin", shared=True)
    own, near, far = lab.vm(0, 20, "h1"), guest_of(lab, "green", 22, "h1"), guest_of(lab, "green", 23, "h0")
    for name in cloud.gateways:
        cloud.kill(name)
        cloud.command(f"retire --force {name}")
    pump.udp("on one host", near, own, 5000)
    pump.udp("between hosts", own, far, 5001)
    pump.require()
    for name in [] if rig.CONTROL else cloud.control:
        cloud.cut(name)
    start = now()
    time.sleep(8)
    gaps = {it.name: it.gap(start, now() - 0.3) for it in pump.flows}
    cloud.kill("h1").end()
    pump.udp("a new flow", far, own, 5002)
    time.sleep(5)
    stopped = [it.name for it in pump.flows if not it.since(now() - 2)]
    return max(gaps.values()) > 2 or bool(stopped), f"the longest gaps were {gaps} s; stopped after a restart: {stopped}"


main(silent=silent)
