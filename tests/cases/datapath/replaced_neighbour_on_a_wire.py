#!/usr/bin/env python3
"""On a flat provider network, a guest's neighbour is replaced by another port with the same address.

The control does the same on a tunnelled network.
"""

import time

from rig.episodes import Lab, passes
from rig.services import Incomplete, drain, now, rig, sniffer, udp


def case():
    lab = Lab(hosts=2, cable=True)
    network = (lab.network if rig.CONTROL else lab.flat)("red", "172.20.3.0/24")
    guest, first = lab.open_vm("red", network, "h0"), lab.open_vm("red", network, "h1")
    if len(passes(guest, first)) != 3:
        raise Incomplete("the first neighbour gets nothing")
    lab.delete(first)
    second = lab.open_vm("red", network, "h1", fixed_ips=[{"ip_address": first.ip}])
    if len(passes(second, guest)) != 3:  # on an Ethernet, its ARP request would mend the guest's cache
        raise Incomplete("the new neighbour reaches nobody")
    lost, began = 0, now()
    with udp(second.ns, second.ip, 7000) as sink, udp(guest.ns) as sock, sniffer("hubs", "to-h0") as wire:
        while now() - began < 70:
            sock.sendto(b"marked", (second.ip, 7000))
            time.sleep(0.1)
            if drain(sink):
                break
            lost += 1
        strays = sum(b"marked" in frame for frame, _ in drain(wire))
    return lost, f"the guest lost {lost} frames in {now() - began:.1f} s, and {strays} were on the wire"


rig.main(case)
