#!/usr/bin/env python3
"""Under API servers of 0.3.0, red's flat network goes to green after a backup. Green's host is cut off, and green deletes all.

The new programs restore the backup, and red boots a VM on an upgraded host. In the control green deletes nothing.
MG_LAST has the programs of 0.3.0.
"""

import os
import time

from tools import CONTROL, Lab, main, send


def case():
    lab = Lab(cable=("h0", "h1"), programs=os.path.abspath(os.environ["MG_LAST"]))
    cloud, red = lab.cloud, lab.provider("red", "172.30.0.0/24")
    cloud.backup()
    lab.api.must("DELETE", f"/networks/{red.id}")
    green = lab.provider("green", "172.30.0.0/24", allocation_pools=[{"start": "172.30.0.100", "end": "172.30.0.110"}])
    stranger = lab.vm("green", green, "h0")
    cloud.bin = cloud.nodes["h1"].bin = f"{cloud.project}/bin"
    lab.restart("h1")
    cloud.cut("h0", cloud.relays)
    time.sleep(4)
    for path in [] if CONTROL else [f"/ports/{stranger.port}", f"/networks/{green.id}"]:
        lab.api.must("DELETE", path)
    lab.restore()
    time.sleep(2)
    own = lab.vm("red", red, "h1")
    time.sleep(2)
    arrived = len(send(own, stranger))
    return arrived, f"green's VM got {arrived} of red's 20 datagrams"


main(case)
