#!/usr/bin/env python3
"""A floating IP moves to a second balancer with the same member. The first is deleted, with the member's rule for its VIP, and a VM gets that address.

Nothing from the outside may reach the member from that address then. In the control, the client opens a new socket.
"""
from rig.balancers import LBAAS, need, now, rig, settle
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=2, gateways=1)
    api, (member,) = lab.api, lab.vms("h0")
    old, new = lab.balancer(), lab.balancer()
    api.must("DELETE", f"/floatingips/{new.floating}", who="red")
    group = api.create("red", "security_group", name="members")["id"]
    rules = [api.create("red", "security_group_rule", security_group_id=group, direction="ingress", remote_ip_prefix=f"{it.vip}/32") for it in (old, new)]
    api.must("PUT", f"/ports/{member.port}", {"port": {"security_groups": [group]}}, "red")
    lab.serve(member, 5000)
    for balancer in (old, new):
        balancer.serve(80, [member.ip], 5000, "UDP")
    settle()
    flow = Flow(lab, lab.outside, old.public, 80)
    talk([flow], 1)
    need(lambda: flow.answers, "no traffic at the start")
    api.must("PUT", f"/floatingips/{old.floating}", {"floatingip": {"port_id": new.made["vip_port_id"]}}, "red")
    api.must("DELETE", f"{LBAAS}/loadbalancers/{old.id}?cascade=true", who="red")
    api.must("DELETE", f"/security-group-rules/{rules[0]['id']}", who="red")
    lab.guests.wait_until_active(lab.guests.create(lab.red, int(old.vip.split(".")[-1]), "h1"))
    settle()
    flow, began = Flow(lab, lab.outside, old.public, 80) if rig.CONTROL else flow, now()
    talk([flow], 10)
    seen = [it.source[0] for it in flow.arrivals if it.at > began]
    return old.vip in seen, f"the member admits only {new.vip}, and {old.vip} is a VM's; it gets {len(seen)} datagrams of the outside from {set(seen)}"


rig.main(case)
