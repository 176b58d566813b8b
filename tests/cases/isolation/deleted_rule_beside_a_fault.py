#!/usr/bin/env python3
"""An ingress rule is deleted while the receiver's host has a fault. New flows begin 6 s after the API's answer.

cut, cut_outside: it hears no relay. A VM on a current host sends, or the outside does through a current gateway.
pause, restart:   its agent is paused or dead, and comes back while the outside sends. The relays are in reach.
The control has no fault.
"""

import time

from rig.firewall import CALLER, Lab, bound, main, passing, require, rig, spawn, wait_for


def play(fault, is_outside):
    lab, counts = Lab(), []
    group = lab.group()
    client, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    caller, to = ((lab.guests.outside, CALLER), lab.floating_ip(server)) if is_outside else ((client, client.ip), server.ip)
    for port in range(5001, 5004 if rig.CONTROL else 5016):
        rule, inbox = lab.rule(group, "udp", port), bound(server, server.ip, port)
        require(bound(*caller), inbox, to=(to, port))
        lab.settle()
        if not rig.CONTROL:
            fault(lab.cloud)
        lab.delete("security_group_rule", rule)
        time.sleep(6)
        sender = spawn(lambda: counts.append(passing(bound(*caller), inbox, to=(to, port), count=1000, gap=0.001)))
        time.sleep(0.5)
        lab.cloud.heal()
        sender.join()
        if any(counts):
            break
        wait_for(lambda: lab.cloud.command("wait", check=False).returncode == 0, 30)
    return any(counts), f"round by round, {counts} datagrams reached the VM by a rule that was deleted 6 s before they were sent"


def cut(cloud):
    cloud.deafen("h1", cloud.relays)


main(cut=lambda: play(cut, False), cut_outside=lambda: play(cut, True),
     pause=lambda: play(lambda cloud: cloud.pause("h1"), True), restart=lambda: play(lambda cloud: cloud.kill("h1"), True))
