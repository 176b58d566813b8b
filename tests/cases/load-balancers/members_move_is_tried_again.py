#!/usr/bin/env python3
"""A UDP member's live migration is called off. Its port is later bound to that same host, where the guest then resumes. Nothing fails.

The member must go on taking new flows. In the control, the abandoned process ends before its binding is deleted, and not after.
"""
import time

from rig.balancers import need, rig, settle
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=3, gateways=1)
    guests, balancer = lab.guests, lab.balancer()
    client, *members = lab.vms("h0", "h1", "h1", "h1", "h1")
    for number, member in enumerate(members):
        lab.serve(member, 5000)
        balancer.serve(80 + number, [member.ip], 5000, "UDP")
    settle()

    def served(seconds):
        flows = [Flow(lab, client, balancer.vip, 80 + number) for number in range(len(members))]
        talk(flows, seconds)
        return sum(bool(it.answers) for it in flows)

    need(lambda: served(1) == len(members), "no traffic at the start")
    for member in members:
        guests.prepare(member, "h2")
        time.sleep(1)
        if rig.CONTROL:
            guests._remove_device(member, "h2")
            time.sleep(0.5)
        lab.api.must("DELETE", f"/ports/{member.port}/bindings/h2")
        time.sleep(1)
        guests._remove_device(member, "h2")
    settle()
    for member in members:
        guests.bind(member, "h2")
        time.sleep(0.3)
        guests.resume_on(member, "h2")
    settle()
    working = served(15)
    return working < len(members), f"{working} of {len(members)} members take a new flow in 15 s, and their host counts {lab.drops('h2')['h2', 'unconfirmed']} as unconfirmed"


rig.main(case)
