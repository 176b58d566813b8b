#!/usr/bin/env python3
"""Under ovn, a member streams to a client that has a fixed source port, as in SIP. Their host loses its table.

The client is then rebooted, and calls the VIP again. That must open a flow. In the control no table is lost.
"""

import selectors
import time

from rig.routed_members import Flow, Lab, need, rig, settle, talk


def case():
    lab = Lab(hosts=2, gateways=1)
    client, member = lab.vms("h1", "h1")
    time.sleep(1.5)
    lab.serve(member, 5000)
    balancer = lab.balancer("ovn")
    balancer.serve(80, [member.ip], 5000, "UDP")
    settle()

    def dial():
        flow = Flow(lab, client, balancer.vip, 80)
        lab.selector.unregister(flow.sock)
        flow.sock = lab.open(client, balancer.vip)
        flow.sock.bind((client.ip, 5060))
        flow.sock.connect((balancer.vip, 80))
        lab.selector.register(flow.sock, selectors.EVENT_READ, flow._hear)
        return flow

    old = dial()
    talk([old], 1)
    need(lambda: old.answers, "no traffic at the start")
    if not rig.CONTROL:
        lab.cloud.lose_state("h1", "empty").end()
    time.sleep(2)
    lab.guests.boot(client, "h1")
    lab.guests.wait_until_active(client)
    for _ in range(40):
        old.push(member.name)
        time.sleep(0.1)
    new = dial()
    for _ in range(50):
        new.send()
        old.push(member.name)
        time.sleep(0.1)
    return (
        not new.arrivals,
        f"{len(new.arrivals)} of the client's 50 datagrams reach the member; {dict(lab.drops('h1'))}",
    )


rig.main(case)
