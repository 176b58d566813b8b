#!/usr/bin/env python3
"""A UDP pool has 1,000 members on one host: ten VMs with a hundred ports each. A gateway restarts, and a client sends datagrams.

That host's agent must not crash. In the control no gateway restarts.
"""
import time

from rig.balancers import need, rig, settle, sh
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=2, gateways=2)
    members, ports = lab.vms(*["h0"] * 10), range(5000, 5100)
    balancer = lab.balancer()
    service = balancer.serve(80, [], 0, "UDP")
    for guest in members:
        for port in ports:
            lab.serve(guest, port)
    wanted = [{"address": it.ip, "protocol_port": port} for it in members for port in ports]
    service.request("PUT", f"pools/{service.pool}/members", {"members": wanted})
    settle()
    first = Flow(lab, lab.outside, balancer.public, 80)
    talk([first], 1)
    need(lambda: first.answers, "no traffic at the start")
    if not rig.CONTROL:
        lab.cloud.kill("g0").end()
        need(lambda: lab.cloud.healthy("g0"), "the gateway did not restart")
    time.sleep(2)
    flow = Flow(lab, lab.outside, balancer.public, 80)
    talk([flow], 10)
    exits = [it["node"] for it in lab.world.record.events if it["e"] == "exit"]
    why = sh(f"grep -h -m1 'fatal' {rig.LOGS}/h0.log", check=False).strip()
    return exits, f"a new socket gets {len(flow.answers)} answers to {len(flow.sent)} datagrams, and h0's agent exits {exits.count('h0')} times in 10 s. {why}"


rig.main(case)
