#!/usr/bin/env python3
"""A VM with port security, of a guest project, puts forged source addresses on a shared provider network.

solicitation  a router solicitation from another project's IPv6 address. The physical router then sends it that VM's packets.
probe         an ARP probe from another project's MAC. The switch then sends that VM's packets to the wrong host.
"""
import time

from rig.networks import (
    ARGUMENTS,
    FLAT,
    Lab,
    Post,
    arp_request,
    emit,
    ethernet,
    frames,
    icmpv6,
    ipv6_on,
    mac_bytes,
    rig,
    sh,
    sniffer,
)


def solicitation():
    lab = Lab(cable=True)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    lab.add_subnet("admin", network, "2001:db8:7::/64", ipv6_address_mode="slaac", gateway_ip="2001:db8:7::1")
    router = lab.machine("router", "192.0.2.1")
    ipv6_on("router")
    sh("sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 2001:db8:7::1/64 dev eth0", "router")
    red, green = lab.vm("red", network, "h0"), lab.vm("green", network, "h1")
    for guest in (red, green):
        ipv6_on(guest.ns)
        sh(f"ip addr replace {guest.ip6[0]}/64 dev eth0", guest.ns)
    lab.settle()
    post = Post(router, red, green)
    post.require(router, red.ip6[0], red)
    source = green.ip6[0] if rig.CONTROL else red.ip6[0]
    emit(green.ns, ethernet("33:33:00:00:00:02", green.mac, 0x86DD, icmpv6(source, "ff02::2", 133, bytes(4) + b"\1\1" + mac_bytes(green.mac))))
    time.sleep(0.3)
    tally = post.tally(router, red.ip6[0], 50)
    return tally != {red.name: 50}, f"after one solicitation by {green.name}, the router's 50 datagrams for {red.name} reached {tally}"


def probe():
    lab = Lab(cable=True)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    router = lab.machine("router", "192.0.2.1")
    red, green = lab.vm("red", network, "h0"), lab.vm("green", network, "h1")
    lab.settle()
    post, wire = Post(router, red, green), sniffer("hubs", "to-h1")
    post.require(router, red.ip, red)
    emit(green.ns, arp_request(green.mac if rig.CONTROL else red.mac, "0.0.0.0", "192.0.2.254"))
    time.sleep(0.3)
    forged = sum(it[6:12] == mac_bytes(red.mac) for it in frames(wire))
    tally = post.tally(router, red.ip, 50)
    return forged or tally != {red.name: 50}, f"{green.name} put {forged} frames from {red.name}'s MAC on the wire; the router's 50 datagrams for {red.name} then reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
