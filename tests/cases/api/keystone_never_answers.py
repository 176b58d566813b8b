#!/usr/bin/env python3
"""The calls that reach Keystone within 3 s are never answered, as when its backend dies behind a load balancer.

It then works again. One token is in steady use, as Nova's is. In the control only 0.5 s of calls are lost.
"""

import http.server
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rig
from rig import connectors

GOOD = {"expires_at": "2099-01-01T00:00:00.000000Z", "project": {"id": "red"}, "roles": [{"name": "member"}]}
PATIENCE = 30


def case():
    is_down, lost = threading.Event(), []

    def answer(*_):
        if is_down.is_set():
            lost.append(1)
            time.sleep(300)
        return 200, {"token": GOOD}

    http.server.ThreadingHTTPServer.request_queue_size = 256
    connectors.serve(5000, answer)
    flags = {"api": "--keystone-url http://10.0.0.254:5000/v3"}
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags=flags)

    def ask(token="steady", timeout=150):
        began, headers = time.monotonic(), {"X-Auth-Token": token}
        reply = world.api.call("POST", "/networks", {"network": {}}, server="a0", headers=headers, timeout=timeout)
        return reply.status, round(time.monotonic() - began, 1)

    ask()
    time.sleep(2.5)
    is_down.set()
    threading.Timer(0.5 if rig.CONTROL else 3, is_down.clear).start()
    pool = ThreadPoolExecutor(20)
    for _ in range(16):
        pool.submit(ask)
        time.sleep(0.25)
    other = ask("another")
    time.sleep(1)
    status, took = ask(timeout=PATIENCE)
    return took > 5, (
        f"Keystone lost {len(lost)} calls; once it is well, another token's write gets {other}, "
        f"and a new write with the steady token gets {status or 'no answer'} in {took} s"
    )


rig.main(case)
