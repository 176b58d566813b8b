#!/usr/bin/env python3
"""A member with 300 busy connections is live-migrated. Meanwhile other clients upload 2 MB each, and then rest.

Their connections must go on.

    firewall    the guest drops what its conntrack calls invalid, as ufw, firewalld and kube-proxy have it do
    gateway     the guest has no firewall, and the gateway restarts after the move
    idle        no firewall and no fault: the connections rest for 7 minutes while others come and go

The control does the same without the migration.
"""
import concurrent.futures
import sys
import time

from rig.balancers import Balancer, Server, allow_all, ask, call, dial, need, rig, settle, sh, spawn

FIREWALL = "table inet guard { chain in { type filter hook input priority 0; ct state invalid counter drop; }; }\n"


def chat(socks):
    while True:
        for sock in socks:
            ask(sock)
        time.sleep(0.5)


def case():
    world = rig.World(hosts=3, gateways=1)
    guests = world.guests
    allow_all(world, world.red)
    client, member = (guests.create(world.red, 20 + n, f"h{n}") for n in range(2))
    guests.wait_until_active(client, member)
    if "firewall" in sys.argv:
        sh("nft -f -", member.ns, stdin=FIREWALL)
    Server(member, 8080)
    balancer = Balancer(world, "red", world.red.networks[0])
    balancer.serve(80, [member.ip], 8080)
    ways = {"inside": (client, balancer.vip, 80), "outside": (guests.outside, balancer.public, 80)}
    need(lambda: all(call(*way) for way in ways.values()), "no traffic at the start")
    spawn(chat, [dial(*ways["inside"], timeout=10) for _ in range(300)])
    held = [(name, dial(*way, timeout=40)) for name, way in ways.items() for _ in range(12)]
    need(lambda: all(ask(sock) for _, sock in held), "the connections do not work", 0)
    if not rig.CONTROL:
        guests.prepare(member, "h2")
    settle()
    need(lambda: all(ask(sock, send=2_000_000) for _, sock in held), "an upload failed", 0)
    time.sleep(2)
    if not rig.CONTROL:
        guests.resume_on(member, "h2")
        time.sleep(0.3)
        guests.activate(member, "h2")
    settle()
    if "gateway" in sys.argv:
        world.cloud.kill("g0").end()
    for _ in range(420 if "idle" in sys.argv else 0):
        call(*ways["outside"])
        time.sleep(1)
    need(lambda: all(call(*way) for way in ways.values()), "no new connection opens")
    with concurrent.futures.ThreadPoolExecutor(len(held)) as pool:
        dead = [name for (name, _), answer in zip(held, pool.map(lambda it: ask(it[1]), held), strict=False) if not answer]
    print(sh("nft list ruleset | grep counter", member.ns, check=False).strip())
    return dead, f"of 12 open connections each, these get no answer in 40 s, while new ones work: { {name: dead.count(name) for name in ways} }"


rig.main(case)
