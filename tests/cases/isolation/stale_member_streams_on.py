#!/usr/bin/env python3
"""A member whose host hears no relay still streams to the outside after its load balancer's network is set down.

The gateway has the change. In the control the member's host has it too.
"""

import time

from rig.balancers import Balancer
from rig.services import OTHER_SERVER, Incomplete, Lab, drain, rig, udp


def case():
    lab = Lab()
    router = lab.router("red")
    front, back = (lab.network("red", f"10.1.{it}.0/24", router) for it in range(2))
    member = lab.vm("red", back, "h1", security_groups=[lab.group("red")])
    balancer = Balancer(lab, "red", front.id)
    balancer.serve(7000, [member.ip], 7000, "UDP")
    lab.applied()

    sink, source = udp(member.ns, port=7000), udp("outside", OTHER_SERVER)
    source.sendto(b"x", (balancer.public, 7000))
    peer = sink.recvfrom(9)[1]
    sink.sendto(b"x", peer)
    source.recv(9)

    if not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    write = lab.api.insist("PUT", f"/networks/{front.id}", {"network": {"admin_state_up": False}}, "red")
    time.sleep(5)
    if not lab.guests.has_applied("g0", write):
        raise Incomplete("the gateway lacks the change")
    for _ in range(20):
        sink.sendto(b"x", peer)
        source.sendto(b"x", (balancer.public, 7000))
        time.sleep(0.25)
    sent, received = len(drain(source)), len(drain(sink))
    return sent or received, (
        f"5 to 10 s after the VIP's network went down, {sent} of 20 datagrams reached the outside, "
        f"and {received} of 20 the member"
    )


rig.main(case)
