"""API callers that count, watch the cloud's health, and choose a healthy server."""

import itertools
import time
from urllib.request import urlopen

from live.client import Client
from record import Health, Seen

POLL = 0.2


class BalancedClient(Client):
    """Avoids unhealthy servers, so that the load stays up while other callers wait for them."""

    def __init__(self, world, recorder, tenant, *purpose):
        super().__init__(world.cluster, recorder, world.random(tenant, *purpose), tenant)
        self._healthy, self._all = world.healthy, self.servers

    def once(self, *call):
        self.servers = list(itertools.compress(self._all, self._healthy)) or self._all
        return super().once(*call)


def probe(world, number, server):
    while not world.stop.wait(POLL):
        try:
            urlopen(f"http://{server.addresses['metrics']}/healthz", timeout=0.5).close()
            world.healthy[number] = True
        except OSError:
            world.healthy[number] = False


def count(world, client, tenant):
    """Renames one network 1, 2, 3 and so on."""
    path = f"networks/{tenant.spare_network}"
    for number in itertools.count(1):
        if world.stop.wait(0.03):
            return
        client.must("count", number, "PUT", path, {"network": {"name": str(number)}})


def read_count(world, client, tenant, server, recorder):
    """Stays with one server, however cut off that is."""
    while not world.stop.wait(0.05):
        start = time.time()
        answer = client.request(server, "GET", f"/v2.0/networks/{tenant.spare_network}")
        if answer.status in (200, 404):
            number = int(answer.body["network"]["name"] or 0) if answer.status == 200 else -1
            recorder.add(Seen(tenant.name, server.name, start, time.time(), number))


def health(client):
    """Well means that every server sees no problem, and every member and agent in order."""
    start, well, leader = time.time(), True, None
    for server in client.servers:
        answer = client.request(server, "GET", "/meshgate/v1/status", timeout=1)
        if answer.status != 200:
            well = False
            continue
        members, agents = answer.body["store"], answer.body["hosts"] + answer.body["gateways"]
        leader = next((member["address"] for member in members if member["leader"]), leader)
        well &= not answer.body["problems"] and all(member["healthy"] for member in members)
        well &= bool(agents) and all(agent["connected"] for agent in agents)
    return Health(start, time.time(), well, leader)


def watch_health(world, client, recorder):
    members = {m.addresses["listen"]: m.machine for m in world.cluster.of("store")}
    while not world.stop.wait(POLL):
        seen = health(client)
        recorder.add(seen._replace(leader=members.get(seen.leader)))
