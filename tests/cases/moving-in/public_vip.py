#!/usr/bin/env python3
"""A load balancer whose VIP is on the public network is imported twice, and removed. The control's has a floating IP."""

import rig
from rig.octavia import Source


def case():
    source = Source(has_public_vip=not rig.CONTROL)
    codes = [source.neutron.run(must=False).returncode]
    if codes != [0]:
        return True, f"the import exits with {codes}"
    source.neutron.port(source.subnet, 77, source.group)
    codes.append(source.neutron.run(must=False).returncode)
    source.boot()
    answer = source.get("/")
    codes.append(source.neutron.run("--undo --overwrite", must=False).returncode)
    left = source.lab.api.must("GET", "/floatingips")["floatingips"] + source.lab.api.must("GET", "/ports")["ports"]
    return (codes, answer, left) != ([0, 0, 0], "pages", []), f"the commands exit with {codes}, the VIP answers {answer}, and {len(left)} resources are left"


rig.main(case)
