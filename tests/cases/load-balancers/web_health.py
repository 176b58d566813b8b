#!/usr/bin/env python3
"""What a proxy makes of its members' health, when its checks cannot end."""

import socket
import time
from collections import Counter

from rig import play
from rig.web import CONTROL, LBAAS, Crowd, Site, http, pool

import webs
from linux import open_socket, spawn

MONITOR = {"type": "HTTP", "url_path": "/health", "max_retries_down": 2}


def both_away() -> tuple[bool, str]:
    """A host's agent and supervisor are both stopped for 5 s. In the control only the agent is."""
    site = Site(hosts=3, marked="h1 h2")
    network = site.dual(1)
    monitor = MONITOR | {"delay": 1, "timeout": 1, "max_retries": 8}
    made = site.tree(network, http(pool(site.member(network, "h0", "shop"), healthmonitor=monitor)))
    crowd = Crowd("outside", made["public"])
    if not CONTROL:
        site.web.kill("h1")
    fault = site.cloud.kill("h1")
    time.sleep(5)
    fault.end()
    if not CONTROL:
        site.web.start("h1")
    time.sleep(13)
    seen = Counter(it[2].status for it in crowd.take())
    return 503 in seen, f"beside a sound member, clients get {dict(seen)}"


def hung() -> tuple[bool, str]:
    """A member hangs, while another's weight is edited more often than a check times out. The control has no edits."""
    site = Site(hosts=2)
    network = site.dual(1)
    good, bad, hangs, held = site.member(network, "h0", "good"), site.guest(network, "h0"), [], []
    listener = open_socket(bad.ns, socket.SOCK_STREAM)
    listener.bind(("", 8080))
    listener.listen(512)

    def serve() -> None:
        while True:
            held.append(connection := listener.accept()[0])
            if not hangs:
                connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")

    spawn(serve)
    monitor = MONITOR | {"delay": 5, "timeout": 4, "max_retries": 2}
    made = site.tree(network, http(pool(good, bad, healthmonitor=monitor), timeout_member_data=1000))
    hangs.append(True)
    path = f"pools/{made['pools'][0]['id']}/members"
    other = next(it["id"] for it in site.api.must("GET", f"{LBAAS}/{path}")["members"] if it["address"] == good.ip)
    for number in range(15):
        if not CONTROL:
            site.edit(made, "PUT", f"{path}/{other}", member={"weight": 2 - number % 2})
        time.sleep(2.5)
    seen = Counter(webs.Browser("outside", made["public"]).get().status for _ in range(12))
    return set(seen) != {200}, f"long after it hung, clients get {dict(seen)}"


play(both_away, hung)
