#!/usr/bin/env python3
"""Two hosts that nobody carries miss the deletion of their VMs' rules. One of them runs MG_LAST, as does one of two current hosts.

rules:    nothing passes them after 3 s, also when every relay dies and all agents restart. In the control, those hosts are current.
rollback: the same, and then each agent changes its release.
projects: a host that hears no relay and no gateway stops between projects, and only there.
"""

import socket
import time

from rig.steady_flows import LAST, WORKERS, Flow, Lab, Pump, bound, guest_of, main, now, restart, rig


def rules(swaps):
    lab, pump = Lab(hosts=4, stores=1, flags={"host": WORKERS}), Pump(tick=0.04)
    cloud, ports = lab.cloud, iter(range(5000, 6000))
    for name in ("h2", "h3"):
        restart(cloud, name, LAST)
    group = lab.group(egress=False)
    doomed = [lab.rule(group, "udp", None, it) for it in ("ingress", "egress")]
    current = [lab.vm(0, 20, "h0"), lab.vm(0, 24, "h0", port_security_enabled=False), lab.vm(0, 22, "h2"), lab.guests.outside]
    stale = [lab.vm(0, 21, "h1", group), lab.vm(0, 23, "h3", group)]
    for it in stale:
        lab.floating_ip(it)

    def add(when):
        for a in current:
            for b in stale:
                name, to = f"{when} {a.name}", b.floating_ip if a is lab.guests.outside else None
                for kind, more in (("", {}), (" one way", {"one_way": True}), (" full", {"one_way": True, "size": 1342}), (" fragments", {"one_way": True, "size": 3000})):
                    pump.udp(f"{name}>{b.host}{kind}", a, b, next(ports), to=to, **more)
                pump.udp(f"{name}<{b.host}", b, a, next(ports))

    add("open")
    pump.require()
    for it in [] if rig.CONTROL else stale:
        cloud.deafen(it.host, cloud.relays)
    for it in doomed:
        lab.delete("security_group_rule", it)
    time.sleep(3)
    found, start = {}, now()

    def look(step):
        nonlocal start
        time.sleep(3)
        passed = {it.name: it.since(start) for it in pump.flows if it.since(start)}
        print(step, passed, flush=True)
        found.update({step: len(passed)} if passed else {})
        start = now()

    add("new")
    look("deleted")
    for name in cloud.relays:
        cloud.kill(name)
    look("no relays")
    swapped = {"h0": LAST, "h1": LAST, "h2": cloud.bin, "h3": cloud.bin, "g0": LAST}
    for step, programs in [("restarted", {}), ("releases swapped", swapped)][:1 + swaps]:
        for name in cloud.agents:
            fault = cloud.kill(name)
            cloud.nodes[name].bin = programs.get(name, cloud.nodes[name].bin)
            fault.end()
        look(step)
    print({it: lab.drops(it) for it in cloud.agents})
    return bool(found), f"flows that passed a deleted rule: {found}"


def projects():
    lab, pump = Lab(hosts=2, stores=1, flags={"host": WORKERS}), Pump(tick=0.005, burst=2)
    cloud = lab.cloud
    lab.edit("network", lab.networks[0], "admin", shared=True)
    a, b, green, far = lab.vm(0, 20, "h1"), lab.vm(0, 21, "h1"), guest_of(lab, "green", 22, "h1"), guest_of(lab, "green", 23, "h0")
    own = pump.udp("own", a, b, 5000)
    across = [pump.udp("red-green", a, green, 5001), pump.udp("green-red", green, a, 5002, one_way=True)]
    remote = pump.udp("far-red", far, a, 5003, one_way=True)
    pump.require()
    sender = bound(a, a.ip)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    across.append(pump.add(Flow("broadcast", sender, ("192.168.0.255", 5004), bound(green, "0.0.0.0", 5004), one_way=True)))
    pump.require()
    fault, start = cloud.deafen("h1", cloud.relays + cloud.gateways), now()
    time.sleep(6)
    gap = own.gap(start, now() - 0.2)
    cloud.kill("h1").end()
    time.sleep(4)
    lasts = {it.name: round(it.last() - start, 2) for it in across + [remote]}
    goes_on = own.since(now() - 1)
    fault.end()
    time.sleep(5)
    back = all(it.since(now() - 1) for it in pump.flows)
    return max(lasts.values()) > 3.2 or gap > 1 or not goes_on or not back, f"between projects until {lasts} s; within one, a gap of {gap} s and then {goes_on}; back: {back}"


main(rules=lambda: rules(False), rollback=lambda: rules(True), projects=projects)
