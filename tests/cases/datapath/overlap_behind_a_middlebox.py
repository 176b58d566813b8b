#!/usr/bin/env python3
"""A route leads a VM's address to a middlebox that admits anybody. The tenant has an unrouted subnet with an outside range.

answers:   by IPv6 the VM, which admits no calls, asks a server in that range by UDP, through the middlebox.
           The middlebox's host hears no relay, and another VM boots. The control has no cut.
bystander: the VM admits anybody, and that range calls its floating IP. On another network, a VM has a pair for 0.0.0.0/0
           and the default group. In the control it has no pair.
chain:     the VM's host has the first middlebox too, and hears no relay. Only then is that subnet made, and a second
           middlebox gets a rule for it. The outside sends to the VM's floating IP. The control has no cut.
"""

import os
import sys
import time

from rig.firewall import SERVER, SERVER6, Incomplete, Lab, bound, passing, require, rig, sh

OFF = " ".join(f"net.ipv4.conf.{it}.{key}=0" for it in ("all", "eth0") for key in ("send_redirects", "rp_filter"))
FAR, FAR6 = "172.20.0.5", "2001:db8:aaaa::5"


def start(six=False):
    return Lab(hosts=2, stores=1, six=six, programs=os.environ.get("MG_PROGRAMS"))


def middlebox(lab, last, host, *groups):
    box = lab.vm(0, last, host, *groups, pairs=["::/0" if lab.six else "0.0.0.0/0"])
    sh(f"sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 {OFF}", box.ns)
    return box


def office(lab):
    cidr, version = ("2001:db8:aaaa::/64", 6) if lab.six else ("172.20.0.0/24", 4)
    lab.make("subnet", network_id=lab.make("network"), cidr=cidr, ip_version=version)
    return cidr


def answers():
    lab = start(six=True)
    office(lab)
    group = lab.group()
    guest, box = lab.vm(0, 20, "h1", group), middlebox(lab, 30, "h0")
    lab.routes((f"{guest.ip6}/128", box.ip6))
    sh(f"sysctl -qw net.ipv6.conf.eth0.accept_redirects=0; ip -6 route replace default via {box.ip6}", guest.ns)
    sh(f"ip addr add {FAR6} dev eth0 nodad", "outside")
    sh(f"ip route add {FAR6} via {SERVER6}")
    lab.settle()
    far, near = bound(lab.guests.outside, FAR6, 5000), bound(guest, guest.ip6, 5001)
    require(near, far)
    require(far, near)
    if not rig.CONTROL:
        lab.cloud.cut("h0", lab.cloud.relays)
    lab.vm(1, 40, "h1", group)
    time.sleep(3)
    sent, got = passing(near, far), passing(far, near)
    return got < 15, f"{sent} of 20 questions left, and {got} of 20 answers came; {lab.drops('h0')}"


def bystander():
    lab = start()
    office(lab)
    guest, box = lab.vm(0, 20, "h1"), middlebox(lab, 30, "h0")
    default = lab.api.must("GET", "/security-groups?name=default", who="red")["security_groups"][0]["id"]
    lab.vm(lab.network(), 40, "h0", default, pairs=[] if rig.CONTROL else ["0.0.0.0/0"])
    to = (lab.floating_ip(guest), 5000)
    lab.routes((f"{guest.ip}/32", box.ip))
    lab.settle()
    sh(f"ip addr add {FAR} dev eth0", "outside")
    sink = bound(guest, guest.ip, 5000)
    require(bound(lab.guests.outside, SERVER), sink, to=to)
    got = passing(bound(lab.guests.outside, FAR), sink, to=to)
    return got < 15, f"{got} of 20 datagrams came; {lab.drops('h0')} {lab.drops('h1')}"


def chain():
    lab = start()
    group = lab.group()
    lab.rule(group, "udp", 5001)
    guest, first, second = lab.vm(0, 20, "h1"), middlebox(lab, 30, "h1"), middlebox(lab, 31, "h0", group)
    sh(f"ip route add {guest.ip} via {second.ip}", first.ns)
    public = lab.floating_ip(guest)
    lab.routes((f"{guest.ip}/32", first.ip))
    lab.settle()
    sh(f"ip addr add {FAR} dev eth0", "outside")
    require(bound(lab.guests.outside, SERVER), bound(guest, guest.ip, 5001), to=(public, 5001))
    sink, to = bound(guest, guest.ip, 5000), (public, 5000)
    if passing(bound(lab.guests.outside, FAR), sink, to=to):
        raise Incomplete("the second middlebox's group stops nobody")
    if not rig.CONTROL:
        lab.cloud.cut("h1", lab.cloud.relays)
    lab.rule(group, "udp", 5000, remote_ip_prefix=office(lab))
    time.sleep(4)
    honest, forged = (passing(bound(lab.guests.outside, it), sink, to=to) for it in (SERVER, FAR))
    return forged, f"from new sockets, {honest} of 20 honest datagrams came, and {forged} of 20 forged ones"


rig.main(globals()[sys.argv[1]])
