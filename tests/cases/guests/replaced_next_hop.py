#!/usr/bin/env python3
"""A guest's next hop is a VM, which is replaced by another port with the same address.

Cases, by where the guest has its route from: router and routes, the port's DHCP options; own, `ip route add`.
In the controls the subnet's `host_routes` name the same next hop.
"""

import sys
import time

from rig.episodes import Lab, passes
from rig.services import Incomplete, drain, now, rig, sh, take_lease, udp

HOP, FAR = "172.20.3.50", "10.9.9.9"
OPTIONS = {"router": {"router": HOP}, "routes": {"classless-static-route": f"10.9.9.0/24,{HOP}"}, "own": {}}


def case():
    lab, way = Lab(hosts=2), sys.argv[1]
    routes = [{"destination": "10.9.9.0/24", "nexthop": HOP}] * rig.CONTROL
    network = lab.network("red", "172.20.3.0/24", lab.router("red"), host_routes=routes)
    options = [{"opt_name": name, "opt_value": value} for name, value in OPTIONS[way].items()]
    guest = lab.open_vm("red", network, "h0", extra_dhcp_opts=options)
    take_lease(guest)
    if way == "own":
        sh(f"ip route replace 10.9.9.0/24 via {HOP}", guest.ns)

    def appliance():
        made = lab.open_vm(
            "red", network, "h1", fixed_ips=[{"ip_address": HOP}], allowed_address_pairs=[{"ip_address": "10.9.9.0/24"}]
        )
        sh(f"ip addr add {FAR}/32 dev lo", made.ns)
        return made

    first = appliance()
    if len(passes(guest, first, FAR)) != 3:
        raise Incomplete("the first next hop gets nothing")
    lab.delete(first)
    second, lost, began = appliance(), 0, now()
    with udp(second.ns, FAR, 7000) as sink, udp(guest.ns) as sock:
        while now() - began < 70:
            sock.sendto(b"x", (FAR, 7000))
            time.sleep(0.1)
            if drain(sink):
                break
            lost += 1
    return lost > 1, f"once every host had the new next hop, the guest lost {lost} frames in {now() - began:.1f} s"


rig.main(case)
