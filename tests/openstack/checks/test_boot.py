"""Servers boot with Nova's default settings."""

import time

from cloud import log, nova_events

# How many are built at the same time, round by round.
ROUNDS = [1, 1, 1, 1, 4, 4, 8]


def test_twenty_of_twenty_servers_boot(cloud, report):
    refused, seconds = nova_events("refused"), []
    for size in ROUNDS:
        began = time.monotonic()
        servers = [cloud.create_server(f"boot-{len(seconds) + nth}") for nth in range(size)]
        for server in servers:
            server.settles_as("ACTIVE")
            seconds.append(time.monotonic() - began)
        for server in servers:
            server.works()
            # Nova would not wait for a port that read ACTIVE too soon, and that would hide a race.
            waited = f"instance: {server.id}] Processing event network-vif-plugged"
            assert waited in log(f"{server.host}.nova-compute")
        cloud.clear()
    assert nova_events("refused") == refused
    alone, slowest = sorted(seconds[: ROUNDS.count(1)]), max(seconds)
    report(
        f"boots: {len(seconds)} of {sum(ROUNDS)} work; ACTIVE after {alone[0]:.1f} to "
        f"{alone[-1]:.1f} s alone, and {slowest:.1f} s at worst in a burst"
    )
