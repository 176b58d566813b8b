#!/usr/bin/env python3
"""A guest POSTs a load balancer tree that is far over its quota, while Nova binds a port of the network's owner.

Each of its 8,192 listeners names the last of its 8,192 pools. In the control they name the first.
"""
import collections
import time

from rig.requests import LBAAS, rig, share, spawn

PARTS = 8192
# A bulk request may take 2.5 million look-ups of up to 200 ns each. This is four times that.
ALLOWED_S = 2


def case():
    world = rig.World(tenants=False, hosts=2, gateways=1)
    api = world.api
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="10.1.0.0/24", ip_version=4)["id"]
    port, other = api.create("red", "port", network_id=network)["id"], api.create("blue", "network")["id"]
    share(api, "red", "network", network, "green")
    pools = [{"name": f"{n:0200}", "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"} for n in range(PARTS)]
    named = {"name": pools[0 if rig.CONTROL else -1]["name"]}
    listeners = [{"protocol": "TCP", "protocol_port": 1 + n, "default_pool": named} for n in range(PARTS)]
    body = {"loadbalancer": {"vip_subnet_id": subnet, "pools": pools, "listeners": listeners}}
    end, results = time.monotonic() + 40, {}

    def repeat(name, who, path, make):
        statuses, saved, longest = collections.Counter(), time.monotonic(), 0
        while time.monotonic() < end:
            reply = api.call("PUT", path, make(statuses.total()), who, server="a0")
            statuses[reply.status] += 1
            longest = max(longest, time.monotonic() - saved)
            saved = time.monotonic() if reply.ok else saved
            time.sleep(0.1)
        results[name] = (round(longest, 1), dict(statuses))

    threads = [spawn(repeat, "Nova's moves of red's port", "nova", f"/ports/{port}", lambda n: {"port": {"binding:host_id": f"h{n % 2}"}}),
               spawn(repeat, "blue's edits", "blue", f"/networks/{other}", lambda n: {"network": {"name": str(n)}})]
    time.sleep(1)
    trees = []
    while time.monotonic() < end - 15:
        since = time.monotonic()
        trees.append((api.call("POST", f"{LBAAS}/loadbalancers", body, "green", server="a0", timeout=30).status, round(time.monotonic() - since, 1)))
        time.sleep(3)
    for thread in threads:
        thread.join()
    return any(longest > ALLOWED_S for longest, _ in results.values()), f"the trees got (status, seconds) {trees}; longest time without a saved write, and statuses: {results}"


rig.main(case)
