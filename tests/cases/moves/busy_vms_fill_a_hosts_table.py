#!/usr/bin/env python3
"""Two busy VMs of one project are live-migrated to a host. Another project's VM there must still open connections.

The table has 16,384 flows, a 64th of the default. In the control the two VMs move first, and open the same flows on that host.
"""
import time

import rig

from cloud import CALLER
from linux import Incomplete, now, open_socket, spawn, wait_for

FLOWS, SERVICE = 9_000, 8100


def echo(guest):
    sock = open_socket(guest.ns)
    sock.bind((guest.ip, SERVICE))

    def answer():
        while True:
            sock.sendto(*sock.recvfrom(99))

    spawn(answer)


def call(address, limit):
    """Whether a new socket of the outside's has two exchanges with that address."""
    call.sockets.append(sock := open_socket("outside"))
    sock.bind((CALLER, 0))
    sock.settimeout(limit)
    try:
        return all(sock.sendto(b"hello", (address, SERVICE)) and sock.recv(99) for _ in range(2))
    except OSError:
        return False


def case():
    call.sockets = []
    world = rig.World(hosts=3, gateways=1, stores=1, flags={"host": "--flow-table-mib 1"})
    guests = world.guests
    busy, bystander = [guests.create(world.red, 20 + n, f"h{n}") for n in range(2)], guests.create(world.green, 20, "h2")
    for guest in [*busy, bystander]:
        guest.public = world.api.create(guest.tenant.name, "floatingip", floating_network_id=guests.public, port_id=guest.port)["floating_ip_address"]
        echo(guest)
        if not wait_for(lambda: call(guest.public, 0.5), 15):
            raise Incomplete(f"{guest.name} does not answer")

    def fill():
        for guest in busy:
            guest.flows = failed = 0
            while guest.flows < FLOWS and failed < 20:
                is_open = call(guest.public, 0.3)
                guest.flows, failed = guest.flows + is_open, failed + (not is_open)

    def move():
        for guest in busy:
            guests.move(guest, "h2", "prepared")

    for step in (move, fill) if rig.CONTROL else (fill, move):
        step()
    time.sleep(3)
    since = now()
    series = world.traffic.start(bystander, guests.outside, "tcp", every=0.2)
    answered = sum(call(bystander.public, 1) for _ in range(30))
    evidence = f"red's VMs opened {[it.flows for it in busy]} flows; {answered} of 30 new callers reached green's VM, and its own TCP worked: {series.answered > since}"
    return answered < 25, f"{evidence}; table_full {world.cloud.ask('h2', 'counters')['drops']['table_full']}"


rig.main(case)
