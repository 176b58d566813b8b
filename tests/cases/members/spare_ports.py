#!/usr/bin/env python3
"""Under amphora, a monitored UDP member's host has lost its table, and new flows have opened. The member then comes under release 0.3.0.

Those flows must go on. In the control that host runs the present release.

    spare_ports.py move        it is migrated to a host that has yet to be upgraded
    spare_ports.py rollback    its host is rolled back
"""

import os
import sys

from kit import Flow, Lab, need, now, rig, settle, talk


def case():
    lab = Lab(hosts=3, gateways=1)
    cloud = lab.cloud

    def roll_back(host):
        if not rig.CONTROL:
            cloud.nodes[host].bin = os.environ["MG_LAST"]
        cloud.kill(host).end()
        need(lambda: cloud.healthy(host), f"{host} did not start")

    roll_back("h2")
    client, member = lab.vms("h0", "h1")
    lab.serve(member, 5000)
    balancer = lab.balancer()
    balancer.serve(80, [member.ip, member.ip6], 5000, "UDP").monitor("UDP-CONNECT")
    settle()
    ways = [
        (client, balancer.vip),
        (client, balancer.vip6),
        (lab.outside, balancer.public),
        (lab.outside, balancer.vip6),
    ]
    talk([Flow(lab, *way, 80) for way in ways], 1)
    cloud.lose_state("h1", "empty").end()
    settle()
    flows = [Flow(lab, *way, 80) for way in ways]
    talk(flows, 2)
    need(lambda: all(it.answers for it in flows), "no flow opened after the loss", 1)
    print("the member sees the ports", [it.arrivals[0].source[1] for it in flows])
    if "move" in sys.argv:
        lab.guests.move(member, "h2", "prepared")
    else:
        roll_back("h1")
    settle()
    began = now()
    talk(flows, 5)
    arrive, mute = sum(it.arrivals[-1].at > began for it in flows), sum(it.answers[-1].at < began for it in flows)
    lost = lab.drops(member.host)[member.host, "no_proxy"]
    return (
        mute,
        f"{arrive} of {len(flows)} flows reach the member, and {mute} get no answer, with {lost} drops as no_proxy",
    )


rig.main(case)
