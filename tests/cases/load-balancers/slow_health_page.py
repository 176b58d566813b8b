#!/usr/bin/env python3
"""A healthy primary's health page takes 0.6 s, within a timeout of 3 s. Its monitor's delay is edited.

Its backup must get no connection. In the control the page is quick.
"""
import time

from rig.balancers import Balancer, Server, add_proxy, allow_all, call, need, now, rig, serve_http


def case():
    world = rig.World(hosts=3, gateways=1)
    for host in ("h1", "h2"):
        add_proxy(world, host)
    allow_all(world, world.red)
    client, first, second = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
    world.guests.wait_until_active(client, first, second)
    balancer = Balancer(world, "red", world.red.networks[0], floating=False)
    service = balancer.serve(80, [], 8080)
    for guest, name in ((first, "primary"), (second, "backup")):
        Server(guest, 8080, name=name)
        serve_http(guest, 9000, takes=0.6 if guest is first and not rig.CONTROL else 0)
        service.members.append(service.add(guest.ip, 8080, monitor_port=9000, backup=guest is second))
    time.sleep(2)
    monitor = service.monitor("HTTP", delay=5, timeout=3, max_retries=1, max_retries_down=3)
    need(lambda: {service.status(0), service.status(1)} == {"ONLINE"} and call(client, balancer.vip, 80) == "primary", "no traffic at the start", 30)
    service.request("PUT", f"healthmonitors/{monitor}", {"healthmonitor": {"delay": 6}})
    since, answers = now(), []
    while now() < since + 8:
        answers.append(call(client, balancer.vip, 80))
        time.sleep(0.01)
    return "backup" in answers, f"the backup got {answers.count('backup')} of {len(answers)} connections after the monitor's edit"


rig.main(case)
