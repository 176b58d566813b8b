#!/usr/bin/env python3
"""During an upgrade, the API takes an IPv6 address pair and a DHCPv6 option, although it is to refuse IPv6. It needs MG_PREVIOUS."""
import os
import time

from lab import Lab, rig


def case():
    lab = Lab(hosts=1, programs=os.environ["MG_PREVIOUS"])
    network = lab.network("red", "172.20.1.0/24")
    for name in lab.cloud.control:
        lab.cloud.nodes[name].bin = f"{rig.PROJECT}/bin"
        lab.restart(name)
    time.sleep(2)
    wishes = [("port", {"allowed_address_pairs": [{"ip_address": "fd00::1"}]}), ("port", {"extra_dhcp_opts": [{"opt_name": "dns-server", "opt_value": "fd00::1", "ip_version": 6}]})]
    wishes = [("subnet", {"ip_version": 6, "cidr": "fd00::/64"})] if rig.CONTROL else wishes
    statuses = [lab.api.insist("POST", f"/{kind}s", {kind: {"network_id": network.id} | wish}, "red").status for kind, wish in wishes]
    return set(statuses) != {409}, f"beside a host and a gateway of 0.2.0, they get {statuses}"


rig.main(case)
