#!/usr/bin/env python3
"""A store member's file system fills up. Then another member dies, and the first has room again. Nothing reboots.

In the control the other member dies first.
"""

import time

from rig import tools

from cloud import Cloud
from linux import now, sh, spawn, wait_for

BULKY = {"name": "n" * 250, "description": "d" * 250}
wire = Cloud._wire


def with_a_small_disk(cloud):
    wire(cloud)
    sh(f"mount -t tmpfs -o size=450m none {cloud.nodes['s0'].disk}")


def case():
    Cloud._wire = with_a_small_disk
    lab = tools.Lab(hosts=1, stores=3)
    cloud, saved = lab.cloud, [0]

    def write():
        for turn in range(10**6):
            if lab.api.call("POST", "/networks", {"networks": [BULKY | {"project_id": f"p{turn % 50}"}] * 100}).ok:
                saved[0] = now()
            time.sleep(0.1)

    spawn(write)
    if tools.CONTROL:
        cloud.kill("s2")
        time.sleep(3)
    full = cloud.fill_disk("s0")

    def keep_filling():
        while full in cloud.faults:
            sh(f"cat /dev/zero >> {cloud.nodes['s0'].disk}/log", check=False)
            time.sleep(0.05)
        sh(f"rm {cloud.nodes['s0'].disk}/log")

    spawn(keep_filling)
    tools.require(lambda: not cloud.healthy("s0"), "s0 fails", 90)
    time.sleep(10)
    if not tools.CONTROL:
        cloud.kill("s2")
    time.sleep(3)
    full.end()
    ended = now()
    resumed = wait_for(lambda: saved[0] > ended, 60)
    return not resumed, f"writes resume within 60 s: {resumed}; s0 says {cloud.health('s0')}"


tools.main(case)
