#!/usr/bin/env python3
"""A VM admits a subnet of its tenant's that is not on its router, and 0.0.0.0/32. The outside sends from that subnet.

The control lacks the second rule.
"""

import os

from rig.firewall import SERVER, Lab, bound, passing, require, rig, sh

OFFICE, FORGED = "172.20.0.0/24", "172.20.0.5"


def case():
    lab = Lab(hosts=1, programs=os.environ.get("MG_PROGRAMS"))
    lab.make("subnet", network_id=lab.make("network"), cidr=OFFICE, ip_version=4)
    group = lab.group()
    lab.rule(group, "udp", 5001)
    for prefix in [OFFICE] if rig.CONTROL else [OFFICE, "0.0.0.0/32"]:
        lab.rule(group, "udp", 5000, remote_ip_prefix=prefix)
    guest = lab.vm(0, 20, "h0", group)
    public = lab.floating_ip(guest)
    lab.settle()
    sh(f"ip addr add {FORGED} dev eth0", "outside")
    require(bound(lab.guests.outside, SERVER), bound(guest, guest.ip, 5001), to=(public, 5001))
    sink = bound(guest, guest.ip, 5000)
    honest, forged = (passing(bound(lab.guests.outside, it), sink, to=(public, 5000)) for it in (SERVER, FORGED))
    return forged, f"{honest} of 20 honest datagrams came, and {forged} of 20 forged ones"


rig.main(case)
