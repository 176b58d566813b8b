#!/usr/bin/env python3
"""A guest's next hop gets another MAC.

remade: on a provider network, a neighbour's port is unbound, gets a new MAC, and a new VM. The control's network is tunnelled.
second: the guest's port has two subnets, and the guest has the `host_routes` of both, as from a config drive. The next hop of
        the second subnet's route is made anew. In the control neither subnet has DHCP.
"""

import sys
import time

from rig.losses import Lab, lost, require, rig, sh

HOP, FAR = "172.22.0.50", "172.30.0.1"


def second():
    lab = Lab()
    network, group = lab.network("red", "172.21.0.0/24", enable_dhcp=not rig.CONTROL), lab.group("red")
    routes = [{"destination": "172.30.0.0/24", "nexthop": HOP}]
    lab.network("red", "172.22.0.0/24", network=network.id, host_routes=routes, enable_dhcp=False)
    fixed = [{"ip_address": "172.21.0.20"}, {"ip_address": "172.22.0.20"}]
    guest = lab.vm("red", network, "h0", security_groups=[group], fixed_ips=fixed)
    sh(f"ip addr replace 172.22.0.20/24 dev eth0; ip route add 172.30.0.0/24 via {HOP}", guest.ns)

    def holder():
        more = {"security_groups": [group], "allowed_address_pairs": [{"ip_address": "172.30.0.0/24"}]}
        vm = lab.vm("red", network, "h1", fixed_ips=[{"ip_address": "172.21.0.50"}, {"ip_address": HOP}], **more)
        sh(f"ip addr replace {HOP}/24 dev eth0; ip addr add {FAR}/32 dev lo", vm.ns)
        lab.applied()
        return vm

    old = holder()
    require(guest, old.ns, FAR)
    lab.delete(old)
    missing = lost(guest, holder().ns, FAR)
    return missing > 1, f"{missing} of 50 datagrams are lost"


def remade():
    lab = Lab(cable=True)
    make = lab.network if rig.CONTROL else lab.flat
    network, group = make("red", "172.21.0.0/24"), lab.group("red")
    guest, other = (lab.vm("red", network, it, security_groups=[group]) for it in ("h0", "h1"))
    lab.applied()
    require(guest, other.ns, other.ip)
    lab.guests._remove_device(other, other.host)
    lab.edit("port", other.port, **{"binding:host_id": ""})
    other.mac = "fa:16:3e:77:77:77"
    lab.edit("port", other.port, mac_address=other.mac)
    lab.guests.bind(other, "h1")
    lab.guests.boot(other, "h1")
    lab.guests.wait_until_active(other)
    lab.applied()
    time.sleep(0.5)
    missing = lost(guest, other.ns, other.ip)
    sh("ip neighbour flush all", guest.ns)
    require(guest, other.ns, other.ip)
    return missing > 1, f"{missing} of 50 datagrams are lost"


rig.main({"second": second, "remade": remade}[sys.argv[1]])
