#!/usr/bin/env python3
"""K67: `meshgate drain` takes a gateway that is paused for one that carries nothing.

The border router has a static route to that gateway, so the drain must exit with 1. With `control`, there is no pause.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import rig

from linux import Incomplete, now, open_socket, spawn, wait_for

GAP, PAUSE, TRIES = 0.25, 1.4, 4


def case():
    world = rig.World(hosts=1, gateways=2)
    cloud, guest, arrivals = world.cloud, world.guests.create(world.red, 20, "h0"), [0]
    public = world.api.create("red", "floatingip", floating_network_id=world.guests.public, port_id=guest.port)["floating_ip_address"]
    server, client = open_socket(guest.ns), open_socket("outside")
    server.bind((guest.ip, 8100))

    def send():
        while client.sendto(b"x", (public, 8100)):
            time.sleep(GAP)

    def receive():
        while server.recv(10):
            arrivals.append(now())

    def is_marked():
        return any(it["drained"] for it in world.api.must("GET", "/meshgate/v1/hosts")["hosts"] if it["name"] == "g0")

    spawn(send)
    spawn(receive)
    wrong = []
    with cloud.routed_by("g0"), ThreadPoolExecutor() as pool:
        for _ in range(TRIES):
            if not wait_for(lambda: arrivals[-1] > now() - GAP, 15):
                raise Incomplete("no traffic before the drain")
            drain = pool.submit(cloud.command, "drain g0 --timeout 4", False)
            if not rig.CONTROL and wait_for(is_marked, 5, 0.005):
                time.sleep(0.03)
                pause = cloud.pause("g0")
                time.sleep(PAUSE)
                pause.end()
            done, before = drain.result(), len(arrivals)
            time.sleep(2)
            if done.returncode == 0 and len(arrivals) > before:
                wrong.append(f"{done.stdout.strip() or done.stderr.strip()!r}, and it carried {len(arrivals) - before} packets in the next 2 s")
            cloud.command("undrain g0")
    return wrong, f"{len(wrong)} of {TRIES} drains exited with 0 while the border router went on sending. {''.join(wrong[:1])}"


rig.main(case)
