#!/usr/bin/env python3
"""Verdicts that a firewall log selects, and that get no line.

behind:    the receiver's host hears no relay, and its project makes a network. The control's host hears them.
stateless: datagrams for a stateless port come by its floating IP. In the control they come from a neighbour.
answers:   a rule is deleted, and the server goes on sending. In the control the client does.
no_syn:    TCP segments without SYN come to a port without rules. In the control they have SYN.
"""

import socket
import time

from rig.firewall import CALLER, Incomplete, Lab, bound, main, open_socket, passing, require, rig

from linux import tcp_packet


def verdict(lab, count, what, **wanted):
    time.sleep(1)
    lines = lab.logged("h1", **wanted)
    skipped = sum(it["skipped"] for it in lines)
    return len(lines) + skipped != count, f"{count} {what}; the log has {len(lines)} lines, and says {skipped} were skipped; drops {lab.drops('h1')}"


def behind():
    lab = Lab()
    group = lab.group()
    lab.rule(group, "udp", 7600)
    client, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    lab.log(resource_id=group, event="DROP")
    lab.settle()
    sender = bound(client, client.ip)
    require(sender, bound(server, server.ip, 7600))
    if not rig.CONTROL:
        lab.cloud.cut("h1", lab.cloud.relays)
    lab.make("network")
    time.sleep(1)
    if passing(sender, bound(server, server.ip, 22), count=50, gap=0.05):
        raise Incomplete("the port is open")
    time.sleep(0.5)
    lab.cloud.heal()
    lab.settle()
    return verdict(lab, 50, "datagrams were refused", destination_port=22)


def stateless():
    lab = Lab()
    group = lab.group(ingress=True, stateful=False)
    client, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    lab.floating_ip(server)
    lab.log(resource_id=group, event="ACCEPT")
    lab.settle()
    sender, ip = (bound(client, client.ip), server.ip) if rig.CONTROL else (bound(lab.guests.outside, CALLER), server.floating_ip)
    require(sender, bound(server, server.ip, 7600), to=(ip, 7600))
    count = passing(sender, bound(server, server.ip, 514), to=(ip, 514), count=50, gap=0.05)
    return verdict(lab, count, "datagrams were accepted", destination_port=514)


def answers():
    lab = Lab()
    group = lab.group(egress=False)
    rule = lab.rule(group, "udp", 7600)
    client, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    lab.log(resource_id=group, event="DROP")
    lab.settle()
    ends = bound(client, client.ip), bound(server, server.ip, 7600)
    require(*ends), require(*ends[::-1])
    lab.delete("security_group_rule", rule)
    lab.settle()
    if passing(*ends[::1 if rig.CONTROL else -1], count=50, gap=0.05):
        raise Incomplete("the flow was not cut")
    return verdict(lab, 50, "datagrams were refused", protocol=17)


def no_syn():
    lab = Lab()
    group = lab.group()
    server = lab.vm(0, 21, "h1", group)
    ip = lab.floating_ip(server)
    lab.log(resource_id=group, event="DROP")
    lab.settle()
    scanner = open_socket("outside", socket.SOCK_RAW, protocol=socket.IPPROTO_RAW)
    for port in range(1, 51):
        scanner.sendto(tcp_packet(CALLER, 40000, ip, port, 0x02 if rig.CONTROL else (0x10, 0x01)[port % 2], b""), (ip, 0))
        time.sleep(0.05)
    return verdict(lab, 50, "segments were refused", protocol=6)


main(behind=behind, stateless=stateless, answers=answers, no_syn=no_syn)
