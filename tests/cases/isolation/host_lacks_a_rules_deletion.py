#!/usr/bin/env python3
"""Other ways for a host to lack a rule's deletion.

relay:   it reaches only a relay that has lost the store, and all agents. With `quiet`, no peer sends it anything.
restore: nobody carries its stream, and a restore undoes the rule.
forgets: it has had the deletion, beside a full disk. Then nobody carries its stream, and its agent restarts.
"""

import time

from rig.steady_flows import ARGUMENTS, WORKERS, Lab, Pump, guest_of, main, now, rig


def set_up():
    lab, pump = Lab(hosts=2, stores=1, flags={"host": WORKERS}), Pump()
    group = lab.group()
    lab.rule(group, "udp", 4000)
    a, b = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    return lab, pump, group, a, b


def relay():
    lab, pump, group, a, b = set_up()
    cloud, rule = lab.cloud, lab.rule(group, "udp", 4001)
    lab.edit("network", lab.networks[0], "admin", shared=True)
    closed = pump.udp("closed", guest_of(lab, "green", 22, "h1"), b, 4001)
    steady = None if "quiet" in ARGUMENTS else pump.udp("steady", a, b, 4000)
    pump.require()
    cloud.cut("h1", ["r1", "r2"])
    time.sleep(2)
    cloud.cut("h1" if rig.CONTROL else "r0", ["r0"] if rig.CONTROL else cloud.stores)
    lab.delete("security_group_rule", rule)
    deleted = now()
    time.sleep(12)
    last, gap = round(closed.last() - deleted, 1), steady and steady.gap(deleted, now() - 0.2)
    return last > 3 or (gap or 0) > 1.5, f"another project's VM passed the deleted rule for {last} of 12 s; a steady flow's longest gap was {gap}"


def restore():
    lab, pump, group, a, b = set_up()
    public = lab.floating_ip(b)
    lab.cloud.backup()
    lab.rule(group, "udp", 4001, port_range_max=4010)
    flows = [pump.udp("both ways", a, b, 4001), pump.udp("one way", a, b, 4002, one_way=True), pump.udp("outside", lab.guests.outside, b, 4003, to=public)]
    pump.require()
    fault = lab.cloud.deafen("h1", lab.cloud.relays)
    lab.cloud.restore(1000)
    restored = now()
    time.sleep(10)
    lasts = {it.name: round(it.last(0) - restored, 1) for it in flows}
    fault.end()
    lab.settle()
    pump.require(pump.udp("afterwards", a, b, 4000))
    return max(lasts.values()) > 3, f"the undone rule admitted until {lasts} s"


def forgets():
    lab, pump, group, a, b = set_up()
    cloud, rule = lab.cloud, lab.rule(group, "udp", 4001)
    pump.udp("steady", a, b, 4000)
    closed = pump.udp("closed", a, b, 4001)
    pump.require()
    cloud.fill_disk("h1")
    for _ in range(60):
        lab.make("port", network_id=lab.networks[1])
    lab.delete("security_group_rule", rule)
    deleted = now()
    time.sleep(4)
    cloud.deafen("h1", cloud.relays)
    (cloud.lose_state("h1") if "folder" in ARGUMENTS else cloud.kill("h1")).end()
    time.sleep(6)
    late = closed.since(deleted + 3)
    return bool(late), f"{late} passed the deleted rule; h1 dropped {lab.drops('h1')}"


main(relay=relay, restore=restore, forgets=forgets)
