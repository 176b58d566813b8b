#!/usr/bin/env python3
"""A listener with a connection_limit has 1,000 members on two hosts, and no connection. It is created, and later its limit is raised.

It must take connections 3 s after each. The control has no limit.
"""
import concurrent.futures
import time

from rig.balancers import Server, call, need, now, rig, settle
from rig.udp_members import Lab

PORTS, PATIENCE = range(9000, 9100), 60


def case():
    lab = Lab(hosts=3, gateways=1)
    client, *members = lab.vms("h0", *["h1", "h2"] * 5)
    balancer = lab.balancer()
    service = balancer.serve(80, [], 0, connection_limit=-1 if rig.CONTROL else 50_000)
    for guest in members:
        for port in PORTS:
            Server(guest, port)

    def share():
        with concurrent.futures.ThreadPoolExecutor(20) as threads:
            return sum(map(bool, threads.map(lambda _: call(client, balancer.vip, 80, timeout=1.5), range(20))))

    def measure():
        began = now()
        settle()
        first = last = share()
        while last < 20 and now() < began + PATIENCE:
            last = share()
        return first, round(now() - began)

    wanted = [{"address": it.ip, "protocol_port": port} for it in members for port in PORTS]
    service.request("PUT", f"pools/{service.pool}/members", {"members": wanted})
    made = measure()
    time.sleep(10)
    need(lambda: share() == 20, "it never works", PATIENCE)
    service.set_listener(connection_limit=-1 if rig.CONTROL else 60_000)
    raised = measure()
    return min(made[0], raised[0]) < 15, ("3 s after the members were made, {} of 20 connections open, and all after {} s; "
                                          "3 s after the limit was raised, {}, and all after {} s").format(*made, *raised)


rig.main(case)
