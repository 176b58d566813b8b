#!/usr/bin/env python3
"""UDP flows to a drained member keep it, and new ones open, while each agent in turn is upgraded from MG_LAST.

The control restarts them on MG_LAST.
"""

import os
import socket
import time

from rig.balancers import Balancer, allow_all, dial, need, open_socket, rig, settle, spawn, wait_for


def serve(guest):
    sock = open_socket(guest.ns)
    sock.bind(("", 8080))
    while True:
        sock.sendto(guest.name.encode(), sock.recvfrom(9)[1])


def member_of(sock):
    for _ in range(3):
        sock.send(b"?")
        try:
            return sock.recv(99).decode()
        except TimeoutError:
            pass
    return None


def case():
    world = rig.World(hosts=4, gateways=2, programs=os.environ["MG_LAST"])
    cloud = world.cloud
    allow_all(world, world.red)
    early, taker, drained, late = guests = [world.guests.create(world.red, 20 + n, f"h{n}") for n in range(4)]
    world.guests.wait_until_active(*guests)
    balancer = Balancer(world, "red", world.red.networks[0])
    service = balancer.serve(80, [taker.ip, drained.ip], 8080, "UDP")
    for guest in (taker, drained):
        spawn(serve, guest)
    settle()

    def flows():
        ways = [(early, balancer.vip), (late, balancer.vip), (world.guests.outside, balancer.public)] * 6
        return {sock: member_of(sock) for sock in [dial(*it, 80, socket.SOCK_DGRAM, timeout=1) for it in ways]}

    known, wrong = flows(), []
    need(lambda: set(known.values()) == {taker.name, drained.name}, "not both members answered", 0)
    service.set_member(1, weight=0)
    for name in cloud.control + cloud.gateways + cloud.hosts:
        fault = cloud.kill(name)
        if not rig.CONTROL:
            cloud.nodes[name].bin = f"{cloud.project}/bin"
        fault.end()
        wait_for(lambda: cloud.healthy(name), 60)
        if name not in cloud.control:
            time.sleep(2)
            wrong += [(name, first, got) for sock, first in known.items() if (got := member_of(sock)) != first]
            new = flows()
            wrong += [(name, "new", got) for got in new.values() if got != taker.name]
            known |= new
    return wrong, f"{len(wrong)} wrong answers in {len(known)} flows: {set(wrong)}"


rig.main(case)
