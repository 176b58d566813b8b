#!/usr/bin/env python3
"""The new programs are installed, and h1's agent has started them before its turn. The operator then restores a backup.

A VM then boots on h1, on a flat network.
Cases: restore, and new-epoch in its place. In the control nothing is restored. MG_LAST has the programs of 0.3.0.
"""

import os
import sys

import tools
from tools import CONTROL, Lab, require, send, wait_for


def case():
    lab = Lab(cable=("h0", "h1"), programs=os.path.abspath(os.environ["MG_LAST"]))
    cloud = lab.cloud
    network = lab.provider("red", "172.30.0.0/24", allocation_pools=[{"start": "172.30.0.10", "end": "172.30.0.99"}])
    machine, first = lab.machine("machine", "172.30.0.200"), lab.vm("red", network, "h0")
    require(lambda: send(first, machine, 3), "the first VM reaches the machine")
    cloud.backup()
    cloud.bin = cloud.nodes["h1"].bin = f"{cloud.project}/bin"
    lab.restart("h1")
    if not CONTROL:
        lab.restore() if sys.argv[1] == "restore" else lab.begin_epoch("new-epoch")
    cloud.command("wait")
    second = lab.vm("red", network, "h1")
    works = bool(wait_for(lambda: send(second, machine, 3), 30))
    return not works, (
        f"the new VM reaches the physical machine within 30 s: {works}; its port is {lab.guests.status(second)}; "
        f"status has the problems {lab.problems()}"
    )


tools.main(case)
