#!/usr/bin/env python3
"""A host hears no relay, and misses only the deletion of a rule that no flow relies on. Its VM must still be reached.

    box      that VM is a middlebox, to which a static route leads a VIP; in the control its host hears its relays
    brief    it is the member, and the rule is deleted as soon as it is made; in the control it lives for 2 s

MG_PROGRAMS names a folder that stands in for bin/.
"""

import os
import socket
import sys
import time

from rig.balancers import Balancer, Server, ask, dial, need
from rig.services import Lab, rig, sh

IS_BOX = "box" in sys.argv
KINDS = {"TCP": socket.SOCK_STREAM, "UDP": socket.SOCK_DGRAM}


def case():
    lab = Lab(programs=os.environ.get("MG_PROGRAMS"))
    router, groups = lab.router("red"), [lab.group("red")]
    network = lab.network("red", "10.1.0.0/24", router)
    member = lab.vm("red", network, "h1", security_groups=groups)
    box = lab.vm("red", network, "h0", security_groups=groups, allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
    off = " ".join(f"net.ipv4.conf.{it}.{key}=0" for it in ("all", "eth0") for key in ("send_redirects", "rp_filter"))
    sh(f"sysctl -qw net.ipv4.ip_forward=1 {off}", box.ns)
    Server(member, 80)
    balancer = Balancer(lab, "red", network.id)
    for protocol in KINDS:
        balancer.serve(80, [member.ip], 80, protocol)
    if IS_BOX:
        lab.edit("router", router["id"], "red", routes=[{"destination": f"{balancer.vip}/32", "nexthop": box.ip}])

    def add_rule():
        rule = {"security_group_id": groups[0], "direction": "ingress", "protocol": 47}
        return lab.api.create("red", "security_group_rule", **rule)["id"]

    rule = add_rule() if IS_BOX else None
    lab.applied()

    def flows(age):
        ways = {"outside": (lab.guests.outside, balancer.public)}
        if not IS_BOX:
            ways |= {"inside": (box, balancer.vip), "direct": (box, member.ip)}
        return {
            f"{age} {way} {name}": dial(*ends, 80, kind, timeout=1)
            for way, ends in ways.items()
            for name, kind in KINDS.items()
        }

    old = flows("open")
    need(lambda: all(map(ask, old.values())), "no traffic to begin with")
    if not (IS_BOX and rig.CONTROL):
        lab.cloud.cut("h0" if IS_BOX else "h1", lab.cloud.relays)
    rule = rule or add_rule()
    time.sleep(2 * rig.CONTROL)
    lab.api.must("DELETE", f"/security-group-rules/{rule}")
    time.sleep(4)
    mute = [name for name, sock in (old | flows("new")).items() if not any(ask(sock) for _ in range(4))]
    return mute, f"flows without an answer: {mute}"


rig.main(case)
