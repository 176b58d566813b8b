#!/usr/bin/env python3
"""K4: a UDP server behind a forwarding of two public ports moves to a host that lacks room for some of its flows.

Once there is room again, its datagrams on those flows must leave from the forwarded address and port, or be dropped.
With `control`, the new host has room.
"""
import contextlib
import socket  # noqa: F401
import time
from collections import Counter

import rig

from cloud import CALLER
from linux import Incomplete, open_socket, spawn, wait_for

SERVICE, PUBLIC_PORT, CLIENTS, FILLER = 8100, 5001, 8_000, 10_000  # a table of 1 MiB has 16,384 flows


def udp(ns, address):
    sock = open_socket(ns)
    sock.bind(address)
    sock.setblocking(False)
    return sock


def paced(items):
    for number, item in enumerate(items):
        if number % 50 == 0:
            time.sleep(0.02)
        yield item


def sources(clients, text):
    """For each client, the places from which it has got that text."""
    found = {}
    for client in clients:
        with contextlib.suppress(BlockingIOError):
            while True:
                data, source = client.recvfrom(100)
                if data == text:
                    found.setdefault(client, set()).add(source)
    return found


def by_forwarding(world, guest):
    floating = world.api.create("red", "floatingip", floating_network_id=world.guests.public)
    world.api.must("POST", f"/floatingips/{floating['id']}/port_forwardings", {"port_forwarding": {
        "protocol": "udp", "external_port_range": f"{PUBLIC_PORT - 1}:{PUBLIC_PORT}", "internal_port": SERVICE,
        "internal_port_id": guest.port, "internal_ip_address": guest.ip}}, "red")
    return floating["floating_ip_address"], PUBLIC_PORT


def case(publish=by_forwarding, how="prepared", afterwards=lambda world, public: None):
    world = rig.World(hosts=2, gateways=2, flags={"host": "--flow-table-mib 1"})
    guests, api = world.guests, world.api
    guest, neighbour = guests.create(world.red, 20, "h0"), guests.create(world.green, 21, "h1")
    api.create("green", "floatingip", floating_network_id=guests.public, port_id=neighbour.port)
    api.create("red", "security_group_rule", security_group_id=world.red.group, direction="egress")  # as a new group has
    public = publish(world, guest)
    guests.wait_until_active(guest, neighbour)
    world.cloud.command("wait")
    server = udp(guest.ns, (guest.ip, SERVICE))
    server.setblocking(True)

    def echo():
        while True:
            server.sendto(*server.recvfrom(100))

    spawn(echo)
    clients, answered = [udp("outside", (CALLER, 20_000 + n)) for n in range(CLIENTS)], {}
    for _ in range(10):
        for client in paced([it for it in clients if it not in answered]):
            client.sendto(b"hello", public)
        time.sleep(0.5)
        answered |= sources(clients, b"hello")
        if len(answered) == CLIENTS:
            break
    if len(answered) < CLIENTS or any(it != {public} for it in answered.values()):
        raise Incomplete(f"{len(answered)} of {CLIENTS} clients were answered before the move")

    if not rig.CONTROL:  # another tenant's VM has many unanswered flows, which last 30 s
        filler = udp(neighbour.ns, (neighbour.ip, 0))
        for n in paced(range(FILLER)):
            filler.sendto(b"x", (f"203.0.113.{100 + n // 900}", 7050 + n % 900))
    guests.move(guest, "h1", how)
    if not wait_for(lambda: guests.status(guest) == "ACTIVE", 10) or guest.host != "h1":
        raise Incomplete("the move did not complete")
    afterwards(world, public)
    time.sleep(36)

    seen = {}
    for _ in range(2):
        for client in paced(clients):
            server.sendto(b"news", client.getsockname())
        time.sleep(1.5)
        for client, places in sources(clients, b"news").items():
            seen.setdefault(client, set()).update(places)
    wrong = [client for client, places in seen.items() if places != {public}]
    for client in paced(wrong):
        client.sendto(b"again", public)
    time.sleep(1.5)
    later = Counter("right" if it == {public} else "wrong" for it in sources(wrong, b"again").values())
    example = f", such as {sorted(seen[wrong[0]] - {public})[0]}; their next requests were answered so: {dict(later)}" if wrong else ""
    return wrong, f"of {CLIENTS} open flows to {public}, {len(seen) - len(wrong)} kept that source and {len(wrong)} got another{example}"


if __name__ == "__main__":
    rig.main(case)
