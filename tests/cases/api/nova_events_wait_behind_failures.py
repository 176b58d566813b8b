#!/usr/bin/env python3
"""Events that wait behind those of suspects. Cases: short_outage, dead_cell. A listener answers in Nova's place."""

import socketserver
import sys
import threading
import time
import types
import uuid

from rig import connectors
from rig.connectors import rig, wait_for

from guests import Guest

socketserver.TCPServer.request_queue_size = 512


class Scene:
    """Red has a network with many servers. Blue's VM is bound, and yet to boot."""

    def __init__(self, answer, count):
        self.plugged, self.requests = threading.Event(), 0
        self.servers = {str(uuid.uuid4()) for _ in range(count)}

        def listen(_method, _path, body, _headers):
            events = body["events"]
            self.requests += 1
            if (status := answer(events)) != 200:
                return status, {}
            if any(it["name"] == "network-vif-plugged" for it in events):
                self.plugged.set()
            return 200, {"events": [it | {"code": 200} for it in events]}

        connectors.serve(8774, listen)
        self.world = world = rig.World(stores=1, hosts=1, gateways=1, flags=connectors.NOVA_FLAGS)
        api = world.api
        api.must("PUT", "/quotas/red", {"quota": {"port": -1}})
        self.network = api.create("red", "network")["id"]
        ports = [{"network_id": self.network, "device_id": it, "device_owner": "compute:nova"} for it in self.servers]
        for at in range(0, count, 250):
            api.must("POST", "/ports", {"ports": ports[at : at + 250]}, "red")
        network = api.create("blue", "network")["id"]
        api.create("blue", "subnet", network_id=network, ip_version=4, cidr="10.7.0.0/24")
        port = api.create("blue", "port", network_id=network, device_id=str(uuid.uuid4()), device_owner="compute:nova")
        self.guest = guest = Guest(types.SimpleNamespace(name="blue"), 1, 0)
        guest.port, guest.mac, guest.ip = port["id"], port["mac_address"], port["fixed_ips"][0]["ip_address"]
        guest.router_ip = "10.7.0.1"
        world.guests.bind(guest, "h0")

    def change_reds_servers(self):
        slaac = {"ip_version": 6, "cidr": "fd00::/64", "ipv6_address_mode": "slaac"}
        self.world.api.create("red", "subnet", network_id=self.network, **slaac)

    def boot(self):
        self.world.guests.boot(self.guest, "h0")
        self.world.guests.wait_until_active(self.guest)

    def verdict(self, allowed, limit):
        began, before = time.monotonic(), self.requests
        came = "came" if wait_for(self.plugged.is_set, limit) else "had not come"
        took = time.monotonic() - began
        return (
            took > allowed,
            f"blue's plug {came} {took:.0f} s and {self.requests - before} requests after Nova was back",
        )


def short_outage():
    """Nova answers 503 for 4 s, in which red adds a subnet and blue's VM boots. In the control red does nothing.
    Nova has 8 workers, and takes 100 ms for a request and 2 ms for each event."""
    down, workers = threading.Event(), threading.Semaphore(8)

    def answer(events):
        if down.is_set():
            return 503
        with workers:
            time.sleep(0.1 + 0.002 * len(events))
        return 200

    scene = Scene(answer, 3000)
    down.set()
    if not rig.CONTROL:
        scene.change_reds_servers()
    time.sleep(3)
    scene.boot()
    time.sleep(1)
    down.clear()
    return scene.verdict(10, 120)


def dead_cell():
    """Requests that name one of red's 300 servers hang, since their cell is down. Later Nova answers one request with
    503, which has blue's plug. In the control red's servers have no events. Nova waits 300 s for a plug."""
    failed = threading.Event()

    def answer(events):
        if any(it["server_uuid"] in scene.servers for it in events):
            time.sleep(25)
            return 504
        if not failed.is_set():
            failed.set()
            spawn_end.start()
        return 200 if back.is_set() else 503

    back = threading.Event()
    spawn_end = threading.Timer(1, back.set)
    scene = Scene(answer, 300)
    if not rig.CONTROL:
        scene.change_reds_servers()
        time.sleep(45)
    scene.boot()
    back.wait(30)
    return scene.verdict(45, 310 if "long" in sys.argv else 60)


rig.main(connectors.chosen([short_outage, dead_cell]))
