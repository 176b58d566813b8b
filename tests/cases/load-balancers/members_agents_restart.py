#!/usr/bin/env python3
"""The agents of a pool's two hosts are restarted in turn with SIGTERM, 3 s apart. Both members are healthy throughout.

New connections must go on opening. The control restarts nothing. With `http`, the monitor is of that type.
"""
import signal
import sys
import time

from rig.balancers import Balancer, Server, add_proxy, allow_all, call, need, now, rig, serve_http, spawn


def case():
    world, kind = rig.World(hosts=3, gateways=1), "HTTP" if "http" in sys.argv else "TCP"
    for host in ("h1", "h2") if kind == "HTTP" else ():
        add_proxy(world, host)
    allow_all(world, world.red)
    client, *members = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
    world.guests.wait_until_active(client, *members)
    balancer = Balancer(world, "red", world.red.networks[0])
    service = balancer.serve(80, [], 8080)
    for member in members:
        Server(member, 8080)
        serve_http(member, 9000)
        service.members.append(service.add(member.ip, 8080, monitor_port=9000))
    time.sleep(2)
    service.monitor(kind, delay=5, timeout=3, max_retries=3, max_retries_down=3)
    ways = [(client, balancer.vip), (world.guests.outside, balancer.public)]
    need(lambda: {service.status(0), service.status(1)} == {"ONLINE"}, "the members are not ONLINE", 30)
    need(lambda: all(call(*way, 80) for way in ways), "no traffic at the start")
    for member in members:
        time.sleep(3)
        if not rig.CONTROL:
            old = world.cloud.nodes[member.host].process
            world.cloud.signal(member.host, signal.SIGTERM)
            need(lambda: world.cloud.nodes[member.host].process is not old and world.cloud.healthy(member.host), "no restart")
    need(lambda: all(call(client, it.ip, 8080) for it in members), "a member cannot be called directly", 1)
    time.sleep(1)
    since, tries, statuses = now(), [], set()
    while now() < since + 20:
        for way in ways:
            spawn(lambda way, began: tries.append((began, call(*way, 80))), way, now() - since)
        statuses.add((service.status(0), service.status(1)))
        time.sleep(0.2)
    time.sleep(3)
    failed = [began for began, answer in tries if not answer]
    span = f", from {min(failed) + 1:.1f} to {max(failed) + 1:.1f} s after the last restart" if failed else ""
    return failed or len(statuses) > 1, f"{len(failed)} of {len(tries)} new connections failed{span}; the members' statuses: {sorted(statuses)}"


rig.main(case)
