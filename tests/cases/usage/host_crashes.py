#!/usr/bin/env python3
"""A host loses power before anybody has read its counts."""

import time

from rig import CONTROL, play, services
from rig.balancers import LBAAS, Balancer, Server, call, need

from cloud import OTHER_SERVER

LENGTH, CALLS = 1000, 30


def bill() -> tuple[bool, str]:
    """Its VM sends until then. In the control that ends 10 s before."""
    lab = services.Lab(hosts=1)
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    sent = services.send(guest)[0]
    with services.udp("outside", OTHER_SERVER) as sink, services.udp(guest.ns) as sock:
        for _ in range(100):
            sock.sendto(bytes(LENGTH - 28), sink.getsockname())
            sent += len(sink.recv(LENGTH)) + 28
    time.sleep(10 if CONTROL else 0)
    lab.cloud.reboot("h0").end()
    lab.well("h0")
    time.sleep(3)
    billed = lab.bill(guest.port)[0]
    return billed != sent, f"the outside got {sent} bytes, and {billed} are billed, with {len(lab.usage()['gaps'])} gaps"


def listener_totals() -> tuple[bool, str]:
    """It has a load balancer's member, whose last connection was 10 s before. In the control the totals are read in that time."""
    lab = services.Lab()
    network, groups = lab.network("red", "172.20.1.0/24", lab.router("red")), [lab.group("red")]
    client, member = (lab.vm("red", network, host, security_groups=groups) for host in ("h0", "h1"))
    Server(member, 8080)
    balancer = Balancer(lab, "red", network.id)
    listener = balancer.serve(80, [member.ip], 8080).listener
    lab.applied()
    need(lambda: all(call(client, balancer.vip, 80) for _ in range(CALLS)), "the member answers", 0)

    def total() -> int:
        return lab.api.must("GET", f"{LBAAS}/listeners/{listener}/stats", who="red")["stats"]["total_connections"]

    if CONTROL:
        total()
    time.sleep(10)
    lab.cloud.reboot("h1").end()
    lab.well("h1")
    time.sleep(3)
    return (counted := total()) != CALLS, f"of {CALLS} connections, the totals have {counted}"


play(bill, listener_totals)
