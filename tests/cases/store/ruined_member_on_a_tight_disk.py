#!/usr/bin/env python3
"""A store member's database is ruined, so that its etcd keeps exiting, while its file system has 100 MiB free.

It should be replaced. In the control it has 200 MiB free. With `journal` it logs to a stand-in for journald.
"""

import os
import shutil
import sys
import time

from rig import journal, tools

from cloud import Cloud
from linux import sh, wait_for

wire = Cloud._wire


def with_a_small_disk(cloud):
    wire(cloud)
    sh(f"mount -t tmpfs -o size=450m none {cloud.nodes['s0'].disk}")


def case():
    Cloud._wire = with_a_small_disk
    cloud = tools.Lab(hosts=1, stores=3).cloud
    disk = cloud.nodes["s0"].disk
    if "journal" in sys.argv:
        journal.listen()
        os.environ["ETCD_LOG_OUTPUTS"] = "systemd/journal"
    stopped = cloud.kill("s0")
    time.sleep(2)
    sh(f"dd if=/dev/urandom of=$(find {disk} -name db) bs=16k count=1 conv=notrunc")
    sh(f"fallocate -l {shutil.disk_usage(disk).free - ((200 if tools.CONTROL else 100) << 20)} {disk}/other")
    stopped.end()
    is_back = wait_for(lambda: cloud.healthy("s0"), 30)
    return not is_back, f"it serves within 30 s: {is_back}; it says {cloud.health('s0')}"


tools.main(case)
