#!/usr/bin/env python3
"""A store that is 60% full is restored while one of its three members is down. The member then starts again.

Cases: moves, which are made from then on; again, a second restore. In each control all members are up for the restore.
In the case replaced, all are up, and a follower gets an empty disk between two restores. In its control it keeps its disk.
"""

import sys
import time

from rig import tools
from rig.tools import CONTROL, WORK, Lab, now, require

QUOTA_MIB = 32


def percent_full(lab):
    return 100 * max(it.get("size_bytes") or 0 for it in lab.cloud.status()["store"]) // (QUOTA_MIB << 20)


def restored(is_one_down=not CONTROL):
    lab = Lab(stores=3, flags={"store": f"--quota-mib {QUOTA_MIB}"})
    port = lab.api.create("red", "port", network_id=lab.network("red", "172.20.1.0/24").id)["id"]
    while percent_full(lab) < 60:
        network = lab.api.create("admin", "network", project_id=f"p{next(lab.numbers)}")["id"]
        lab.api.create("admin", "subnet", network_id=network, ip_version=4, cidr="10.5.0.0/20")
        lab.api.must("POST", "/ports?fields=id", {"ports": [{"network_id": network}] * 500})
    lab.cloud.backup()
    follower = next(it for it in lab.cloud.stores if it != lab.cloud.leader())
    down = lab.cloud.kill(follower) if is_one_down else None
    lab.restore()
    require(lambda: lab.api.call("POST", "/networks", {"network": {}}, "green").ok, "a member's write", 60)
    if down:
        down.end()
    return lab, port


def move_for(lab, port, seconds):
    """The number of moves, and the time and the answer of each that lacked room."""
    refused, count, began = [], 0, now()
    while now() < began + seconds:
        count += 1
        reply = lab.api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": f"h{count % 2}"}})
        if not reply.ok and "space" in str(reply.body):
            refused.append((round(now() - began, 1), reply.status, reply.body["NeutronError"]["message"]))
        time.sleep(0.2)
    return count, refused


def moves():
    count, refused = move_for(*restored(), 25)
    return refused, f"{len(refused)} of {count} moves were refused for lack of room: {refused[:1]} to {refused[-1:]}"


def again():
    return restore_again(*restored())


def replaced():
    lab, port = restored(is_one_down=False)
    if not CONTROL:
        lab.cloud.reboot(next(it for it in lab.cloud.stores if it != lab.cloud.leader()), "empty").end()
    return restore_again(lab, port)


def restore_again(lab, port):
    move_for(lab, port, 25)
    require(lambda: not lab.problems(), "a status without problems", 40)
    done = lab.run(f"restore {WORK}/backup --replace --epoch 2000 {lab.cloud.rebuild_flags()}")
    count, refused = move_for(lab, port, 10)
    return done.returncode or refused, f"{len(refused)} of the next {count} moves lacked room; the restore: {done.said}"


tools.main({"moves": moves, "again": again, "replaced": replaced}[sys.argv[1]])
