#!/usr/bin/env python3
"""Which API server a proxy asks for metadata.

restarted: one was restarted a moment ago, and then the other's Nova takes 2 s. The control has no restart.
no_nova:   Nova takes 0.4 s, and one server's Nova is down. In the control Nova takes 0.1 s.
"""

import collections
import http.server
import sys
import time

from rig.services import Incomplete, Lab, curl, now, rig, spawn, wait_for

CALLERS, DELAYS, DOWN = [], collections.Counter(), set()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        CALLERS.append(caller := self.client_address[0])
        if caller not in DOWN:
            time.sleep(DELAYS[caller])
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(b"ok")


def begin():
    """Returns the lab, a guest, the server in use and the other."""
    lab = Lab(hosts=1, proxy=True, nova=lambda at: spawn(http.server.ThreadingHTTPServer(at, Handler).serve_forever))
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    if not wait_for(lambda: all(curl(guest) == "ok 200" for _ in range(3)), 10):
        raise Incomplete("no metadata before the fault")
    return lab, guest, *sorted((lab.cloud.nodes[it] for it in lab.cloud.apis), key=lambda it: it.ip != CALLERS[-1])


def restarted():
    lab, guest, used, other = begin()
    if not rig.CONTROL:
        fault = lab.cloud.kill(used.name)
        if curl(guest) != "ok 200":
            raise Incomplete("no metadata from the other server")
        fault.end()
        lab.well(used.name)
        time.sleep(3)
        used = other
    DELAYS[used.ip], times = 2, []
    for _ in range(6):
        began = now()
        times.append(round(now() - began, 1) if curl(guest) == "ok 200" else 99)
    late = sum(it > 1.5 for it in times)
    return late > 2, f"{late} of 6 requests went to the slow server, beside a healthy one; they took {times} s"


def no_nova():
    _, guest, used, other = begin()
    DELAYS[used.ip] = 0.1 if rig.CONTROL else 0.4
    DOWN.add(other.ip)
    answers = [curl(guest)[-3:] for _ in range(12)]
    failed = sum(it != "200" for it in answers)
    return failed > 1, f"{failed} of 12 requests failed: {answers}"


rig.main({"restarted": restarted, "no_nova": no_nova}[sys.argv[1]])
