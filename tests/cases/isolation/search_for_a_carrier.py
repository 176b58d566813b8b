#!/usr/bin/env python3
"""Hosts lose the relays, and a rule is deleted at that moment. Each reaches a current agent, so it must bind within 3 s.

rack: twelve hosts, while two of three gateways are dead. In the control, none is.
lone: four hosts that reach only h0. In the control they reach every agent.
"""

import time

from rig.steady_flows import Lab, Pump, main, metric, now, rig


def rack():
    lab, pump = Lab(hosts=12, gateways=3, stores=1), Pump(tick=0.02)
    cloud, group = lab.cloud, lab.group()
    rule = lab.rule(group, "udp", 5000)
    flows = {host: pump.udp(host, lab.vm(0, 20 + n, host), lab.vm(0, 40 + n, host, group), 5000, one_way=True) for n, host in enumerate(cloud.hosts)}
    pump.require()
    for name in [] if rig.CONTROL else cloud.gateways[:2]:
        cloud.kill(name)
    time.sleep(2)
    lab.rule(group, "udp", 6000)  # so that each host has just heard its relay
    for relay in cloud.relays:
        cloud.cut(relay, cloud.hosts)
    lab.delete("security_group_rule", rule)
    deleted = now()
    time.sleep(12)
    late = {host: round(max(0, flow.last() - deleted), 1) for host, flow in flows.items()}
    return max(late.values()) > 3.3, f"the deleted rule admitted for {late} s; {sum(metric(cloud, it, 'agent_carried ') for it in flows):.0f} are carried"


def lone():
    lab, pump = Lab(hosts=8, stores=1), Pump(tick=0.02)
    cloud, group = lab.cloud, lab.group()
    rule = lab.rule(group, "udp", 5000)
    for n, host in enumerate(cloud.hosts[:4]):
        lab.vm(0, 60 + n, host)
    cut = cloud.hosts[4:]
    flows = {host: pump.udp(host, lab.vm(0, 20 + n, host), lab.vm(0, 40 + n, host, group), 5000, one_way=True) for n, host in enumerate(cut)}
    pump.require()
    for host in cut:
        cloud.cut(host, cloud.relays if rig.CONTROL else [it for it in cloud.nodes if it != "h0"])
    lab.delete("security_group_rule", rule)
    deleted = now()
    time.sleep(25)
    late = {host: round(max(0, flow.last() - deleted), 1) for host, flow in flows.items()}
    return max(late.values()) > 3.3, f"the deleted rule admitted for {late} s; {sum(metric(cloud, it, 'agent_carried ') for it in flows):.0f} are carried"


main(rack=rack, lone=lone)
