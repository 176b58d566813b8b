#!/usr/bin/env python3
"""A port has what only this release accepts. `check-rollback` lists nothing, and the cloud goes back to MG_LAST.

Cases: addresses, 32 and an automatic one; domain, an empty DHCP option. The controls have 31, and a domain.
"""

import os
import sys

import tools
from tools import CONTROL, Lab


def addresses(lab, network):
    fixed_ips = [{"subnet_id": network.subnet}] * (31 if CONTROL else 32)
    port = lab.api.create("red", "port", network_id=network.id, fixed_ips=fixed_ips)
    modes = {"ipv6_ra_mode": "slaac", "ipv6_address_mode": "slaac"}
    lab.api.create("red", "subnet", network_id=network.id, ip_version=6, cidr="fd00:1::/64", **modes)
    return port, {"binding:host_id": "h1"}


def domain(lab, network):
    options = [{"opt_name": "domain-name", "opt_value": "example.org" if CONTROL else ""}]
    port = lab.api.create("red", "port", network_id=network.id, extra_dhcp_opts=options)
    return port, {"extra_dhcp_opts": [{"opt_name": "bootfile-name", "opt_value": "pxelinux.0"}]}


def case():
    lab = Lab()
    cloud = lab.cloud
    port, edit = {"addresses": addresses, "domain": domain}[sys.argv[1]](lab, lab.network("red", "172.20.1.0/24"))
    done = lab.run(f"check-rollback 0.3.0 {cloud.store_flags()}")
    if port["id"] in done.stdout:
        return False, "check-rollback lists the port"
    for name in reversed(cloud.control + cloud.gateways + cloud.hosts):
        cloud.nodes[name].bin = os.path.abspath(os.environ["MG_LAST"])
        lab.restart(name)
    reply = lab.api.judged("PUT", f"/ports/{port['id']}", {"port": edit})
    said = "" if reply.ok else reply.body["NeutronError"]["message"]
    return not reply.ok, f"check-rollback: {done.said} Then setting {list(edit)} gets {reply.status} {said}"


tools.main(case)
