#!/usr/bin/env python3
"""A host is retired. The store is lost, and `new-epoch` starts afresh. A new machine takes that name, and the retired one is switched on.

In the control the store is not lost before `new-epoch`.
"""
import shutil
import time

import rig
from rig import joining, ops

from cloud import WORK
from linux import wait_for


def case():
    world = rig.World(tenants=False, hosts=2, gateways=1)
    cloud, api = world.cloud, world.api
    cloud.stop("h1")
    cloud.retire("h1", "--force")
    fleet = ops.save_fleet(cloud)
    time.sleep(2)

    if not rig.CONTROL:
        ops.lose_store_disks(cloud)
    ops.run(cloud, f"new-epoch --fleet {fleet} --epoch 1000 {cloud.store_flags()}")
    ops.wait_until_open(world)
    time.sleep(5)
    ops.run(cloud, f"enrol h1 --tunnel 10.0.4.99:6081 --out {WORK}/new-machine")
    network = api.create("red", "network")["id"]
    api.create("admin", "port", network_id=network, **{"binding:host_id": "h1"})

    shutil.rmtree(cloud.nodes["h1"].memory)
    cloud.start("h1")  # with the certificate from before its retirement
    is_served = wait_for(lambda: joining.is_connected(cloud, "h1"), 10, 0.5)
    time.sleep(1)
    held = (cloud.ask("h1", "versions") or {}).get("tenants", [])
    return is_served, f"a relay serves the retired machine: {is_served}; it holds {len(held)} tenants, with the fleet; status has the problems {cloud.status()['problems']}"


rig.main(case)
