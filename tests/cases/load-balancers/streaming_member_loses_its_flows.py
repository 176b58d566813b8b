#!/usr/bin/env python3
"""Under ovn, a UDP member streams to its clients, which send a keepalive now and then. Its host then lacks its flows.

The streams must go on. In the control the member only answers.

    table     its agent restarts without its flow table
    move      it is migrated off a host that is paused for 3 s
"""

import contextlib
import socket
import sys

from rig.balancers import need, now, rig, settle
from rig.udp_members import Flow, Lab, talk

from linux import sniffer


def sources(wires):
    """Of the member's datagrams that have come there."""
    seen = set()
    for wire in wires:
        with contextlib.suppress(BlockingIOError):
            while frame := wire.recv(2000):
                if frame.endswith(b" -1"):
                    seen.add(
                        socket.inet_ntoa(frame[26:30])
                        if frame[12] == 8
                        else socket.inet_ntop(socket.AF_INET6, frame[22:38])
                    )
    return seen


def case():
    lab = Lab(hosts=3, gateways=2)
    client, member = lab.vms("h0", "h1")
    lab.serve(member, 5000)
    balancer = lab.balancer("ovn")
    balancer.serve(80, [member.ip, member.ip6], 5000, "UDP")
    settle()
    ways = [
        (client, balancer.vip),
        (client, balancer.vip6),
        (lab.outside, balancer.public),
        (lab.outside, balancer.vip6),
    ]
    flows = [Flow(lab, *way, 80) for way in ways]
    talk(flows, 1)
    need(lambda: all(it.answers for it in flows), "no traffic at the start")

    def stream(seconds):
        for _ in range(seconds):
            for _ in range(20):
                for flow in [] if rig.CONTROL else flows:
                    flow.push(member.name)
                talk([], 0.05, 0.05)
            for flow in flows:
                flow.send()

    wires = [sniffer(it.ns, "eth0") for it in (client, lab.outside)]
    stream(2)
    if "table" in sys.argv:
        lab.cloud.lose_state("h1", "empty").end()
    else:
        lab.cloud.pause("h1")
        lab.guests.move(member, "h2", "bound first")
    stream(3)
    lab.cloud.heal()
    stream(40)
    dead = [it for it in flows if it.answers[-1].at < now() - 30]
    strange = sources(wires) - {address for _, address in ways}
    taken = lab.drops(member.host)[member.host, "tuple_taken"]
    return (
        dead or strange,
        f"{len(dead)} of {len(flows)} sockets get nothing 40 s later, with {taken} drops as tuple_taken; the streams also come from {sorted(strange)}",
    )


rig.main(case)
