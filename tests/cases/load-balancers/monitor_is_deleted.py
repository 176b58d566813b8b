#!/usr/bin/env python3
"""A monitored UDP member's agent is paused, so its flows change members. It returns, the monitor is deleted, and it and both gateways restart.

The flows must stay with their second member. The control keeps the monitor.
"""

from rig.balancers import need, now, rig, settle
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=2, gateways=2)
    first, second = lab.vms("h0", "h1")
    for guest in (first, second):
        lab.serve(guest, 5000)
    balancer = lab.balancer()
    service = balancer.serve(80, [first.ip], 5000, "UDP")
    monitor = service.monitor("UDP-CONNECT")
    settle()
    flows = [Flow(lab, lab.outside, balancer.public, 80) for _ in range(24)]
    talk(flows, 2)
    service.add(second.ip, 5000)
    lab.cloud.pause("h0")
    talk(flows, 6)
    lab.cloud.heal()
    talk(flows, 3)
    if not rig.CONTROL:
        service.request("DELETE", f"healthmonitors/{monitor}")
    talk(flows, 3)
    need(
        lambda: all(it.members() == [first.name, second.name] for it in flows),
        "the flows are not at the second member",
        0,
    )
    began = now()
    for agent in ("h0", *lab.cloud.gateways):
        lab.cloud.kill(agent).end()
    settle()
    for flow in flows:
        talk([flow], 0.05, 0.05)
    talk(flows, 5)
    back = [it for it in flows if first.name in it.members(began)]
    return (
        back,
        f"{len(back)} of {len(flows)} flows leave their member, which is up and has them, for the one that they had before",
    )


rig.main(case)
