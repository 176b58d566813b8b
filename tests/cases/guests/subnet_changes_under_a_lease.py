#!/usr/bin/env python3
"""A guest's lease routes the host's services by a next hop, and its subnet then changes.

gateway: its port has a `router` option, and the subnet gets another gateway_ip. In the control it has no such option.
no_dhcp: the subnet has no gateway_ip, and its DHCP is turned off. In the control it has one.
cirros:  as no_dhcp, but the guest adds no on-link route.
"""

import os
import sys
import time

from rig.services import Incomplete, Lab, curl, dig, rig, sh, take_lease

HOW = sys.argv[1]


def served(guest):
    return curl(guest, seconds=2)[-3:], dig(guest, "web.openstacklocal")


def case():
    lab = Lab(proxy=True, hosts=2, programs=os.environ.get("MG_PROGRAMS"))
    pool = [{"start": "192.168.0.10", "end": "192.168.0.200"}]
    gateway = "192.168.0.1" if HOW == "gateway" or rig.CONTROL else None
    network = lab.network("red", "192.168.0.0/24", gateway_ip=gateway, allocation_pools=pool)
    options = [{"opt_name": "router", "opt_value": "192.168.0.50"}] * (HOW == "gateway" and not rig.CONTROL)
    web = lab.vm("red", network, "h1", dns_name="web", extra_dhcp_opts=options)
    take_lease(web)
    if HOW == "cirros" and not rig.CONTROL:
        sh("ip route flush root 169.254.0.0/16 scope link", web.ns)
    if served(web) != ("200", [web.ip]):
        raise Incomplete(f"at first the guest got {served(web)}")
    change = {"gateway_ip": "192.168.0.254"} if HOW == "gateway" else {"enable_dhcp": False}
    lab.edit("subnet", network.subnet, "red", **change)
    lab.applied()
    # As when the entry expires.
    sh("ip neighbour flush all", web.ns)
    time.sleep(1)
    got, route = [served(web) for _ in range(2)][-1], sh("ip route show match 169.254.169.254", web.ns).strip()
    return got != ("200", [web.ip]), f"metadata and DNS give {got}; {route}"


rig.main(case)
