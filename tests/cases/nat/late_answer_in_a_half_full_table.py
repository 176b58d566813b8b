"""What another project's flows do to a VM's, in a table of 16,384 that is never full."""

import contextlib
import time

from rig.clients import OWNER, SERVER, Incomplete, now, open_socket, play, spawn
from rig.pumps import CONTROL, Town, metrics


def fill(town, rate):
    """Another project's VM on h0 opens so many flows a second to a neighbour on h1. Each lasts for 30 s."""
    network, group = town.network("ledger", "10.8.1.0/24"), town.group("ledger")
    sender, receiver = (town.vm("ledger", network, host, security_groups=[group]) for host in ("h0", "h1"))
    sock = open_socket(sender.ns)

    def send():
        start = now()
        for count in range(60_000):
            sock.sendto(b"?", (receiver.ip, 1000 + count))
            time.sleep(max(0, start + count / rate - now()))

    spawn(send)


def late_answer():
    """The outside asks a VM once. The VM answers at once, and again after 60 s. Control: the other project has fewer flows."""
    town = Town(flags={"host": "--flow-table-mib 1"})
    group = town.api.create(OWNER, "security_group")
    for rule in group["security_group_rules"]:
        town.api.must("DELETE", f"/security-group-rules/{rule['id']}", who=OWNER)
    town.api.create(OWNER, "security_group_rule", security_group_id=group["id"], direction="ingress", protocol="udp", port_range_min=5683, port_range_max=5683)
    guest = town.guest("h0", security_groups=[group["id"]])
    public = town.floating(OWNER, guest.port)["floating_ip_address"]
    fill(town, 150 if CONTROL else 280)
    town.applied()
    server, clients, callers = open_socket(guest.ns), [open_socket("outside") for _ in range(10)], []
    server.bind(("", 5683))
    for sock in (server, *clients):
        sock.settimeout(2)
    for client in clients:
        client.bind((SERVER, 0))
        client.sendto(b"observe", (public, 5683))
        callers.append(server.recvfrom(99)[1])
        server.sendto(b"noted", callers[-1])
        client.recv(99)
    time.sleep(60)
    flows, came = metrics(town, "h0", "meshgate_agent_flows "), 0
    for client, caller in zip(clients, callers, strict=False):
        server.sendto(b"news", caller)
        with contextlib.suppress(TimeoutError):
            came += client.recv(99) == b"news"
    if "table_full" in (drops := metrics(town, "h0")):
        raise Incomplete(f"the table was full: {drops}")
    return came < 10, f"{came} of 10 second answers came; {flows}; drops: {drops}"


play(late_answer)
