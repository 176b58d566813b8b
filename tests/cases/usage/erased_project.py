#!/usr/bin/env python3
"""While the billing server is down, a new project runs VMs, and a restore erases it. In the control it is in the backup.

With `wiped`, the store has lost its disks before that restore.
"""

import sys
import time

from rig import tools


def case():
    lab = tools.Lab()
    cloud = lab.cloud
    lab.run("usage")
    down, cloud.apis = cloud.kill("a0"), ["a1"]
    cloud.backup()
    network = lab.network("spare", "172.20.1.0/24")
    if tools.CONTROL:
        cloud.backup()
    tools.send(lab.vm("spare", network, "h0"), lab.vm("spare", network, "h1"))
    fleet = tools.save_fleet(lab)
    if "wiped" in sys.argv:
        lab.lose_store_disks()
    tools.restore(lab, f"--replace {fleet}")
    down.end()
    lab.well("a0")
    time.sleep(2)
    bills = [lab.api.must("GET", "/meshgate/v1/usage", server=it) for it in ("a0", "a1")]
    own, other = ({row["project"]: row["inside"]["sent_bytes"] for row in it["rows"]} for it in bills)
    return own != other, f"that server bills {own}, with the gaps {bills[0]['gaps']}; the other bills {other}"


tools.main(case)
