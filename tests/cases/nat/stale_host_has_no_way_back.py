#!/usr/bin/env python3
"""A VM behind a second router opens new TCP connections by source NAT, after the first has lost its route to that VM.

Its host hears no relay, and the gateway has the change. In the control the VM's host has it too.
"""

import time

from rig.balancers import Server, call
from rig.services import Incomplete, Lab, rig, wait_for


def case():
    lab = Lab()
    outer, inner, outside = lab.router("red"), lab.api.create("red", "router"), lab.guests.outside
    transit, network = lab.network("red", "10.1.9.0/24", outer), lab.network("red", "10.1.2.0/24", inner)
    port = lab.api.create("red", "port", network_id=transit.id, fixed_ips=[{"ip_address": "10.1.9.2"}])
    lab.api.must("PUT", f"/routers/{inner['id']}/add_router_interface", {"port_id": port["id"]})
    routes = [{"destination": it, "nexthop": "10.1.9.2"} for it in ("10.50.0.0/24", "10.1.2.0/24")]
    lab.edit("router", outer["id"], routes=routes)
    lab.edit("router", inner["id"], routes=[{"destination": "0.0.0.0/0", "nexthop": "10.1.9.1"}])
    vm = lab.vm("red", network, "h1")
    Server(outside, 7100, outside.ip)
    if not wait_for(lambda: call(vm, outside.ip, 7100), 10):
        raise Incomplete("no NAT")

    if not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    write = lab.api.insist("PUT", f"/routers/{outer['id']}", {"router": {"routes": routes[:1]}}, "red")
    time.sleep(5)
    if not lab.guests.has_applied("g0", write):
        raise Incomplete("the gateway lacks the change")
    answered = sum(bool(call(vm, outside.ip, 7100, timeout=0.4)) for _ in range(10))
    return answered, f"5 s after the route's deletion, {answered} of 10 new connections were answered"


rig.main(case)
