#!/usr/bin/env python3
"""A client reaches a VIP through two routers. The second gets a route for the VIP to a middlebox, and an open TCP connection must go on.

In the control the client is on that router's own subnet. With `previous`, all run MG_LAST.
"""

import os
import sys
import time

import rig
from rig.nat import ECHO, Talk, need, serve
from rig.plain import Lab, sh


def case():
    lab = Lab(**{"programs": os.environ["MG_LAST"]} if "previous" in sys.argv else {})
    api, groups = lab.api, [lab.group("red")]

    def route(router, *routes):
        api.must("PUT", f"/routers/{router['id']}", {"router": {"routes": [{"destination": to, "nexthop": hop} for to, hop in routes]}}, "red")
        lab.applied()

    main, inner = lab.router("red"), api.create("red", "router")
    servers, transit, boxes = (lab.network("red", f"10.{it}.0.0/24", main) for it in (1, 2, 4))
    far = lab.network("red", "10.3.0.0/24", inner)
    link = api.create("red", "port", network_id=transit.id, fixed_ips=[{"ip_address": "10.2.0.250"}])
    api.must("PUT", f"/routers/{inner['id']}/add_router_interface", {"port_id": link["id"]}, "red")
    back = ("10.3.0.0/24", "10.2.0.250")
    route(inner, ("0.0.0.0/0", "10.2.0.1"))
    route(main, back)
    members = [lab.vm("red", servers, "h0", security_groups=groups) for _ in range(2)]
    client = lab.vm("red", transit if rig.CONTROL else far, "h1", security_groups=groups)
    box = lab.vm("red", boxes, "h1", port_security_enabled=False, security_groups=[])
    sh("sysctl -qw net.ipv4.ip_forward=0", box.ns)
    for member in members:
        serve(member.ns, member.ip)
    vip = lab.balancer("red", servers, members, ECHO, "TCP")["vip_address"]
    lab.applied()
    talks = [Talk(client.ns, "tcp", (vip, ECHO)) for _ in range(4)]
    need(all(it.ask(10) for it in talks), "the balancer does not answer")
    route(main, back, (f"{vip}/32", box.ip))
    time.sleep(0.5)
    ended = sum(not it.ask(3) for it in talks)
    return ended, f"{ended} of 4 open connections hang"


rig.main(case)
