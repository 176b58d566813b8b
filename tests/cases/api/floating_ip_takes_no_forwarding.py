#!/usr/bin/env python3
"""A floating IP that leads to a VM takes no port forwarding to another, also if that VM is on a shared network.

Under `control` the VM is on its project's own network.
"""
import time
import types

from rig.requests import rig, share

from linux import Incomplete, now, wait_for


def case():
    world = rig.World(hosts=2, gateways=1)
    api, guests, green = world.api, world.guests, world.green
    share(api, "red", "network", world.red.networks[0], "green")
    as_admin = types.SimpleNamespace(name="admin", networks=(green if rig.CONTROL else world.red).networks, group=green.group)
    first, second = guests.create(as_admin, 20, "h0", project_id="green"), guests.create(green, 21, "h1")
    guests.wait_until_active(first, second)
    floating = api.create("green", "floatingip", floating_network_id=guests.public, port_id=first.port)
    path, address = f"/floatingips/{floating['id']}", floating["floating_ip_address"]
    series = {
        "open TCP in": world.traffic.start(guests.outside, first, "tcp", ip=address),
        "new UDP in": world.traffic.start(guests.outside, first, "udp", ip=address, short=True),
        "open TCP out": world.traffic.start(first, guests.outside, "tcp"),
    }
    if not wait_for(lambda: all(it.answered > 0 for it in series.values()), 10):
        raise Incomplete("the floating IP carries nothing")
    forwarding = {"protocol": "tcp", "external_port": 7000, "internal_port": 7000, "internal_port_id": second.port}
    reply = api.insist("POST", f"{path}/port_forwardings", {"port_forwarding": forwarding}, "green")
    time.sleep(3)
    since = now()
    time.sleep(4)
    dead = [name for name, it in series.items() if it.answered < since]
    shown = api.must("GET", path, who="green")["floatingip"]
    both = shown["port_id"] == first.port and bool(shown["port_forwardings"])
    return both or dead, f"the forwarding got {reply.status}; the address shows both its port and a forwarding: {both}; cut: {dead}"


rig.main(case)
