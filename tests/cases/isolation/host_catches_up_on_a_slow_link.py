#!/usr/bin/env python3
"""A host's relay loses the store, and what the host has missed meanwhile takes 8 s on its link. It must still catch up.

only: the host reaches no other relay. In the control it loses that one too, which should be worse.
all: it reaches them all. In the control no peer can be called, which should be no better.
"""

import random
import time

from rig.steady_flows import Lab, Pump, main, metric, now, outlives, rig, sh


def backlog(reaches_all):
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.05)
    cloud, group = lab.cloud, lab.group()
    rule = lab.rule(group, "udp", 5000)
    lab.vm(0, 20, "h0")
    doomed = pump.udp("doomed", lab.vm(0, 21, "h1"), lab.vm(0, 22, "h1", group), 5000)
    routers = [lab.make("router") for _ in range(16)]
    for n, router in enumerate(routers):
        lab.attach(router, 0, at=f"192.168.0.{200 + n}")
    pump.require()
    if not reaches_all:
        cloud.cut("h1", ["r1", "r2"])
        for carrier in ("g0", "h0"):
            cloud.cut(carrier, ["r0", "r2"])
    elif rig.CONTROL:
        sh(f"nft add element bridge cuts deaf '{{ {cloud.nodes['h1'].ip} }}'")
    time.sleep(10)
    relay = cloud.relay_of("h1") if reaches_all else "r0"
    sh("tc qdisc add dev h1 root tbf rate 1mbit burst 16k latency 200ms")
    # It stands still only while the edits are made, so that they all wait for it.
    pause = cloud.pause("h1")
    cloud.cut(relay, [*cloud.stores, "h1"] if rig.CONTROL and not reaches_all else cloud.stores)
    for router in routers:
        lab.routes(*((f"11.{n // 256}.{n % 256}.{random.randrange(256)}/32", "192.168.0.20") for n in range(4000)), router=router)
    time.sleep(2)
    pause.end()

    def hellos():
        return sum(metric(cloud, it, "relay_joins_total") for it in cloud.relays)

    start, before = now(), hellos()
    late = outlives(lab, rule, doomed, 60)
    sent = int(sh("tc -s qdisc show dev h1").split("Sent ")[1].split()[0]) // 1000
    return late > (20 if reaches_all else 30), f"a deleted rule admitted for {late} s; {hellos() - before:.0f} hellos and {sent} KB in {now() - start:.0f} s"


main(only=lambda: backlog(False), all=lambda: backlog(True))
