#!/usr/bin/env python3
"""A host that nobody can carry has lacked a rule's deletion for 6 s. Then an agent gets that tenant anew. The control leaves that out.

host:    a VM that calls the closed port moves to a host that did not have the tenant.
sender:  the rule is one of egress, and the host of the VM that is called reboots with an empty disk.
gateway: the gateway reboots with an empty disk, while the outside calls the closed port.
restart: the gateway's agent only restarts.
"""

import time

from rig.steady_flows import Lab, Pump, main, now, rig


def set_up(direction="ingress"):
    lab, pump = Lab(hosts=3, stores=1), Pump()
    group = lab.group(egress=False)
    rule = lab.rule(group, "udp", 5000, direction)
    return lab, pump, rule, lab.vm(0, 21, "h1", group)


def go_stale(lab, rule):
    lab.settle()
    lab.cloud.deafen("h1", lab.cloud.relays)
    lab.delete("security_group_rule", rule)
    deleted = now()
    time.sleep(6)
    return deleted


def verdict(lab, flow, deleted):
    time.sleep(5)
    late = [it[0] - deleted for it in flow.got if it[0] > deleted + 3.5 and it[1] == 0]
    span = f", from {min(late):.1f} to {max(late):.1f} s after" if late else ""
    return bool(late), f"{len(late)} datagrams passed the deleted rule{span}; h1 dropped {lab.drops('h1')}"


def hosts(direction):
    lab, pump, rule, stale = set_up(direction)
    other = lab.vm(0, 20, "h0")
    flow = pump.udp("closed", *((other, stale) if direction == "ingress" else (stale, other)), 5000)
    pump.require()
    deleted = go_stale(lab, rule)
    if not rig.CONTROL:
        if direction == "egress":
            lab.guests.share_saved = 1
            lab.cloud.reboot("h0", "empty").end()
        else:
            lab.guests.move(other, "h2", "prepared")
    return verdict(lab, flow, deleted)


def gateway(how):
    lab, pump, rule, stale = set_up()
    flow = pump.udp("closed", lab.guests.outside, stale, 5000, to=lab.floating_ip(stale))
    pump.require()
    deleted = go_stale(lab, rule)
    if not rig.CONTROL:
        how(lab.cloud).end()
        time.sleep(4)
    return verdict(lab, flow, deleted)


main(host=lambda: hosts("ingress"), sender=lambda: hosts("egress"),
     gateway=lambda: gateway(lambda cloud: cloud.reboot("g0", "empty")), restart=lambda: gateway(lambda cloud: cloud.kill("g0")))
