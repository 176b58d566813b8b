#!/usr/bin/env python3
"""A drained UDP member's VM is shut off and cold-migrated, and stays off. No host fails or loses a flow. A gateway restarts.

The other member must go on taking new flows. In the control the stopped VM stays on its host.
"""
from rig.balancers import need, rig, settle
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=3, gateways=2)
    serving, stopped = lab.vms("h0", "h1")
    balancer = lab.balancer()
    lab.serve(serving, 5000)
    balancer.serve(80, [serving.ip, stopped.ip], 5000, "UDP").set_member(1, weight=0)
    lab.guests._remove_device(stopped, "h1")
    if not rig.CONTROL:
        lab.guests.bind(stopped, "h2")
    settle()

    def served(seconds):
        flows = [Flow(lab, lab.outside, balancer.public, 80) for _ in range(8)]
        talk(flows, seconds)
        return sum(bool(it.answers) for it in flows)

    need(lambda: served(1) == 8, "no traffic at the start")
    lab.cloud.kill("g0").end()
    settle()
    working = served(30)
    return working < 8, f"{working} of 8 new sockets get an answer in 30 s; the working member's host counts {lab.drops('h0')['h0', 'no_member']} as no_member"


rig.main(case)
