#!/usr/bin/env python3
"""`meshgate trace` beside real packets.

filter: a route leads a floating IP's VM to a firewall VM, which admits only its own group. In the control it admits everyone.
range:  a VM's way out leads through two routers, and it has yet to use it. In the control it leads through one.
"""

import time

from rig.firewall import CALLER, SERVER, Lab, address, bound, main, passing, prefix, rig, sh


def compared(said, count):
    return ("DROPPED" in said) == bool(count), f"{count} of 20 datagrams arrived, and the trace before them said: {said}"


def filtered():
    lab = Lab()
    group = lab.group(ingress=rig.CONTROL)
    lab.rule(group, remote_group_id=group)
    firewall, server = lab.vm(1, 30, "h0", group, pairs=["0.0.0.0/0"]), lab.vm(0, 21, "h1")
    ip = lab.floating_ip(server)
    lab.routes((f"{server.ip}/32", firewall.ip))
    sh(f"ip addr add {server.ip}/32 dev lo", firewall.ns)
    lab.settle()
    said = lab.trace(f"{CALLER} {ip} --udp 7600")
    return compared(said, passing(bound(lab.guests.outside, CALLER, 50000), bound(firewall, server.ip, 7600), to=(ip, 7600)))


def without_range():
    lab = Lab()
    inner = lab.make("router")
    net = lab.network(inner)
    lab.attach(inner, 1, at=address(1, 2))
    lab.routes((prefix(net), address(1, 2)))
    lab.routes(("0.0.0.0/0", address(1, 1)), router=inner)
    vm = lab.vm(0 if rig.CONTROL else net, 20, "h0")
    lab.settle()
    time.sleep(5)
    said = lab.trace(f"{vm.port} {SERVER} --udp 7600")
    return compared(said, passing(bound(vm, vm.ip, 50000), bound(lab.guests.outside, SERVER, 7600)))


main(filter=filtered, range=without_range)
