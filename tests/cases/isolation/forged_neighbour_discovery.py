#!/usr/bin/env python3
"""Neighbour discovery from the wire gives a VM's address another MAC, if the message has a second link-layer option.

The control leaves that option out.
"""
import time

from rig.networks import FLAT, Lab, Post, emit, ethernet, icmpv6, ipv6_on, link_local, mac_bytes, rig, sh, six


def case():
    lab = Lab(cable=True)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    lab.add_subnet("admin", network, "2001:db8:7::/64", ipv6_address_mode="slaac")
    client, server, machine = lab.vm("red", network, "h0"), lab.vm("red", network, "h1"), lab.machine("machine", "192.0.2.1")
    for guest in (client, server):
        ipv6_on(guest.ns)
        sh(f"ip addr replace {guest.ip6[0]}/64 dev eth0", guest.ns)
    lab.settle()
    post = Post(client, server, machine)
    post.require(client, server.ip6[0], server)
    options = b"\2\1" + mac_bytes(machine.mac) + (b"" if rig.CONTROL else b"\1\1" + mac_bytes(server.mac))
    emit("machine", ethernet("33:33:00:00:00:01", machine.mac, 0x86DD, icmpv6(link_local(machine.mac), "ff02::1", 136, b"\x20\0\0\0" + six(server.ip6[0]) + options)))
    time.sleep(0.3)
    tally = post.tally(client, server.ip6[0], 50)
    return tally != {server.name: 50}, f"{client.name}'s 50 datagrams for {server.name} reached {tally}"


rig.main(case)
