#!/usr/bin/env python3
"""Under `ovn`, a client has connections straight to a member, and opens others through the load balancer.

The member's port has no port security. The kernel chooses every source port. No open connection may break.
The control leaves port security on.
"""
import concurrent.futures

from rig.balancers import Balancer, Server, allow_all, ask, call, dial, need, rig, settle

DIRECT, BALANCED = 200, 3000


def case():
    world = rig.World(hosts=2, gateways=1)
    allow_all(world, world.red)
    client, member = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(2))
    if not rig.CONTROL:
        world.api.must("PUT", f"/ports/{member.port}", {"port": {"security_groups": [], "port_security_enabled": False}}, "red")
    world.guests.wait_until_active(client, member)
    Server(member, 8080)
    balancer = Balancer(world, "red", world.red.networks[0], "ovn", floating=False)
    balancer.serve(80, [member.ip], 8080)
    settle()
    held = [dial(client, member.ip, 8080, timeout=5) for _ in range(DIRECT)]
    need(lambda: all(map(ask, held)), "the direct connections do not work", 0)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        failed = list(pool.map(lambda _: call(client, balancer.vip, 80, timeout=1.5), range(BALANCED))).count(None)
    settle()
    with concurrent.futures.ThreadPoolExecutor(50) as pool:
        broken = list(pool.map(ask, held)).count(None)
    return broken, f"{broken} of {DIRECT} open direct connections are dead after {BALANCED} calls through the balancer, of which {failed} failed"


rig.main(case)
