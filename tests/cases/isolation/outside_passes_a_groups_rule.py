#!/usr/bin/env python3
"""The outside passes a rule that is only for the project's own VMs, by IPv6.

group: a VM admits only its group, and a route leads its address to a member that forwards. The control calls by IPv4.
error: a stateless VM admits only its subnet, and the outside sends "too big" from a neighbour's address. The control sends pings from it.
"""

import socket
import time

from rig.firewall import (
    CALLER,
    SERVER6,
    Lab,
    bound,
    listening,
    main,
    open_socket,
    packets,
    passing,
    prefix,
    require,
    rig,
    sh,
    sniffer,
    summed,
    waiting,
)


def group():
    lab = Lab(six=True)
    own = lab.group()
    for six in (False, True):
        lab.rule(own, six=six, remote_group_id=own)
        lab.rule(own, "udp", 7600, six=six)
    middlebox, server = lab.vm(0, 30, "h0", own, lab.group(ingress=True), pairs=["0.0.0.0/0", "::/0"]), lab.vm(0, 21, "h1", own)
    sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.eth0.send_redirects=0", middlebox.ns)
    sh(f"ip route replace default via {middlebox.ip}; ip -6 route replace default via {middlebox.ip6}", server.ns)
    caller, to, ip = (CALLER, lab.floating_ip(server), server.ip) if rig.CONTROL else (SERVER6, server.ip6, server.ip6)
    lab.routes((f"{server.ip}/32", middlebox.ip), (f"{server.ip6}/128", middlebox.ip6))
    lab.settle()
    require(bound(lab.guests.outside, caller), bound(server, ip, 7600), to=(to, 7600))
    count = passing(bound(lab.guests.outside, caller), bound(server, ip, 5432), to=(to, 5432))
    with listening(server, ip, 5432):
        has_opened = bound(lab.guests.outside, caller, kind=socket.SOCK_STREAM).connect_ex((to, 5432)) == 0
    return count or has_opened, f"at a port that only the group may call, {count} of 20 datagrams from the outside arrived, and its TCP connection opened: {has_opened}"


def error():
    lab = Lab(six=True)
    own = lab.group(stateful=False)
    lab.rule(own, six=True, remote_ip_prefix=prefix(0, True))
    lab.rule(own, "udp", 7600, six=True)
    server, neighbour = lab.vm(0, 21, "h1", own), lab.vm(0, 20, "h0")
    require(bound(lab.guests.outside, SERVER6), bound(server, server.ip6, 7600))
    tap, sender = sniffer(server.ns, "eth0"), open_socket("outside", socket.SOCK_RAW, socket.AF_INET6, socket.IPPROTO_RAW)
    body = bytes([128 if rig.CONTROL else 2, 0, 0, 0, 0, 0, 5, 0]) + next(packets(server.ip6, neighbour.ip6, 17, bytes(8) + b"mark", 0))
    for _ in range(20):
        sender.sendto(next(packets(neighbour.ip6, server.ip6, 58, summed(neighbour.ip6, server.ip6, 58, body, 2), 0)), (server.ip6, 0))
        time.sleep(0.05)
    count = sum(b"mark" in frame for frame in waiting(tap))
    return count, f"{count} of 20 packets from the outside reached the VM with its neighbour's address as their source"


main(group=group, error=error)
