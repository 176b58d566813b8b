#!/usr/bin/env python3
"""Under ovn, a UDP member whose port keeps no firewall flows streams to its clients. Its host then loses its table.

The stream must come from the balancer's address or not at all. In the control the member's group is stateful.

    open         the member has no port security
    stateless    its group is stateless
"""

import contextlib
import socket
import sys

from rig.routed_members import Flow, Lab, need, rig, settle, talk

from linux import sniffer


def sources(wires):
    seen = set()
    for wire in wires:
        with contextlib.suppress(BlockingIOError):
            while frame := wire.recv(2000):
                if frame.endswith(b" -1"):
                    is_four = frame[12] == 8
                    family, at = (socket.AF_INET, frame[26:30]) if is_four else (socket.AF_INET6, frame[22:38])
                    seen.add(socket.inet_ntop(family, at))
    return seen


def case():
    lab = Lab(hosts=2, gateways=1)
    client, member = lab.vms("h0", "h1")
    if rig.CONTROL:
        pass
    elif "open" in sys.argv:
        lab.open_port(member)
    else:
        group = lab.api.create("red", "security_group", stateful=False)["id"]
        for version in ("IPv4", "IPv6"):
            lab.api.create("red", "security_group_rule", security_group_id=group, direction="ingress", ethertype=version)
        lab.api.must("PUT", f"/ports/{member.port}", {"port": {"security_groups": [group]}})
    lab.serve(member, 5000)
    balancer = lab.balancer("ovn")
    balancer.serve(80, [member.ip, member.ip6], 5000, "UDP")
    settle()
    ways = [(client, balancer.vip), (client, balancer.vip6), (lab.outside, balancer.public), (lab.outside, balancer.vip6)]
    flows = [Flow(lab, *way, 80) for way in ways]
    talk(flows, 1)
    need(lambda: all(it.answers for it in flows), "no traffic at the start")
    wires = [sniffer(it.ns, "eth0") for it in (client, lab.outside)]

    def stream(seconds):
        for _ in range(20 * seconds):
            for flow in flows:
                flow.push(member.name)
            talk([], 0.05, 0.05)

    stream(1)
    called = {address for _, address in ways}
    need(lambda: sources(wires) == called, "the streams did not arrive", 0)
    lab.cloud.lose_state("h1", "empty").end()
    stream(4)
    strange = sources(wires) - called
    return strange, f"after the loss, the clients get the streams from {sorted(strange)}"


rig.main(case)
