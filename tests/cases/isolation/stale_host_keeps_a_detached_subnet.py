#!/usr/bin/env python3
"""A VM whose host hears no relay still gets the outside's data by source NAT, after its subnet is taken off the router.

The router has a static route for an unrelated prefix, and with `routeless` it has none.
The gateway has the change. In the control the VM's host has it too.
"""

import socket
import sys
import time

from rig.services import OTHER_SERVER, Incomplete, Lab, drain, open_socket, rig


def case():
    lab = Lab()
    router = lab.router("red")
    network = lab.network("red", "10.1.0.0/24", router)
    vm = lab.vm("red", network, "h1")
    lab.network("red", "10.1.1.0/24", router)
    if "routeless" not in sys.argv:
        lab.edit("router", router["id"], routes=[{"destination": "10.50.0.0/24", "nexthop": "10.1.1.2"}])
    lab.applied()

    listener, caller = (open_socket(it, socket.SOCK_STREAM) for it in ("outside", vm.ns))
    listener.bind((OTHER_SERVER, 7000))
    listener.listen()
    caller.connect((OTHER_SERVER, 7000))
    callee = listener.accept()[0]

    if not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    path = f"/routers/{router['id']}/remove_router_interface"
    write = lab.api.insist("PUT", path, {"subnet_id": network.subnet}, "red")
    time.sleep(8)
    if not lab.guests.has_applied("g0", write):
        raise Incomplete("the gateway lacks the change")
    for sock in (callee, caller):
        sock.send(bytes(1000))
    time.sleep(2)
    received, sent = (sum(len(data) for data, _ in drain(it)) for it in (caller, callee))
    return received or sent, (
        f"8 s after its subnet left the router, the VM got {received} of 1000 bytes, and the server {sent} of 1000"
    )


rig.main(case)
