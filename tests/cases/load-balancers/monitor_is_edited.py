#!/usr/bin/env python3
"""A member's health port closes. After its second failed check, the monitor's max_retries is edited.

It must get no connection after max_retries_down x delay + timeout + 0.1 s. The control edits nothing.
"""
import time

from rig.balancers import Balancer, Server, allow_all, call, need, now, rig

LIMIT = 3 * 5 + 1 + 0.1


def case():
    world = rig.World(hosts=3, gateways=1)
    allow_all(world, world.red)
    client, *members = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
    world.guests.wait_until_active(client, *members)
    balancer = Balancer(world, "red", world.red.networks[0], floating=False)
    service, pages = balancer.serve(80, [], 8080), []
    for guest, name in zip(members, ("failed", "healthy"), strict=True):
        Server(guest, 8080, name=name)
        pages.append(Server(guest, 9000))
        service.members.append(service.add(guest.ip, 8080, monitor_port=9000))
    time.sleep(2)
    monitor = service.monitor(delay=5, timeout=1, max_retries=2, max_retries_down=3)
    need(lambda: {service.status(0), service.status(1)} == {"ONLINE"} and call(client, balancer.vip, 80), "no traffic at the start")
    time.sleep(1)
    pages[0].stop()
    since, got, is_edited = now(), [0], rig.CONTROL
    while now() < since + 28:
        if not is_edited and now() > since + 12:
            is_edited = service.request("PUT", f"healthmonitors/{monitor}", {"healthmonitor": {"max_retries": 3}})
        if call(client, balancer.vip, 80) == "failed":
            got.append(now() - since)
        time.sleep(0.03)
    late = sum(it > LIMIT for it in got)
    return late, f"the failed member got connections for {got[-1]:.1f} s, {late} of them after the limit of {LIMIT} s"


rig.main(case)
