#!/usr/bin/env python3
"""A listener admits only one of the tenant's own subnets, which is not on its router. The outside sends from an address of that subnet.

six:   by IPv6, and a route leads the VIP to a middlebox. The control has no route.
chain: that middlebox passes everything to a second one. In the control it passes it to the VIP.
"""

import sys
import time

from rig.routed_members import Flow, Lab, need, rig, settle, sh, talk

SIX = sys.argv[1] == "six"
OFFICE, FORGED = ("fd00:20::/64", "fd00:20::5") if SIX else ("172.20.0.0/24", "172.20.0.5")


def case():
    lab = Lab(hosts=2, gateways=1)
    box, second, member = lab.vms("h0", "h0", "h1")
    for it in (box, second):
        lab.open_port(it)
        lab.forward(it)
        sh("sysctl -qw net.ipv6.conf.eth0.accept_ra=2 net.ipv6.conf.all.forwarding=1", it.ns)
    lab.serve(member, 5000)
    network = lab.api.create("red", "network")["id"]
    lab.api.create("red", "subnet", network_id=network, cidr=OFFICE, ip_version=6 if SIX else 4)
    balancer = lab.balancer()
    target, to = (member.ip6, balancer.vip6) if SIX else (member.ip, balancer.public)
    balancer.serve(80, [target], 5000, "UDP", allowed_cidrs=[OFFICE])
    balancer.serve(81, [target], 5000, "UDP")
    if not SIX:
        lab.route((balancer.vip, box.ip))
        if not rig.CONTROL:
            sh(f"ip route add {balancer.vip} via {second.ip}", box.ns)
    elif not rig.CONTROL:
        routes = [{"destination": f"{to}/128", "nexthop": box.ip6}]
        lab.api.must("PUT", f"/routers/{lab.red.router}", {"router": {"routes": routes}}, "red")
    settle()
    plain = Flow(lab, lab.outside, to, 81)
    talk([plain], 2)
    print("plain:", len(plain.arrivals), len(plain.answers), lab.drops())
    need(lambda: plain.arrivals, "no traffic at the start")
    sh(f"ip addr add {FORGED} dev eth0", lab.outside.ns)
    time.sleep(0.3)
    posing = Flow(lab, lab.outside, to, 80)
    posing.sock = lab.open(lab.outside, to)
    posing.sock.bind((FORGED, 0))
    posing.sock.connect((to, 80))
    talk([posing], 2, answer=0)
    time.sleep(1)
    return (
        posing.arrivals,
        f"{len(posing.arrivals)} of {len(posing.sent)} datagrams reach the member; drops: {dict(lab.drops())}",
    )


rig.main(case)
