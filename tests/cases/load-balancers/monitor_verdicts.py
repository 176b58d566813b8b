#!/usr/bin/env python3
"""Health monitors.

    backup    a member has been ONLINE again for 10 s: its backup must get no connection
    slow      a silent member gets no connection after max_retries_down * delay + timeout + 0.1 s

The control of `backup` makes no call while the member is down. That of `slow` has a timeout equal to the delay.
"""
import sys
import time

from rig.balancers import Balancer, Server, allow_all, call, need, now, rig, settle, sh, spawn


def build(world, hosts):
    allow_all(world, world.red)
    guests = [world.guests.create(world.red, 20 + n, host) for n, host in enumerate(hosts)]
    world.guests.wait_until_active(*guests)
    return Balancer(world, "red", world.red.networks[0]), guests


def backup():
    world = rig.World(hosts=4, gateways=1)
    balancer, (first, second, *clients) = build(world, ("h1", "h2", "h0", "h2", "h3"))
    ways = [(it, balancer.vip) for it in clients] + [(world.guests.outside, balancer.public)]
    server = Server(first, 8080, name="primary")
    Server(second, 8080, name="backup")
    service = balancer.serve(80, [first.ip], 8080)
    service.add(second.ip, 8080, backup=True)
    service.monitor()
    settle()
    need(lambda: all(call(*way, 80) == "primary" for way in ways), "no traffic at the start")
    answers = []
    for _ in range(4):
        server.stop()
        need(lambda: service.status(0) == "ERROR", "the member did not fail")
        if not rig.CONTROL:
            need(lambda: all(call(*way, 80) == "backup" for way in ways), "the backup did not take over")
        server = Server(first, 8080, name="primary")
        need(lambda: service.status(0) == "ONLINE", "the member did not come back")
        time.sleep(10)
        answers += [(way[0].name, call(*way, 80)) for way in ways]
        print(answers[-len(ways):])
    wrong = [name for name, it in answers if it != "primary"]
    return wrong, f"{len(wrong)} of {len(answers)} connections went to the backup 10 s after the primary was ONLINE again: {wrong}"


def slow():
    world = rig.World(hosts=3, gateways=1)
    balancer, (client, *members) = build(world, ("h0", "h1", "h2"))
    for member in members:
        Server(member, 8080)
    delay, timeout, retries = 2, 2 if rig.CONTROL else 5, 3
    service = balancer.serve(80, [it.ip for it in members], 8080)
    body = {"pool_id": service.pool, "type": "TCP", "delay": delay, "timeout": timeout, "max_retries": 1, "max_retries_down": retries}
    if (reply := world.api.insist("POST", "/load-balancer/v2/lbaas/healthmonitors", {"healthmonitor": body}, "red")).status == 400:
        return False, "the API refuses such a monitor"
    need(lambda: reply.ok and {service.status(0), service.status(1)} == {"ONLINE"}, "the members are not ONLINE")
    need(lambda: {call(client, balancer.vip, 80) for _ in range(20)} == {it.name for it in members}, "no traffic at the start")
    sh(f"ip link set {members[0].legs['h1']} nomaster", "hubs")  # the guest hangs
    since, limit, lost = now(), retries * delay + timeout + 0.1, [0]

    def attempt(began):
        if not call(client, balancer.vip, 80, timeout=0.8):
            lost.append(began - since)

    while now() < since + limit + 10:
        spawn(attempt, now())
        time.sleep(0.05)
    time.sleep(1)
    late = sum(it > limit for it in lost)
    return late, f"the limit is {limit} s; the silent member got its last connection after {max(lost):.1f} s, and {late} after the limit"


rig.main(backup if "backup" in sys.argv else slow)
