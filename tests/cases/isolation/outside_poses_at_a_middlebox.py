#!/usr/bin/env python3
"""A middlebox's group admits only a subnet of its tenant's that is not on its router, and the VM behind it admits anybody.

The outside sends from an address of that subnet.

filter: to the VM's floating IP. A route leads the VM's address to the middlebox.
chain:  to the VM's IPv6 address. A route leads that to a first middlebox, which admits anybody and passes it to this one.
With `beside`, it is on the VM's host. With `stateless`, its group is so.
In the control the VM's own group admits only that subnet too.
"""

import os
import sys

from rig.firewall import SERVER, SERVER6, Incomplete, Lab, bound, passing, require, rig, sh

SIX = sys.argv[1] == "chain"
OFFICE, FORGED = ("fd00:20::/64", "fd00:20::5") if SIX else ("172.20.0.0/24", "172.20.0.5")
OFF = " ".join(f"net.ipv4.conf.{it}.{key}=0" for it in ("all", "eth0") for key in ("send_redirects", "rp_filter"))


def case():
    lab = Lab(hosts=2, six=SIX, programs=os.environ.get("MG_PROGRAMS"))
    lab.make("subnet", network_id=lab.make("network"), cidr=OFFICE, ip_version=6 if SIX else 4)
    group, everything = lab.group(stateful="stateless" not in sys.argv), ["::/0" if SIX else "0.0.0.0/0"]
    lab.rule(group, "udp", 5000, six=SIX, remote_ip_prefix=OFFICE)
    lab.rule(group, "udp", 5001, six=SIX)
    guest = lab.vm(0, 20, "h1", *[group] * rig.CONTROL)
    boxes = [lab.vm(0, 30, "h1" if "beside" in sys.argv else "h0", group, pairs=everything)]
    if SIX:
        boxes.append(lab.vm(0, 31, "h1", pairs=everything))
        sh(f"ip route add {guest.ip6} via {boxes[0].ip6}", boxes[1].ns)
    for box in boxes:
        sh(f"sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 {OFF}", box.ns)
    own, public = (guest.ip6, guest.ip6) if SIX else (guest.ip, lab.floating_ip(guest))
    lab.routes((f"{own}/128", boxes[1].ip6) if SIX else (f"{own}/32", boxes[0].ip))
    lab.settle()
    sh(f"ip addr add {FORGED} dev eth0" + " nodad" * SIX, "outside")
    honest, sink = bound(lab.guests.outside, SERVER6 if SIX else SERVER), bound(guest, own, 5000)
    require(honest, bound(guest, own, 5001), to=(public, 5001))
    if passing(honest, sink, to=(public, 5000)):
        raise Incomplete("the middlebox's group stops nobody")
    got = passing(bound(lab.guests.outside, FORGED), sink, to=(public, 5000))
    return got, f"0 of 20 honest datagrams came, and {got} of 20 forged ones; {lab.drops('h0')} {lab.drops('h1')}"


rig.main(case)
