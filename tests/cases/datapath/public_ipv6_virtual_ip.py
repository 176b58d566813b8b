#!/usr/bin/env python3
"""A public IPv6 virtual IP on a SLAAC subnet, behind a port without port security, made as the documents say.

The outside must reach it. The control has port security and an address pair.
"""
import socket

from rig.balancers import Server, allow_all, call, need, open_socket, rig, sh, wait_for

from linux import inside, mac_bytes

POOL, PREFIX, VIP = "2001:db8:100::/48", "2001:db8:100::/64", "2001:db8:100::100"


def turn_on(*devices):
    return "; ".join(f"sysctl -qw net.ipv6.conf.{it}.accept_dad=0 net.ipv6.conf.{it}.disable_ipv6=0" for it in devices)


def announce(guest):
    with inside(guest.ns), open_socket(None, socket.SOCK_RAW, socket.AF_INET6, socket.IPPROTO_ICMPV6) as sock:
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
        message = bytes([136, 0, 0, 0, 0x20, 0, 0, 0]) + socket.inet_pton(socket.AF_INET6, VIP) + b"\2\1" + mac_bytes(guest.mac)
        sock.sendto(message, ("ff02::1", 0, 0, socket.if_nametoindex("eth0")))


def case():
    world = rig.World(hosts=2, gateways=1)
    api, guests, red = world.api, world.guests, world.red
    sh(f"""{turn_on("lo", "underlay", "border")}; sysctl -qw net.ipv6.conf.all.forwarding=1
        ip addr add 2001:db8:fffe::1/64 dev underlay; ip addr add 2001:db8:ffff::1/64 dev border; ip route add {POOL} via 2001:db8:fffe::2""")
    sh(f"{turn_on('eth0')}; ip addr add 2001:db8:ffff::2/64 dev eth0; ip -6 route add default via 2001:db8:ffff::1", "outside")
    sh(f"""{turn_on("lo", "eth0", "meshgate0")}; sysctl -qw net.ipv6.conf.all.forwarding=1
        ip addr add 2001:db8:fffe::2/64 dev eth0; ip -6 route add default via 2001:db8:fffe::1; ip -6 route replace {POOL} dev meshgate0""", "g0")
    allow_all(world, red)
    api.create("admin", "subnetpool", name="public", prefixes=[POOL], shared=True, is_default=True)
    subnet = api.create("red", "subnet", network_id=red.networks[0], ip_version=6, cidr=PREFIX, use_default_subnetpool=True,
                        ipv6_ra_mode="slaac", ipv6_address_mode="slaac")
    api.must("PUT", f"/routers/{red.router}/add_router_interface", {"subnet_id": subnet["id"]}, "red")
    client, holder = (guests.create(red, 20 + n, f"h{n}") for n in range(2))
    edit = {"allowed_address_pairs": [{"ip_address": VIP}]} if rig.CONTROL else {"security_groups": [], "port_security_enabled": False}
    api.must("PUT", f"/ports/{holder.port}", {"port": edit}, "red")
    guests.wait_until_active(client, holder)
    for guest in (client, holder):
        sh(turn_on("lo", "eth0"), guest.ns)
    Server(holder, 80, "::")
    need(lambda: call(guests.outside, "2001:db8:100::f816:3eff:fe00:15", 80), "the outside does not reach the guest's own address", 30)
    sh(f"ip addr add {VIP}/128 dev eth0", holder.ns)
    announce(holder)
    need(lambda: call(client, VIP, 80), "a neighbour does not reach the virtual IP")
    reached = wait_for(lambda: announce(holder) or call(guests.outside, VIP, 80), 15)
    return not reached, f"a neighbour reaches the virtual IP, and the outside reaches the guest's own address; the outside reaches the virtual IP: {reached}"


rig.main(case)
