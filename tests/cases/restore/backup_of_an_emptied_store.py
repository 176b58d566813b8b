#!/usr/bin/env python3
"""The daily `meshgate backup` runs once more after the store has lost its disks. The good backup must survive that."""
import os

import rig
from rig import ops

from cloud import WORK


def case():
    world = rig.World(hosts=1, gateways=1)
    cloud, api, file = world.cloud, world.api, f"{WORK}/today.backup"
    networks = {it["id"] for it in api.must("GET", "/networks")["networks"]}
    ops.run(cloud, f"backup {file} {cloud.store_flags()}")
    fleet, size = ops.save_fleet(cloud), os.path.getsize(file)

    ops.lose_store_disks(cloud)
    ops.wait_for(lambda: api.call("GET", "/networks").status == 503, 10)
    ops.run(cloud, "fleet")  # which is refused, so `> fleet.new && mv` keeps the good file
    second = None if rig.CONTROL else ops.run(cloud, f"backup {file} {cloud.store_flags()}")

    ops.run(cloud, f"restore {file} --fleet {fleet} --epoch 1000 {cloud.store_flags()}")
    ops.wait_until_open(world)
    left = networks & {it["id"] for it in api.must("GET", "/networks")["networks"]}
    evidence = f"the restore brought back {len(left)} of {len(networks)} networks; the file went from {size} to {os.path.getsize(file)} bytes"
    return left != networks, evidence + (f"; the second backup ended with {ops.said(second)}" if second else "")


rig.main(case)
