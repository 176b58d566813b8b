#!/usr/bin/env python3
"""Saved events that never reach Nova. Cases: whole_404 (E7), one_cell_down (E9). The listener answers as Nova 34's source says."""
import time
import uuid

from rig import connectors
from rig.connectors import rig, wait_for


def begin(answer, servers):
    taken = []

    def listen(_method, _path, body, _headers):
        status = answer(body["events"])
        taken.extend(it["server_uuid"] for it in body["events"] if status == 200)
        return status, {"events": [it | {"code": 200} for it in body["events"]]} if status == 200 else {}

    connectors.serve(8774, listen)
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags=connectors.NOVA_FLAGS)
    network = world.api.create("red", "network")["id"]
    ports = [world.api.create("red", "port", network_id=network, device_id=it, device_owner="compute:nova")["id"] for it in servers]
    return world, network, ports, taken


def whole_404():
    """For 3 s, a proxy in front of Nova has no route to it, and answers 404. In the control it answers 503."""
    until, servers = [0], [str(uuid.uuid4()) for _ in range(5)]
    world, _, ports, taken = begin(lambda _: 200 if time.monotonic() > until[0] else 503 if rig.CONTROL else 404, servers)
    until[0] = time.monotonic() + 3
    for port in ports:
        world.api.must("DELETE", f"/ports/{port}", who="red")
    wait_for(lambda: set(taken) == set(servers), 40)
    lines = [line for it in world.cloud.apis for line in world.cloud.health(it, path="/metrics")[1].splitlines()]
    counted = [line.split("{")[1] for line in lines if line.startswith("meshgate_api_nova_events_total") and not line.endswith(" 0")]
    return set(taken) != set(servers), f"Nova heard of {len(set(taken))} of 5 deleted ports in 40 s; counted: {counted}"


def one_cell_down():
    """Nova answers 500 to a whole request that names a server in a cell whose database is down. One write concerns six servers, one of them there."""
    servers = [str(uuid.uuid4()) for _ in range(6)]
    def is_hit(events):
        return not rig.CONTROL and any(it["server_uuid"] == servers[0] for it in events)
    world, network, _, taken = begin(lambda events: 500 if is_hit(events) else 200, servers)
    world.api.create("red", "subnet", network_id=network, ip_version=6, cidr="fd00::/64", ipv6_address_mode="slaac")
    wait_for(lambda: set(taken) >= set(servers[1:]), 90)
    heard = len(set(taken) & set(servers[1:]))
    return heard < 5, f"{heard} of the 5 servers in healthy cells got their event in 90 s"


rig.main(connectors.chosen([whole_404, one_cell_down]))
