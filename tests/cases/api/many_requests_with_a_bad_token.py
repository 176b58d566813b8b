#!/usr/bin/env python3
"""Many requests have one token that gets no good answer. Cases: revoked, outage. A small server answers as Keystone."""

import collections
import http.server
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import connectors
from rig.connectors import rig

GOOD = {"expires_at": "2099-01-01T00:00:00.000000Z", "project": {"id": "red"}, "roles": [{"name": "member"}]}
CALL_TIME, REQUESTS = 0.25, 100


def crowd(status):
    calls = []

    def answer(_method, _path, _body, headers):
        if headers["X-Subject-Token"] != "shared":
            time.sleep(CALL_TIME)
            return 200, {"token": GOOD}
        calls.append(1)
        time.sleep(CALL_TIME)
        return (200, {"token": GOOD}) if rig.CONTROL else (status, {})

    http.server.ThreadingHTTPServer.request_queue_size = 256
    connectors.serve(5000, answer)
    flags = {"api": "--keystone-url http://10.0.0.254:5000/v3"}
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags=flags)

    def ask(_):
        began, token = time.monotonic(), {"X-Auth-Token": "shared"}
        reply = world.api.call("POST", "/networks", {"network": {}}, server="a0", headers=token, timeout=90)
        return reply.status, time.monotonic() - began

    def another_user():
        while "alone" not in sys.argv:
            world.api.call("GET", "/networks", server="a0", headers={"X-Auth-Token": "another"})
            time.sleep(0.2)

    threading.Thread(target=another_user, daemon=True).start()
    with ThreadPoolExecutor(REQUESTS) as pool:
        statuses, times = zip(*pool.map(ask, range(REQUESTS)), strict=True)
    late = sum(it > 5 + CALL_TIME for it in times)
    return late, (
        f"Keystone answers each of {len(calls)} calls in {CALL_TIME} s; {late} of {REQUESTS} writes are late, "
        f"the last after {max(times):.1f} s; they got {dict(collections.Counter(statuses))}"
    )


def revoked():
    """The token has expired or been revoked. In the control it is good."""
    return crowd(401)


def outage():
    """Keystone answers 503. In the control it works."""
    return crowd(503)


rig.main(connectors.chosen([revoked, outage]))
