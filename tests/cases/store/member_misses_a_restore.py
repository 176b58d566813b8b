#!/usr/bin/env python3
"""A store that is 60% full is restored while one of its three members is away. The member then comes back, and a port is moved.

Cases: unplugged, its link is down; paused; first, it is down, and starts before the network lets it reach the others;
cut, only the operator reaches it, and the restore itself should work.
In each control it is back before the restore.
"""

import sys
import time
import types

from rig import tools
from rig.tools import CONTROL, WORK, Lab, now, require, sh

QUOTA_MIB, HOW = 32, sys.argv[1]


def case():
    lab = Lab(hosts=2, stores=3, flags={"store": f"--quota-mib {QUOTA_MIB}"})
    cloud = lab.cloud
    port = lab.api.create("red", "port", network_id=lab.network("red", "172.20.1.0/24").id)["id"]
    while 100 * max(it.get("size_bytes") or 0 for it in cloud.status()["store"]) // (QUOTA_MIB << 20) < 60:
        network = lab.api.create("admin", "network", project_id=f"p{next(lab.numbers)}")["id"]
        lab.api.create("admin", "subnet", network_id=network, ip_version=4, cidr="10.5.0.0/20")
        lab.api.must("POST", "/ports?fields=id", {"ports": [{"network_id": network}] * 500})
    cloud.backup()
    follower = next(it for it in cloud.stores if it != cloud.leader())

    def unplug(name):
        sh(f"ip link set {name} nomaster")
        return types.SimpleNamespace(end=lambda: sh(f"ip link set {name} master underlay"))

    away = {"cut": cloud.cut, "unplugged": unplug, "paused": cloud.pause, "first": cloud.kill}[HOW](follower)
    time.sleep(3)
    if CONTROL:
        away.end()
        time.sleep(3)
        lab.well(follower)
    done = lab.run(f"restore {WORK}/backup --replace --epoch 1000 {cloud.rebuild_flags()}")
    if done.returncode or HOW == "cut":
        return done.returncode, f"the restore: {done.said}"
    require(lambda: lab.api.call("POST", "/networks", {"network": {}}, "green").ok, "a member's write", 60)
    if HOW == "first":
        cut = cloud.cut(follower)
        away.end()
        time.sleep(3)
        away = cut
    away.end()
    refused, count, began = [], 0, now()
    while now() < began + 30:
        count += 1
        reply = lab.api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": f"h{count % 2}"}})
        if not reply.ok and "space" in str(reply.body):
            refused.append((round(now() - began, 1), reply.status, reply.body["NeutronError"]["message"]))
        time.sleep(0.2)
    return (
        refused,
        f"{len(refused)} of {count} moves were refused for lack of room: {refused[:1]} to {refused[-1:]}; {lab.problems()}",
    )


tools.main(case)
