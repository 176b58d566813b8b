#!/usr/bin/env python3
"""The billing server's time of day is off by each of the given minutes in turn, for some seconds, and then right."""

import json
import shutil
import sys
import time

import rig
from rig import services


def hour(seconds):
    return time.strftime("%Y-%m-%dT%H:00Z", time.gmtime(seconds))


def case():
    lab = services.Lab(hosts=1, flags={"api": "--usage-interval-s 5"})
    cloud, node = lab.cloud, lab.cloud.nodes["a0"]
    # Its time zone, so to speak, puts the case in the middle of an hour.
    zone = int(1800 - time.time() % 3600)

    def set_clock(minutes):
        node.clock = f"{zone + 60 * minutes:+}"
        lab.restart("a0")

    def bill(hours):
        start = time.time() + zone + 3600 * hours
        usage = json.loads(cloud.command(f"usage --from {hour(start)} --to {hour(start + 3600)} --json").stdout)
        return sum(it["outside"]["sent_bytes"] for it in usage["rows"]), usage["gaps"] + usage["silent_hosts"]

    cloud.stop("a0")
    shutil.rmtree(f"{node.disk}/data")
    set_clock(0)
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    sent = 0
    for minutes in [0, *(int(it) for it in sys.argv[1:] if it != "control"), 0]:
        set_clock(minutes)
        time.sleep(1)
        sent += services.send(red, count=100)[0]
        lab.usage()
    (present, warnings), past = bill(0), [bill(it)[0] for it in (-2, -1)]
    return present != sent, (
        f"of {sent} bytes the present hour's bill has {present}, with the warnings {warnings}; "
        f"the two hours before, which had ended, have {past}"
    )


rig.main(case)
