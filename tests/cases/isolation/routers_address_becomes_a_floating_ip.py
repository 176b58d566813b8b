#!/usr/bin/env python3
"""A guest project's VM subscribes to a UDP stream through the owner's router. The router then gives up its address, and the owner
takes that as a floating IP. The stream must not reach the owner's VM.

cleared: the gateway is cleared and set again. changed: it gets another address. In the control the owner takes another address.
by_a_member: the guest's VM is deleted, a member clears the gateway, and the floating IP leads through another router.
With `previous`, all run MG_LAST.
"""

import os
import sys
import time

import rig
from rig.nat import SERVER
from rig.plain import Lab, drain, udp


def play(*gateways):
    lab = Lab(hold_down=1200, **{"programs": os.environ["MG_LAST"]} if "previous" in sys.argv else {})
    api, router = lab.api, lab.router("red")
    network = lab.network("red", "10.1.0.0/24", router)
    api.must("PUT", f"/networks/{network.id}", {"network": {"shared": True}})
    guest, owners = lab.vm("green", network, "h0"), lab.vm("red", network, "h1", security_groups=[lab.group("red")])
    server, subscriber = udp("outside", SERVER, 9000), udp(guest.ns)
    time.sleep(1)
    subscriber.sendto(b"subscribe", (SERVER, 9000))
    public = server.recvfrom(99)[1]
    for gateway in gateways:
        api.must("PUT", f"/routers/{router['id']}", {"router": {"external_gateway_info": None if gateway is None else {"network_id": lab.public} | gateway}})
    if not gateways:
        owners = lab.vm("red", lab.network("red", "10.2.0.0/24", lab.router("red")), "h1", security_groups=[lab.group("red")])
        lab.delete(guest)
        api.must("PUT", f"/routers/{router['id']}", {"router": {"external_gateway_info": None}}, "red")
    wanted = {"floating_network_id": lab.public, "port_id": owners.port} | ({} if rig.CONTROL else {"floating_ip_address": public[0]})
    reply = api.judged("POST", "/floatingips", {"floatingip": wanted}, "red")
    if not reply.ok:
        return False, f"the floating IP gets {reply.status}: {reply.body}"
    inbox = udp(owners.ns, port=public[1])
    lab.applied()
    time.sleep(1)
    for _ in range(20):
        server.sendto(b"for green", public)
        time.sleep(0.05)
    got = len(drain(inbox))
    udp("outside", SERVER, 9001).sendto(b"new", (reply.body["floatingip"]["floating_ip_address"], public[1]))
    time.sleep(0.5)
    return got, f"red's VM got {got} of 20 datagrams of green's stream to {public}, and {len(drain(inbox))} of 1 new call"


OTHER = {"external_fixed_ips": [{"ip_address": "198.18.3.77"}]}


def cleared():
    return play(None, OTHER)


def changed():
    return play(OTHER)


def by_a_member():
    return play()


rig.play(cleared, changed, by_a_member)
