#!/usr/bin/env python3
"""One project has two copies of a stack, on networks of their own with equal addresses. Each has a load balancer.

    cut      an unrelated edit must cut no connection of either
    blocked  a roomy connection limit on the first must not affect the second
    limit    each listener has its own connection limit and statistics

The control gives the second copy another VIP.
"""
import sys

from rig.balancers import Balancer, Server, allow_all, ask, call, dial, need, rig, settle

from guests import Tenant


def stack(world, name, vip, hosts, **listener):
    tenant = Tenant(world.api, "red", world.guests.public)
    allow_all(world, tenant)
    client, member = (world.guests.create(tenant, number, host) for number, host in zip((20, 21), hosts, strict=False))
    world.guests.wait_until_active(client, member)
    Server(member, 8080, name=name)
    service = Balancer(world, "red", tenant.networks[0], floating=False, vip_address=vip).serve(80, [member.ip], 8080, **listener)
    return client, vip, service


def case():
    world = rig.World(hosts=4, gateways=1)
    limited = "limit" in sys.argv
    stacks = {
        "staging": stack(world, "staging", "192.168.0.100", ("h0", "h1"), connection_limit=1000 if "blocked" in sys.argv else -1),
        "live": stack(world, "live", "192.168.0.101" if rig.CONTROL else "192.168.0.100", ("h2", "h3"), connection_limit=3 if limited else -1),
    }
    settle()
    held = {name: [dial(client, vip, 80, timeout=1.5) for _ in range(10)] for name, (client, vip, _) in stacks.items()}
    before = {name: sum(ask(it) == name for it in socks) for name, socks in held.items()}
    if limited:
        shown = {name: [it[2].stats()[key] for key in ("active_connections", "total_connections")] for name, it in stacks.items()}
        wanted = {"staging": [10, 10], "live": [3, 3]}
        return before["live"] != 3 or shown != wanted, f"of 10 tries each, with a limit of 3 on live, these opened: {before}; [active, total] in the statistics: {shown}"
    if "blocked" in sys.argv:
        return before != {"staging": 10, "live": 10}, f"of 10 tries each, with a limit of 1000 on staging and none on live, these opened: {before}"
    need(lambda: before == {"staging": 10, "live": 10}, f"connections before the edit: {before}", 0)
    world.api.create("red", "network", name="unrelated")
    settle()
    after = {name: sum(ask(it) == name for it in socks) for name, socks in held.items()}
    fresh = {name: call(client, vip, 80) for name, (client, vip, _) in stacks.items()}
    return after != before, f"of 10 open connections each, these go on after an unrelated network was created: {after}; a new one reaches {fresh}"


rig.main(case)
