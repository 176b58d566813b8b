#!/usr/bin/env python3
"""A host joins between two backups, and is then retired. The store is lost, and the older backup is restored with the right fleet file.
The operator then finds the newer backup, and restores it over the open store, which needs no fleet file. The control gives one.

unlisted: it is that fleet file which retires the host, by leaving it out.
afresh:   `meshgate retire` does, but the store was also lost once before, and started afresh.
"""

import sys
import time

import rig
from rig import ops

from cloud import WORK


def case():
    world = rig.World(hosts=2, gateways=1, stores=1, later=("h1",))
    cloud = world.cloud
    cloud.backup("older")
    cloud.join("h1")
    world.guests.wait_until_active(world.guests.create(world.red, 20, "h1"))
    cloud.backup("newer")
    if "afresh" in sys.argv:
        ops.lose_store_disks(cloud)
        cloud.command(f"new-epoch --epoch 990 {cloud.rebuild_flags()}")
        ops.wait_until_open(world)
    if "unlisted" in sys.argv:
        cloud.in_service.remove("h1")
    else:
        cloud.retire("h1", "--force")
    time.sleep(4)
    ops.lose_store_disks(cloud)
    ops.run(cloud, f"restore {WORK}/older --epoch 1000 {cloud.rebuild_flags()}")
    ops.wait_until_open(world)
    time.sleep(8)
    before = [it["name"] for it in cloud.status()["hosts"]]
    done = ops.run(
        cloud,
        f"restore {WORK}/newer --replace --epoch 1010 {cloud.rebuild_flags() if rig.CONTROL else cloud.store_flags()}",
    )
    ops.wait_until_open(world)
    time.sleep(12)
    status = cloud.status()
    after = {it["name"]: it["connected"] for it in status["hosts"]}
    return (
        "h1" in after,
        f"hosts before: {before}; the restore exits with {done.returncode}; connected now: {after}; problems: {status['problems']}",
    )


rig.main(case)
