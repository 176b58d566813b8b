#!/usr/bin/env python3
"""A store member's file system fills up, as in CD7, and etcd logs to a file by ETCD_LOG_OUTPUTS.

With `journal` it logs to a stand-in for journald. In the control it logs to standard error.
"""

import os
import pathlib
import sys
import time

from rig import journal, tools

from cloud import Cloud
from linux import sh, spawn

BULKY = {"name": "n" * 250, "description": "d" * 250}
wire = Cloud._wire


def with_a_small_disk(cloud):
    wire(cloud)
    sh(f"mount -t tmpfs -o size=900m none {cloud.nodes['s0'].disk}")


def case():
    Cloud._wire = with_a_small_disk
    if "journal" in sys.argv:
        journal.listen()
    outputs = "systemd/journal" if "journal" in sys.argv else "/run/etcd.log"
    os.environ["ETCD_LOG_OUTPUTS"] = "stderr" if tools.CONTROL else outputs
    lab = tools.Lab(hosts=1, stores=3)
    cloud, disk = lab.cloud, lab.cloud.nodes["s0"].disk

    def write():
        for turn in range(10**6):
            lab.api.call("POST", "/networks", {"networks": [BULKY | {"project_id": f"p{turn % 50}"}] * 100})
            time.sleep(0.1)

    def keep_filling():
        while True:
            sh(f"cat /dev/zero >> {disk}/log", check=False)
            time.sleep(0.05)

    # As in any store that has run for a while, the log is larger than one segment.
    for turn in range(120):
        lab.api.must("POST", "/networks", {"networks": [BULKY | {"project_id": f"q{turn}"}] * 1000})
    spawn(write)
    spawn(keep_filling)
    tools.require(lambda: not cloud.healthy("s0"), "s0 fails", 90)
    time.sleep(15)
    is_given_up = "comes back as a learner" in pathlib.Path(f"{cloud.logs}/s0.log").read_text()
    return is_given_up, f"s0 has given up its sound disk and its vote: {is_given_up}; it says {cloud.health('s0')}"


tools.main(case)
