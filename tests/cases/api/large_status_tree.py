#!/usr/bin/env python3
"""One GET of a load balancer's status tree, where all listeners have the same large pool.

The project stays far inside its default quotas. The script ends the API server once that has grown by 2 GiB.
In the control only one of the listeners has the pool.
"""
import sys
import time

from rig.requests import LBAAS, octavia, rig, spawn

LISTENERS, MEMBERS = next((int(it) for it in sys.argv[1:] if it.isdigit()), 2000), 8192
# Twice what fair-shares.md allows for all bodies and replies together.
ALLOWED_MIB, STOP_MIB = 1024, 2048


def case():
    world = rig.World(tenants=False, hosts=1, gateways=1)
    api = world.api
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="10.1.0.0/24", ip_version=4)["id"]
    balancer = octavia(api, "red", "loadbalancer", vip_subnet_id=subnet)["id"]
    members = [{"address": "10.1.0.100", "protocol_port": 1 + n} for n in range(MEMBERS)]
    pool = octavia(api, "red", "pool", loadbalancer_id=balancer, protocol="TCP", lb_algorithm="ROUND_ROBIN", members=members)["id"]
    for n in range(LISTENERS):
        octavia(api, "red", "listener", loadbalancer_id=balancer, protocol="TCP", protocol_port=1 + n,
                default_pool_id=None if rig.CONTROL and n else pool)
    pid = world.cloud.nodes["a0"].process.pid

    def mib():
        with open(f"/proc/{pid}/statm") as file:
            return int(file.read().split()[1]) >> 8

    replies, waits, before, most, began = [], [0.0], mib(), 0, time.monotonic()
    asking = spawn(lambda: replies.append(api.call("GET", f"{LBAAS}/loadbalancers/{balancer}/status", who="watcher", server="a0", timeout=90)))

    def bystander():
        while asking.is_alive():
            since = time.monotonic()
            api.call("GET", "/networks", who="green", server="a0", timeout=60)
            waits.append(time.monotonic() - since)
            time.sleep(0.02)

    spawn(bystander)
    while asking.is_alive() and most < STOP_MIB:
        most = max(most, mib() - before)
        time.sleep(0.01)
    took, status = time.monotonic() - began, replies[0].status if replies else "no answer yet"
    world.cloud.stop("a0")
    time.sleep(0.3)
    return most > ALLOWED_MIB, (f"one GET by a reader: {status} after {took:.1f} s; the API server grew by {most} MiB from {before}; "
                                f"another project's slowest GET took {max(waits):.2f} s")


rig.main(case)
