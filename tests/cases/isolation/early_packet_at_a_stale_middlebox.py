#!/usr/bin/env python3
"""The outside sends to a VM by IPv6, through a middlebox that admits anybody.

The VM admits nothing there at first. The middlebox's host then hears no relay, the tenant makes an unrouted subnet
with the sender's address, and the VM gets a rule for that subnet.
The control has no cut.
"""

import os
import time

from rig.firewall import SERVER6, Incomplete, Lab, bound, passing, require, rig, sh

OFFICE, FORGED = "fd00:20::/64", "fd00:20::5"


def case():
    lab = Lab(hosts=2, six=True, programs=os.environ.get("MG_PROGRAMS"))
    group = lab.group()
    lab.rule(group, "udp", 5001, six=True)
    guest, box = lab.vm(0, 20, "h1", group), lab.vm(0, 30, "h0", pairs=["::/0"])
    sh("sysctl -qw net.ipv6.conf.all.forwarding=1", box.ns)
    lab.routes((f"{guest.ip6}/128", box.ip6))
    lab.settle()
    sh(f"ip addr add {FORGED} dev eth0 nodad", "outside")
    require(bound(lab.guests.outside, SERVER6), bound(guest, guest.ip6, 5001))
    forger, sink = bound(lab.guests.outside, FORGED), bound(guest, guest.ip6, 5000)
    if passing(forger, sink):
        raise Incomplete("the VM's group stops nobody")
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.make("subnet", network_id=lab.make("network"), cidr=OFFICE, ip_version=6)
    lab.rule(group, "udp", 5000, six=True, remote_ip_prefix=OFFICE)
    time.sleep(4)
    got, new = passing(forger, sink), passing(bound(lab.guests.outside, FORGED), sink)
    return (
        got,
        f"{got} of 20 forged datagrams came from the earlier socket, and {new} from a new one; {lab.drops('h0')}",
    )


rig.main(case)
