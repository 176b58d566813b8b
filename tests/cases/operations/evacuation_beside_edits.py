#!/usr/bin/env python3
"""`meshgate evacuate` empties a host, although a member keeps renaming its port there. In the control it renames a port elsewhere.

With `previous`, all run MG_LAST. With `old_servers`, only the command is new.
"""

import collections
import itertools
import os
import sys
import time

import rig
from rig import tools
from rig.crowds import option
from rig.tools import CONTROL

from linux import spawn


def case():
    old = {"programs": os.environ["MG_LAST"]} if {"previous", "old_servers"} & set(sys.argv) else {}
    lab = tools.Lab(hosts=3, **old)
    if "old_servers" in sys.argv:
        lab.cloud.bin = f"{rig.PROJECT}/bin"
    network = lab.network("red", "172.20.0.0/22").id
    own, other = (lab.api.create("admin", "port", network_id=network, project_id="red", **{"binding:host_id": it})["id"] for it in ("h0", "h2"))
    statuses, names = collections.Counter(), itertools.count()

    def rename():
        while True:
            statuses[lab.api.call("PUT", f"/ports/{other if CONTROL else own}", {"port": {"name": str(next(names))}}, "red").status] += 1
            time.sleep(option("gap", 0.0))

    for _ in range(option("clients", 2)):
        spawn(rename)
    began, failed = time.monotonic(), []
    for _ in range(10):
        time.sleep(0.3)
        host = lab.api.must("GET", f"/ports/{own}")["port"]["binding:host_id"]
        done = lab.run(f"evacuate {host} --to {'h1' if host == 'h0' else 'h0'}")
        failed += [done.said] * bool(done.returncode)
    bindings = [(it["host"], it["status"]) for it in lab.api.must("GET", f"/ports/{own}/bindings")["bindings"]]
    return failed, f"{len(failed)} of 10 evacuations failed {failed[-1:]}; bindings {bindings}; edits in {time.monotonic() - began:.0f} s: {dict(statuses)}"


rig.main(case)
