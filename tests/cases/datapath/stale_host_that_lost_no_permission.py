#!/usr/bin/env python3
"""A host hears no relay, and its tenant only gains a port. No permission goes. With `previous`, all run MG_LAST.

relays: the relays are then restarted one at a time. The control leaves that out.
large:  a new flow's datagrams fill the MTU. The control makes no port.
"""

import time

from rig.firewall import CALLER, Lab, bound, calls, listening, main, passing, require, restart, rig


def set_up():
    lab = Lab(hosts=2)
    client, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1")
    public, inbox = lab.floating_ip(server), bound(server, server.ip, 5000)
    ways = [(client, client.ip, server.ip), (lab.guests.outside, CALLER, public)]
    for end, source, to in ways:
        require(bound(end, source), inbox, to=(to, 5000), size=3000)
    lab.settle()
    lab.cloud.cut("h1", lab.cloud.relays)
    return lab, server, inbox, ways


def relays():
    lab, server, _, ways = set_up()
    lab.make("port", network_id=lab.networks[1])
    for name in [] if rig.CONTROL else lab.cloud.relays:
        restart(lab.cloud, name)
    time.sleep(3)
    lab.make("port", network_id=lab.networks[1])
    time.sleep(2)
    with listening(server, server.ip, 80):
        opened = [calls(end, source, (to, 80)) for end, source, to in ways]
    return opened != [5, 5], f"of 5 connections each from a VM and the outside, {opened} opened; h1 dropped {lab.drops('h1')}"


def large():
    lab, _, inbox, ways = set_up()
    if not rig.CONTROL:
        lab.vm(1, 22, "h0")
    time.sleep(2)
    got = {size: [passing(bound(end, source), inbox, to=(to, 5000), size=size) for end, source, to in ways] for size in (20, 3000)}
    return any(it != [20, 20] for it in got.values()), f"of 20 datagrams each from a VM and the outside, by size, {got} came; h1 dropped {lab.drops('h1')}"


main(relays=relays, large=large)
