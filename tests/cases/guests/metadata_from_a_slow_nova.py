#!/usr/bin/env python3
"""Nova takes 0.4 s for an answer, and one of two API servers is dead. In the control Nova takes 0.1 s.

With `previous`, all run MG_LAST.
"""

import http.server
import os
import sys
import time

from rig.services import Incomplete, Lab, curl, now, rig, spawn, wait_for

PROGRAMS = {"programs": os.environ["MG_LAST"]} if "previous" in sys.argv else {}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(0.1 if rig.CONTROL else 0.4)
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(b"ok")


def nova(address):
    spawn(http.server.ThreadingHTTPServer(address, Handler).serve_forever)


def case():
    lab = Lab(hosts=1, proxy=True, nova=nova, **PROGRAMS)
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    if not wait_for(lambda: curl(guest) == "ok 200", 10):
        raise Incomplete("no metadata before the fault")
    lab.cloud.cut("a1")
    times = []
    for _ in range(8):
        began = now()
        answer = curl(guest)
        times.append(round(now() - began, 1) if answer == "ok 200" else 99)
    late = sum(it > 1.5 for it in times)
    return late > 1, f"{late} of 8 requests waited for the dead server; they took {times} s"


rig.main(case)
