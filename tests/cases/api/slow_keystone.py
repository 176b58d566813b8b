#!/usr/bin/env python3
"""Keystone's tokens. Cases: late_answer, one_domain_hangs. A small server answers in Keystone's place."""

import socketserver
import threading
import time

from rig import connectors
from rig.connectors import Incomplete, rig

from linux import spawn

socketserver.TCPServer.request_queue_size = 512
TOKEN = {
    "expires_at": "2099-01-01T00:00:00.000000Z",
    "project": {"id": "red"},
    "roles": [{"name": "member"}],
    "user": {"name": "u"},
}


def begin(answer):
    connectors.serve(5000, lambda _method, _path, _body, headers: answer(headers["X-Subject-Token"]))
    flags = {"api": "--keystone-url http://10.0.0.254:5000/v3"}
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags=flags)

    def ask(token, method="GET", body=None, timeout=60):
        headers = {"X-Auth-Token": token}
        return world.api.call(method, "/networks", body, server="a0", headers=headers, timeout=timeout).status

    return ask


def late_answer():
    """One answer of Keystone's is 10 s late, and its token is revoked meanwhile. In the control it is on time."""
    revoked, asked = threading.Event(), threading.Event()

    def answer(token):
        if token == "leaked" and revoked.is_set():
            return 401, {}
        if token == "leaked":
            asked.set()
            time.sleep(0 if rig.CONTROL else 10)
        return 200, {"token": TOKEN}

    ask = begin(answer)
    spawn(lambda: ask("leaked"))
    asked.wait(10)
    revoked.set()
    began, writes = time.monotonic(), []

    def other_user():
        while True:
            ask("other")
            time.sleep(0.2)

    spawn(other_user)
    time.sleep(3.5)
    while (sent := time.monotonic() - began) < 14:
        writes.append((round(sent, 1), ask("leaked", "POST", {"network": {}})))
        time.sleep(0.3)
    return any(it != 401 for _, it in writes), f"writes, by the seconds from the revocation to their start: {writes}"


def one_domain_hangs():
    """Checks of one token hang, as when its domain's LDAP server is dead. Its holder sends 40 requests, or one in the
    control. Another user comes through the same proxy, and Keystone answers that one's checks at once."""

    def answer(token):
        time.sleep(600 if token == "ldap" else 0)
        return 200, {"token": TOKEN}

    ask = begin(answer)
    if ask("nova") != 200:
        raise Incomplete("the good token does not work")
    for _ in range(1 if rig.CONTROL else 40):
        spawn(lambda: ask("ldap", timeout=600))
        time.sleep(0.02)
    for _ in range(16):
        time.sleep(0.5)
        if (status := ask("nova", timeout=40)) != 200:
            return True, f"the other user, who was at work before, got {status or 'no answer in 40 s'}"
    return False, "the other user's 16 requests were answered"


rig.main(connectors.chosen([late_answer, one_domain_hangs]))
