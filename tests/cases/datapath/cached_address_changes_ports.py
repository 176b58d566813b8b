#!/usr/bin/env python3
"""An address that a guest has in its ARP cache goes to another port.

hop:     on a provider network, the guest's next hop by `host_routes` is deleted and made anew.
kept:    on a provider network, a neighbour's VM is deleted. Its port stays, unbound, with another address.
edited:  the same, but that port is then deleted too.
deleted: the port is deleted with its address. With `unbound`, it is unbound first.
         Those controls have a tunnelled network.
second:  on a tunnelled network, the guest's gateway is a VM that is made anew. The guest's port has an address on a second
         subnet too, but not in the control.
"""

import sys
import time

from rig.losses import Lab, lost, require, rig, sh, take_lease

HOW, OLD, FAR = sys.argv[1], "172.21.0.50", "172.30.0.1"
POOLS = [{"start": "172.21.0.10", "end": "172.21.0.99"}]


def case():
    lab = Lab(cable=True)
    is_hop, old_ip = HOW in ("hop", "second"), "172.21.0.1" if HOW == "second" else OLD
    make = lab.network if rig.CONTROL or HOW == "second" else lab.flat
    routes = [{"destination": "172.30.0.0/24", "nexthop": OLD}] * (HOW == "hop")
    network, group = make("red", "172.21.0.0/24", allocation_pools=POOLS, host_routes=routes), lab.group("red")
    fixed = [{"ip_address": "172.21.0.20"}]
    if HOW == "second" and not rig.CONTROL:
        lab.network("red", "172.22.0.0/24", network=network.id)
        fixed.append({"ip_address": "172.22.0.20"})
    guest = lab.vm("red", network, "h0", security_groups=[group], fixed_ips=fixed)
    take_lease(guest)

    def holder():
        pairs = [{"ip_address": "172.30.0.0/24"}] * is_hop
        more = {"security_groups": [group], "allowed_address_pairs": pairs}
        vm = lab.vm("red", network, "h1", fixed_ips=[{"ip_address": old_ip}], **more)
        sh(f"ip addr add {FAR}/32 dev lo", vm.ns)
        lab.applied()
        return vm

    old, to = holder(), FAR if is_hop else OLD
    require(guest, old.ns, to)
    if HOW in ("kept", "edited"):
        lab.guests._remove_device(old, old.host)
        lab.edit("port", old.port, **{"binding:host_id": "", "device_id": ""})
        lab.edit("port", old.port, fixed_ips=[{"ip_address": "172.21.0.51"}])
        lab.applied()
    if HOW == "unbound":
        lab.edit("port", old.port, **{"binding:host_id": "", "device_id": ""})
        lab.applied()
    if HOW != "kept":
        lab.delete(old)
    lab.applied()
    new = holder()
    time.sleep(0.5)
    missing = lost(guest, new.ns, to)
    return missing > 1, f"{missing} of 50 datagrams are lost; trace: {lab.trace(f'{guest.port} {to} --udp 5000')}"


rig.main(case)
