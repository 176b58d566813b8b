#!/usr/bin/env python3
"""A server without egress rules answers a caller behind a VPN VM that keeps no flows. Nothing is ever taken away.

cut:   the server's host loses the relays, and the project creates a network. The control creates none.
plain: there is no fault, and the project creates ports. The control creates none.
With `stateless`, the VPN VM has a stateless group. Otherwise it has no port security.
"""

import socket
import time

from rig.firewall import ARGUMENTS, Lab, bound, listening, main, passing, require, rig, sh, spawn, waiting

SITE, CALLER = "10.99.0.0/24", "10.99.0.5"


def set_up():
    lab = Lab()
    if "stateless" in ARGUMENTS:
        vpn = lab.vm(1, 30, "h0", lab.group(ingress=True, stateful=False), pairs=[SITE])
    else:
        vpn = lab.vm(1, 30, "h0", port_security_enabled=False)
    server = lab.vm(0, 20, "h1", lab.group(egress=False, ingress=True))
    sh(f"ip addr add {CALLER}/32 dev lo", vpn.ns)
    sh("sysctl -qw net.ipv4.conf.all.arp_announce=2", vpn.ns)
    lab.routes((SITE, vpn.ip))
    lab.settle()
    caller, inbox = bound(vpn, CALLER), bound(server, server.ip, 1194)
    require(caller, inbox), require(inbox, caller)
    return lab, vpn, server, caller, inbox


def cut():
    lab, vpn, server, caller, inbox = set_up()
    listener, call = listening(server, server.ip, 5432), bound(vpn, CALLER, kind=socket.SOCK_STREAM)
    call.connect((server.ip, 5432))
    accepted = listener.accept()[0]
    lab.cloud.cut("h1", lab.cloud.relays)
    if not rig.CONTROL:
        lab.make("network")
    time.sleep(1)
    accepted.send(b"x"), call.setblocking(False)
    count = passing(inbox, caller, count=50, gap=0.1)
    has_come = bool(waiting(call))
    return count < 50 or not has_come, f"{count} of 50 UDP answers came; the TCP answer came: {has_come}; drops {lab.drops('h0')}"


def plain():
    lab, _, _, caller, inbox = set_up()

    def create():
        for _ in range(0 if rig.CONTROL else 100):
            lab.make("port", network_id=lab.networks[0], security_groups=[])
            time.sleep(0.03)

    spawn(create)
    count = passing(inbox, caller, count=15000, gap=0.0002)
    return "egress_denied" in lab.drops("h0"), f"{count} of 15000 UDP answers came; drops {lab.drops('h0')}"


main(cut=cut, plain=plain)
