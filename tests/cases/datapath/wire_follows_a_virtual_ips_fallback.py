#!/usr/bin/env python3
"""On a provider network, a virtual IP falls back to a guest that has had it all along. A physical machine sends to it.

Cases: its holder `leaves` the address, or is `paused`. In the controls the sender is a VM.
"""

import sys
import time

from rig.episodes import Lab, arp, inject, passes
from rig.services import Incomplete, drain, now, rig, sh, udp

ADDRESS = "172.20.3.100"


def case():
    lab = Lab(hosts=3, cable=True)
    network = lab.flat("red", "172.20.3.0/24")
    old, new = (lab.open_vm("red", network, it, allowed_address_pairs=[{"ip_address": ADDRESS}]) for it in ("h0", "h1"))
    client = lab.open_vm("red", network, "h2") if rig.CONTROL else lab.machine("machine", "172.20.3.200")
    for guest in old, new:
        sh(f"ip addr add {ADDRESS}/24 dev eth0", guest.ns)
        inject(guest, arp(guest.mac, ADDRESS))
        if not passes(client, guest, ADDRESS):
            raise Incomplete("the address does not follow an announcement")
    time.sleep(1)
    if sys.argv[1] == "paused":
        sh(f"ip link set {new.legs[new.host]} nomaster", "hubs")
    else:
        sh(f"ip addr del {ADDRESS}/24 dev eth0", new.ns)
    began = now()
    with udp(old.ns, ADDRESS, 7000) as sink, udp(client.ns) as sock:
        while now() - began < 70 and not drain(sink):
            sock.sendto(b"x", (ADDRESS, 7000))
            time.sleep(0.1)
    return now() - began > 3, f"the guest that still has the address was reached after {now() - began:.1f} s"


rig.main(case)
