#!/usr/bin/env python3
"""A VM whose host hears no relay still gets open flows for a prefix whose address pair has been removed.

A route leads 10.50.0.0/24 to a VM with a pair for that. A client on another host, which has every change, talks to 10.50.0.1.
In the control the VM's host hears its relays.
"""

import socket
import time

from rig.services import Incomplete, Lab, drain, open_socket, rig, sh, udp

BEHIND = "10.50.0.1"


def case():
    lab = Lab()
    router, groups = lab.router("red"), [lab.group("red")]
    near, far = (lab.network("red", f"10.1.{it}.0/24", router) for it in range(2))
    client = lab.vm("red", near, "h0", security_groups=groups)
    hop = lab.vm("red", far, "h1", security_groups=groups, allowed_address_pairs=[{"ip_address": "10.50.0.0/24"}])
    sh(f"ip addr add {BEHIND}/32 dev lo", hop.ns)
    lab.edit("router", router["id"], routes=[{"destination": "10.50.0.0/24", "nexthop": hop.ip}])
    lab.applied()

    sink, source = udp(hop.ns, BEHIND, 7000), udp(client.ns)
    source.sendto(b"x", (BEHIND, 7000))
    sink.sendto(*sink.recvfrom(9))
    source.recv(9)
    listener, caller = (open_socket(it.ns, socket.SOCK_STREAM) for it in (hop, client))
    listener.bind((BEHIND, 7000))
    listener.listen()
    caller.connect((BEHIND, 7000))
    callee = listener.accept()[0]

    if not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    write = lab.api.insist("PUT", f"/ports/{hop.port}", {"port": {"allowed_address_pairs": []}}, "red")
    time.sleep(5)
    if not lab.guests.has_applied("h0", write):
        raise Incomplete("the sender's host lacks the removal")
    caller.send(bytes(100))
    for _ in range(20):
        source.sendto(b"open", (BEHIND, 7000))
        with udp(client.ns) as other:
            other.sendto(b"new", (BEHIND, 7000))
        time.sleep(0.25)
    got, stream = [data for data, _ in drain(sink)], sum(len(data) for data, _ in drain(callee))
    return got or stream, (
        f"5 to 10 s after the pair's removal, {got.count(b'open')} of 20 datagrams of an open flow, "
        f"{got.count(b'new')} of 20 new flows and {stream} of 100 bytes of TCP arrived"
    )


rig.main(case)
