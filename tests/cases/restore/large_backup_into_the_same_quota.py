#!/usr/bin/env python3
"""A store that is 88% full is backed up, loses its disks, and is restored with the same --quota-mib.

In the control the disks are not lost, so the same backup goes beside the old epoch, which needs twice the room.
"""

from rig import tools
from rig.tools import CONTROL, WORK, Lab

QUOTA_MIB = 32


def percent_full(lab):
    return 100 * max(it["size_bytes"] for it in lab.cloud.status()["store"]) // (QUOTA_MIB << 20)


def case():
    lab = Lab(flags={"store": f"--quota-mib {QUOTA_MIB}"})
    while (full := percent_full(lab)) < 88:
        network = lab.api.create("admin", "network", project_id=f"p{next(lab.numbers)}")["id"]
        lab.api.create("admin", "subnet", network_id=network, ip_version=4, cidr="10.5.0.0/20")
        lab.api.must("POST", "/ports?fields=id", {"ports": [{"network_id": network, "binding:host_id": "h1"}] * 500})
    lab.cloud.backup()
    if not CONTROL:
        lab.lose_store_disks()
    done = lab.run(f"restore {WORK}/backup --replace --epoch 1000 {lab.cloud.rebuild_flags()}")
    return done.returncode or not lab.opens(), f"the store was {full}% full; the restore ended with {done.said}"


tools.main(case)
