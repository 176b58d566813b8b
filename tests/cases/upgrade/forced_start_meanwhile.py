#!/usr/bin/env python3
"""A forced start during an upgrade. MG_LAST names the programs of the last release."""
import os
import signal
import sys
import time

import rig
from rig import joining, ops

from cloud import WORK
from linux import Incomplete, wait_for

NEW = f"{rig.PROJECT}/bin"


def epoch(cloud):
    return cloud.status()["revision"] >> 40


def force(cloud, name, fleet):
    order = f"force-start --member {cloud.nodes[name].ip}:2379 --credentials {WORK}/s0/keys/credentials --fleet {fleet}"
    if not wait_for(lambda: "force-start" in cloud.health(name)[1] and ops.run(cloud, order).returncode == 0, 30, 0.5):
        raise Incomplete(f"{name} could not be forced: {cloud.health(name)}")


def dropped():
    """Two members are upgraded, and the leader is to come last. It dies, another reboots, and that one is forced to start.

    Its supervisor is slow for 12 s. In the control the leader has the new release too.
    """
    world = rig.World(tenants=False, hosts=2, gateways=1, programs=NEW if rig.CONTROL else ops.previous_release())
    cloud = world.cloud
    leader = cloud.leader()
    forced, other = (it for it in cloud.stores if it != leader)
    cloud.bin = NEW
    for name in (forced, other):
        ops.replace(cloud, name, NEW)
    cloud.in_service.remove("h1")
    fleet = cloud.fleet_flag().split()[1]
    time.sleep(1)
    down = cloud.reboot(forced)
    world.api.create("red", "network")
    cloud.kill(leader)
    down.end()
    time.sleep(3)
    force(cloud, forced, fleet)
    for _ in range(200):
        os.kill(cloud.nodes[forced].process.pid, signal.SIGSTOP)
        time.sleep(0.06)
        os.kill(cloud.nodes[forced].process.pid, signal.SIGCONT)
        time.sleep(0.001)

    def is_dropped():
        return "is not obeyed" in open(f"{cloud.logs}/{forced}.log").read()

    wait_for(lambda: is_dropped() or epoch(cloud), 70, 0.5)
    time.sleep(5)
    ops.wait_until_open(world)
    return not epoch(cloud), (f"force-start exited with 0; the epoch is {epoch(cloud)}; the order was dropped: {is_dropped()}; "
                              f"h1, which its fleet file lacks, is served: {joining.is_connected(cloud, 'h1')}")


rig.main(globals()[sys.argv[1]])
