#!/usr/bin/env python3
"""An operator's slips that a program can see. Cases: retire, init."""

import sys
import time

from rig import tools
from rig.tools import CONTROL, Lab


def retire():
    """A gateway that hears no relay is to be retired. In the control it has just been killed."""
    lab = Lab()
    lab.cloud.cut("g0", lab.cloud.relays)
    time.sleep(8)
    if CONTROL:
        lab.cloud.kill("g0")
    done = lab.run("retire g0")
    return bool(done.returncode) == CONTROL, done.said


def init():
    """The store and the API servers have lost their disks, and no relay runs. In the control the relays do."""
    lab = Lab()
    cloud = lab.cloud
    relays = [cloud.kill(name) for name in cloud.relays]
    servers = [cloud.reboot(name, "empty") for name in cloud.apis]
    lab.lose_store_disks()
    for fault in servers + relays * CONTROL:
        fault.end()
    time.sleep(7)
    done = lab.run("init")
    return not done.returncode, done.said


tools.main(globals()[sys.argv[1]])
