#!/usr/bin/env python3
"""A subnet has no gateway_ip. A VM without port security announces its first address, and is stopped. A neighbour then reboots.

In the control that address is the subnet's gateway_ip. With `cirros`, the neighbour then adds no on-link route.
"""

import os
import sys
import time

from rig.services import Incomplete, Lab, curl, dig, rig, sh, take_lease


def served(guest):
    return curl(guest, seconds=2)[-3:], dig(guest, "web.openstacklocal")


def case():
    lab = Lab(proxy=True, hosts=2, programs=os.environ.get("MG_PROGRAMS"))
    pool = [{"start": "192.168.0.10", "end": "192.168.0.200"}]
    gateway = "192.168.0.1" if rig.CONTROL else None
    network = lab.network("red", "192.168.0.0/24", gateway_ip=gateway, allocation_pools=pool)
    appliance = lab.vm("red", network, "h0", port_security_enabled=False)
    sh("ip route flush default; ip addr add 192.168.0.1/24 dev eth0", appliance.ns)
    web = lab.vm("red", network, "h1", dns_name="web")
    lab.applied()
    sh("arping -U -c 1 -I eth0 192.168.0.1", appliance.ns, check=False)
    take_lease(web)
    if served(web) != ("200", [web.ip]):
        raise Incomplete(f"beside a running appliance the guest got {served(web)}")
    lab.guests._remove_device(appliance, appliance.host)
    lab.guests.boot(web, web.host)
    take_lease(web)
    if "cirros" in sys.argv:
        sh("ip route flush root 169.254.0.0/16 scope link", web.ns)
    began, first = time.monotonic(), served(web)
    while served(web) != ("200", [web.ip]) and time.monotonic() - began < 40:
        pass
    waited, route = time.monotonic() - began, sh("ip route show match 169.254.169.254", web.ns).strip()
    return waited > 5, f"metadata and DNS gave {first}, and after {waited:.0f} s {served(web)}; {route}"


rig.main(case)
