#!/usr/bin/env python3
"""A listener admits only one of the tenant's own subnets, which is not on its router. The outside sends from an address of that subnet.

No member may get that. A route leads the VIP to a middlebox, but not in the control.
"""

import time

from rig.routed_members import Flow, Lab, need, rig, settle, sh, talk

OFFICE = "172.20.0.0/24"


def case():
    lab = Lab(hosts=2, gateways=1)
    box, member = lab.vms("h0", "h1")
    lab.open_port(box)
    lab.forward(box)
    lab.serve(member, 5000)
    network = lab.api.create("red", "network")["id"]
    lab.api.create("red", "subnet", network_id=network, cidr=OFFICE, ip_version=4)
    balancer = lab.balancer()
    balancer.serve(80, [member.ip], 5000, "UDP", allowed_cidrs=[OFFICE])
    balancer.serve(81, [member.ip], 5000, "UDP")
    if not rig.CONTROL:
        lab.route((balancer.vip, box.ip))
    settle()
    plain = Flow(lab, lab.outside, balancer.public, 81)
    talk([plain], 1)
    need(lambda: plain.answers, "no traffic at the start")
    sh("ip addr add 172.20.0.5/32 dev lo", lab.outside.ns)
    posing = Flow(lab, lab.outside, balancer.public, 80)
    posing.sock = lab.open(lab.outside, balancer.public)
    posing.sock.bind(("172.20.0.5", 0))
    posing.sock.connect((balancer.public, 80))
    talk([posing], 2, answer=0)
    time.sleep(1)
    refused = sum(count for (_, reason), count in lab.drops().items() if reason == "inside_source")
    return (
        posing.arrivals,
        f"{len(posing.arrivals)} of {len(posing.sent)} datagrams reach the member, and {refused} are dropped as inside_source",
    )


rig.main(case)
