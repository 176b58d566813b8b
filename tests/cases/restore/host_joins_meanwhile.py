#!/usr/bin/env python3
"""A host joins while `meshgate restore --replace --fleet FILE` waits for its minute. Without --retire it may not be retired.

The control lets it join just before the command, which then refuses the file.
"""
import time

import rig
from rig import joining, ops

from cloud import WORK
from linux import Incomplete


def case():
    world = rig.World(hosts=2, gateways=1, later=("h1",))
    cloud, guests, issuer = world.cloud, world.guests, joining.Issuer(world.cloud)
    cloud.backup()
    fleet = ops.save_fleet(cloud)
    while time.time() % 60 > 45:
        time.sleep(1)

    def join():
        if issuer.join("h1").returncode == 0:
            guests.wait_until_active(guests.create(world.red, 20, "h1"))
            return True

    has_joined = rig.CONTROL and join()
    restore = ops.begin(cloud, f"restore {WORK}/backup --replace --fleet {fleet} {cloud.store_flags()}")
    first = restore.stdout.readline()
    if not rig.CONTROL:
        if "Waiting" not in first:
            raise Incomplete(f"the restore did not wait: {first}")
        has_joined = join()
    text = " ".join((first + restore.stdout.read()).split())
    is_enrolled = '"h1"' in cloud.command("fleet").stdout
    return has_joined and not is_enrolled, f"h1 joined: {has_joined}; it is still enrolled: {is_enrolled}; restore ended with exit {restore.wait()}: {text}"


rig.main(case)
