#!/usr/bin/env python3
"""A host joins after the backup, and the fleet file of a restore into an empty store lacks it. The guides say to join it again.

The control takes the backup after the join.
"""
import rig
from rig import joining, ops

from cloud import WORK
from linux import Incomplete, wait_for


def case():
    world = rig.World(hosts=2, gateways=1, later=("h1",))
    cloud, issuer = world.cloud, joining.Issuer(world.cloud)
    fleet = ops.save_fleet(cloud)
    cloud.backup()
    issuer.join("h1")
    if not wait_for(lambda: joining.is_connected(cloud, "h1"), 20, 0.5):
        raise Incomplete("h1 did not join")
    if rig.CONTROL:
        cloud.backup()

    ops.lose_store_disks(cloud)
    ops.run(cloud, f"restore {WORK}/backup --fleet {fleet} --epoch 1000 {cloud.store_flags()}")
    ops.wait_until_open(world)
    print("status:", cloud.status()["problems"])
    tries = []
    while len(tries) < 3 and not (tries and tries[-1].returncode == 0):
        if tries:
            ops.run(cloud, "retire h1 --force")
        tries.append(issuer.join("h1"))
    is_back = wait_for(lambda: joining.is_connected(cloud, "h1"), 10, 0.5)
    return not is_back, f"h1 is {'back' if is_back else 'still out'} after {len(tries)} new tokens; the last join ended with {ops.said(tries[-1])}"


rig.main(case)
