#!/usr/bin/env python3
"""A member's host dies, and the other member serves alone. The host comes back, but its VM does not.

New connections must go on opening at once. In the control the host stays dead.
With `robin` the pool is ROUND_ROBIN, and otherwise LEAST_CONNECTIONS.
"""
import sys
import time
import types

from rig.balancers import Balancer, Server, call, need, now, rig, spawn
from rig.nat import Lab


def case():
    lab = Lab(hosts=3, gateways=1)
    lab.world.guests = types.SimpleNamespace(public=lab.public)
    client, healthy, gone = (lab.vm(f"h{n}") for n in range(3))
    balancer = Balancer(lab.world, "red", lab.networks[0])
    for vm, name in ((healthy, "healthy"), (gone, "gone")):
        Server(vm, 6000, name=name)
    algorithm = "ROUND_ROBIN" if "robin" in sys.argv else "LEAST_CONNECTIONS"
    service = balancer.serve(80, [it.nics[0].ip for it in (healthy, gone)], 6000, algorithm=algorithm)
    service.monitor(delay=10, timeout=10, max_retries=3, max_retries_down=3)
    ways = [(client, balancer.vip), (types.SimpleNamespace(ns="outside"), balancer.public)]
    need(lambda: {service.status(0), service.status(1)} == {"ONLINE"} and all(call(*way, 80) for way in ways), "no traffic at the start", 30)

    def load(seconds):
        since, tries = now(), []
        while now() < since + seconds:
            for way in ways:
                spawn(lambda way, began: tries.append((began, call(*way, 80, timeout=2))), way, now() - since)
            time.sleep(0.1)
        time.sleep(2.2)
        return [began for began, answer in tries if not answer], len(tries)

    fault = lab.cloud.kill("h2")
    gone.stop()
    time.sleep(31 if "robin" in sys.argv else 0)  # until its lease has ended
    failed, count = load(3)
    need(lambda: not failed, f"{len(failed)} of {count} failed beside the dead host", 0)
    if not rig.CONTROL:
        fault.end()
    failed, count = load(15)
    span = f", from {min(failed):.1f} to {max(failed):.1f} s after the host's return" if failed else ""
    return failed, f"{len(failed)} of {count} new connections had no answer in 2 s{span}, beside a member that is {service.status(0)}"


rig.main(case)
