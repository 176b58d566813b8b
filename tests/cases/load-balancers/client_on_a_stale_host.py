#!/usr/bin/env python3
"""A load balancer's client is on a host that hears no relay. Its member's host has every change.

`interface`, `router`: the client's subnet is taken off the router, or that is set down. The member still streams to the client.
`address`: the address that the client has called from is taken from its port, with the same result.
`weight`: the only member is drained, and still gets new connections.
In the control the client's host hears its relays.
"""

import socket
import sys
import time

from rig.balancers import Balancer, dial
from rig.services import Incomplete, Lab, drain, open_socket, rig, sh, udp

SECOND = "10.1.0.51"


def case():
    lab, how = Lab(), sys.argv[1]
    router, groups = lab.router("red"), [lab.group("red")]
    near, far = (lab.network("red", f"10.1.{it}.0/24", router) for it in range(2))
    addresses = [{"ip_address": it} for it in ("10.1.0.50", SECOND)]
    client = lab.vm("red", near, "h0", fixed_ips=addresses)  # The default group admits nothing of the member's.
    member = lab.vm("red", far, "h1", security_groups=groups)
    sh(f"ip addr add {SECOND}/24 dev eth0", client.ns)
    balancer = Balancer(lab, "red", far.id, floating=False)
    services = [balancer.serve(7000, [member.ip], 7000, it) for it in ("TCP", "UDP")]
    lab.applied()

    sink, listener = udp(member.ns, port=7000), open_socket(member.ns, socket.SOCK_STREAM)
    listener.bind((member.ip, 7000))
    listener.listen(99)
    flows = []
    for address in (balancer.vip, member.ip):
        source = udp(client.ns, SECOND)
        source.sendto(b"x", (address, 7000))
        peer = sink.recvfrom(9)[1]
        sink.sendto(b"x", peer)
        source.recv(9)
        flows.append((source, peer))
    caller = dial(client, balancer.vip, 7000, source=(SECOND, 0))
    callee = listener.accept()[0]

    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    members = f"/load-balancer/v2/lbaas/pools/{services[0].pool}/members/{services[0].members[0]}"
    path, body = {
        "interface": (f"/routers/{router['id']}/remove_router_interface", {"subnet_id": near.subnet}),
        "router": (f"/routers/{router['id']}", {"router": {"admin_state_up": False}}),
        "address": (f"/ports/{client.port}", {"port": {"fixed_ips": addresses[:1]}}),
        "weight": (members, {"member": {"weight": 0}}),
    }[how]
    write = lab.api.insist("PUT", path, body, "red")
    time.sleep(5)
    if not write.ok or not lab.guests.has_applied("h1", write):
        raise Incomplete(f"the member's host lacks the change: {write.body}")
    if how == "weight":
        opened = sum(bool(dial(client, balancer.vip, 7000, timeout=0.3)) for _ in range(20))
        return opened, f"5 s after its weight became 0, the member got {opened} of 20 new connections"
    callee.send(bytes(100))
    for _ in range(20):
        for _, peer in flows:
            sink.sendto(b"x", peer)
        time.sleep(0.25)
    balanced, direct = (len(drain(source)) for source, _ in flows)
    stream = sum(len(data) for data, _ in drain(caller))
    return balanced or stream or direct, (
        f"5 to 10 s after the change, the client got {balanced} of 20 balanced datagrams, "
        f"{stream} of 100 bytes of balanced TCP, and {direct} of 20 datagrams of a direct flow"
    )


rig.main(case)
