#!/usr/bin/env python3
"""Under ovn, a client on the outside and a UDP member each send a keepalive a second. A route leads the VIP to a middlebox.

The route is then removed. The old connection may end, but the client's socket must get a new one.
In the control the provider is amphora.
"""

import time

from rig.routed_members import Flow, Lab, need, now, rig, settle, talk


def case():
    lab = Lab(hosts=2, gateways=1)
    box, member = lab.vms("h0", "h1")
    lab.open_port(box)
    lab.forward(box)
    lab.serve(member, 5000)
    balancer = lab.balancer("amphora" if rig.CONTROL else "ovn")
    balancer.serve(80, [member.ip], 5000, "UDP")
    lab.route((balancer.vip, box.ip))
    settle()
    flow = Flow(lab, lab.outside, balancer.public, 80)
    talk([flow], 1)
    need(lambda: flow.answers, "no traffic at the start")
    lab.route()
    settle()
    began = now()
    while now() < began + 215 and flow.answers[-1].at < began:
        flow.send()
        flow.push(member.name)
        time.sleep(1)
    taken = lab.drops("h1")["h1", "tuple_taken"]
    is_shut = flow.answers[-1].at < began
    return (
        is_shut,
        f"the socket is {'shut out' if is_shut else 'served'} after {now() - began:.0f} s, with {taken} drops as tuple_taken",
    )


rig.main(case)
