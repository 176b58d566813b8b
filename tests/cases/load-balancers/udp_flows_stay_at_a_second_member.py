#!/usr/bin/env python3
"""Under ovn, a UDP member is set down for a moment, so its flows go to a second member. That one's host then lacks its flows.

They must stay with the second member. In the control they were there from the start.

    table     its agent restarts without its flow table
    move      it is migrated off a paused host
"""

import sys

from rig.balancers import need, now, rig, settle
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=4, gateways=2)
    client, first, second = lab.vms("h0", "h1", "h2")
    for guest in (first, second):
        lab.serve(guest, 5000)
    balancer = lab.balancer("ovn")
    service = balancer.serve(80, [first.ip, first.ip6], 5000, "UDP")
    settle()
    ways = [
        (client, balancer.vip),
        (client, balancer.vip6),
        (lab.outside, balancer.public),
        (lab.outside, balancer.vip6),
    ]
    flows = [Flow(lab, *way, 80) for way in ways * 2]
    talk([] if rig.CONTROL else flows, 2)
    for address in (second.ip, second.ip6):
        service.add(address, 5000)
    for up in (False, True):
        for number in (0, 1):
            service.set_member(number, admin_state_up=up)
        settle()
        talk(flows, 3)
    need(lambda: all(it.members()[-1:] == [second.name] for it in flows), "the flows are not at the second member", 0)
    began = now()
    if "table" in sys.argv:
        lab.cloud.lose_state("h2", "empty").end()
    else:
        lab.cloud.pause("h2")
        lab.guests.move(second, "h3", "bound first")
    talk(flows, 3)
    lab.cloud.heal()
    talk(flows, 5)
    back = [it for it in flows if first.name in it.members(began)]
    working = sum(it.answers[-1].at > now() - 1 for it in flows)
    return (
        back,
        f"{len(back)} of {len(flows)} flows leave their member, which is up, for the one that they had before; {working} work",
    )


rig.main(case)
