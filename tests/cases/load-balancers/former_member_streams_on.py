#!/usr/bin/env python3
"""Under ovn, a UDP member streams to its clients. It is set down, so they change members, but it goes on streaming. Later it takes over again.

Its stream must not leave by another address, and its clients must be served. In the control it stops streaming while it is down.
"""

import contextlib
import socket
import time

from rig.routed_members import Flow, Lab, need, now, rig, settle, talk

from linux import sniffer


def sources(wires):
    seen = set()
    for wire in wires:
        with contextlib.suppress(BlockingIOError):
            while frame := wire.recv(2000):
                if frame.endswith(b" -1") and frame[12] == 8:
                    seen.add(socket.inet_ntoa(frame[26:30]))
    return seen


def case():
    lab = Lab(hosts=3, gateways=1)
    client, first, second = lab.vms("h0", "h1", "h2")
    for guest in (first, second):
        lab.serve(guest, 5000)
    balancer = lab.balancer("ovn")
    service = balancer.serve(80, [first.ip], 5000, "UDP")
    settle()
    ways = [(client, balancer.vip), (lab.outside, balancer.public)]
    flows = [Flow(lab, *way, 80) for way in ways]
    talk(flows, 1)
    need(lambda: all(it.answers for it in flows), "no traffic at the start")
    wires, called, strange = [sniffer(it.ns, "eth0") for it, _ in ways], {it for _, it in ways}, set()

    def stream():
        for flow in flows:
            flow.send()
            if not rig.CONTROL:
                flow.push(first.name)
        time.sleep(0.5)
        strange.update(sources(wires) - called)

    service.members.append(service.add(second.ip, 5000))
    service.set_member(0, admin_state_up=False)
    began = now()
    while now() < began + 200 and len(strange) < len(flows):
        stream()
    waited = now() - began
    service.set_member(0, admin_state_up=True)
    service.set_member(1, admin_state_up=False)
    for _ in range(20):
        stream()
    dead = sum(it.answers[-1].at < now() - 4 for it in flows)
    taken = lab.drops("h1")["h1", "tuple_taken"]
    return strange or dead, (
        f"within {waited:.0f} s the stream comes from {sorted(strange)}; "
        f"{dead} of {len(flows)} sockets are then shut out, with {taken} drops as tuple_taken"
    )


rig.main(case)
