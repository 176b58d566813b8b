#!/usr/bin/env python3
"""One store member is dead. Another's file system is full for some seconds, and then has room again. Nothing reboots.

In the control that member's supervisor is killed for as long instead.
"""

import time

from rig import tools
from rig.tools import CONTROL, Lab, now, require, sh, wait_for

from cloud import Cloud
from linux import spawn

BULKY = {"name": "n" * 250, "description": "d" * 250}
wire = Cloud._wire


def with_a_small_disk(cloud):
    wire(cloud)
    sh(f"mount -t tmpfs -o size=450m none {cloud.nodes['s0'].disk}")


def case():
    Cloud._wire = with_a_small_disk
    lab = Lab(hosts=1, stores=3)
    cloud, saved = lab.cloud, [0]

    def write():
        for turn in range(10**6):
            if lab.api.call("POST", "/networks", {"networks": [BULKY | {"project_id": f"p{turn % 50}"}] * 100}).ok:
                saved[0] = now()
            time.sleep(0.1)

    spawn(write)
    cloud.kill("s2")
    time.sleep(3)
    fault = cloud.kill("s0") if CONTROL else cloud.fill_disk("s0")
    require(lambda: now() > saved[0] + 4, "writes stop", 90)
    time.sleep(10)
    fault.end()
    ended = now()
    resumed = wait_for(lambda: saved[0] > ended, 60)
    return not resumed, f"writes resume within 60 s: {resumed}; s0 says {cloud.health('s0')}"


tools.main(case)
