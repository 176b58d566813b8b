#!/usr/bin/env python3
"""Under ovn, a member streams to a VM without port security, which has called the VIP by way of a middlebox. Its host loses its table.

The stream must come from the VIP or not at all, and the client's next datagram must mend it. In the control no route leads to the middlebox.

With `dnat` the client has port security, and calls the middlebox's own address, which that turns into the VIP. In that control it calls the VIP.
"""

import sys
import time

from rig.routed_members import Flow, Lab, need, rig, settle, sh, talk

DNAT = "dnat" in sys.argv


def case():
    lab = Lab(hosts=3, gateways=1)
    box, member = lab.vms("h0", "h1")
    client = lab.guests.create(lab.red, 50, "h2", subnet=1)
    lab.guests.wait_until_active(client)
    lab.open_port(box)
    lab.forward(box)
    if not DNAT:
        lab.open_port(client)
    lab.serve(member, 5000)
    balancer = lab.balancer("ovn")
    balancer.serve(80, [member.ip], 5000, "UDP")
    if DNAT:
        chain = f"type nat hook prerouting priority -100; udp dport 80 dnat to {balancer.vip};"
        sh("nft -f -", box.ns, stdin=f"table ip nat {{\n chain calls {{ {chain} }}\n}}\n")
    elif not rig.CONTROL:
        lab.route((balancer.vip, box.ip))
    settle()
    flow = Flow(lab, client, box.ip if DNAT and not rig.CONTROL else balancer.vip, 80)
    talk([flow], 1)
    need(lambda: flow.answers, "no traffic at the start")
    lab.cloud.lose_state("h1", "empty").end()
    for _ in range(40):
        flow.push(member.name)
        time.sleep(0.1)
    before = len(flow.answers)
    for _ in range(50):
        flow.send()
        flow.push(member.name)
        time.sleep(0.1)
    got = len(flow.answers) - before
    return not got, f"the client sends 50 more datagrams, and gets {got} from the VIP; {dict(lab.drops())}"


rig.main(case)
