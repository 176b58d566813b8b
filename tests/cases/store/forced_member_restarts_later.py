#!/usr/bin/env python3
"""A forced member dies before there is a majority. The others recover, and machines join. Its later restart must change nothing.

In the control that member has not been forced.
"""
import time

import rig
from rig import joining, ops

from cloud import WORK
from linux import Incomplete, wait_for


def force(cloud, name, flags):
    def is_obeyed():
        order = f"force-start --member {cloud.nodes[name].ip}:2379 --credentials {WORK}/s0/keys/credentials {flags}"
        return "force-start" in cloud.health(name)[1] and ops.run(cloud, order).returncode == 0

    if not wait_for(is_obeyed, 30, 0.5):
        raise Incomplete(f"{name} could not be forced: {cloud.health(name)}")


def recover(cloud, fleet):
    """Two members reboot beside a dead one. Returns the fault that keeps s0 down."""
    dead = cloud.kill("s2")
    for fault in [cloud.reboot(name) for name in ("s0", "s1")]:
        fault.end()
    if not rig.CONTROL:
        force(cloud, "s0", f"--fleet {fleet}")
    down = cloud.kill("s0")
    dead.end()
    force(cloud, "s1", f"--fleet {fleet}")
    return down


def case(recover=recover):
    world = rig.World(hosts=2, gateways=2, later=("h1", "g1"))
    cloud, guests = world.cloud, world.guests
    down = recover(cloud, ops.save_fleet(cloud))

    def epoch():
        return cloud.status()["revision"] >> 40

    if not wait_for(epoch, 70, 0.5):
        raise Incomplete("no epoch began")
    ops.wait_until_open(world)
    cloud.join("h1", "g1")
    old, new = guests.create(world.red, 20, "h0"), guests.create(world.red, 21, "h1")
    calls = world.traffic.start(old, new, short=True)
    if not ops.answered(calls, 20):
        raise Incomplete("the new host's VM does not answer")

    before = epoch()
    down.end()
    if not wait_for(lambda: cloud.healthy("s0"), 60, 0.5):
        raise Incomplete(f"s0 did not come back: {cloud.health('s0')}")
    time.sleep(3)
    ops.wait_until_open(world, 80)
    time.sleep(4)
    out = [name for name in ("h1", "g1") if not joining.is_connected(cloud, name)]
    logged = [line.split("changes=")[1].strip() for name in cloud.stores for line in open(f"{cloud.logs}/{name}.log") if "changes=" in line]
    return out or epoch() != before, f"s0's restart took the epoch from {before} to {epoch()}; out of service: {out}; h1's VM answers: {ops.answered(calls, 5)}; the supervisors logged {logged}"


if __name__ == "__main__":
    rig.main(case)
