#!/usr/bin/env python3
"""Two members have 12 TCP connections. Their listener's limit is lowered to 4, a backup is taken, and that is restored.

No member was ever away, so a lower limit must cut no connection. The control has no restore.

    plain      nothing else happens
    restart    one member's agent is down during the restore, and has missed an unrelated write
    down       the same without that write
    older      one member's host runs MG_LAST
"""

import concurrent.futures
import os
import sys
import time

from rig.routed_members import Lab, Server, ask, dial, need, rig, settle

MODE = sys.argv[1]


def case():
    lab = Lab(hosts=3, gateways=1, **({"programs": os.environ["MG_LAST"]} if MODE == "older" else {}))
    cloud = lab.cloud
    if MODE == "older":
        cloud.bin = os.environ.get("MG_PROGRAMS", f"{rig.PROJECT}/bin")
        for name in (*cloud.control, *cloud.gateways, "h0", "h1"):
            fault = cloud.kill(name)
            cloud.nodes[name].bin = cloud.bin
            fault.end()
            need(lambda name=name: cloud.healthy(name), f"{name} did not start", 40)
    client, *members = lab.vms("h0", "h1", "h2")
    for guest in members:
        Server(guest, 9000)
    balancer = lab.balancer()
    service = balancer.serve(80, [it.ip for it in members], 9000, connection_limit=100)
    settle()
    socks = [dial(client, balancer.vip, 80, timeout=4) for _ in range(12)]
    need(lambda: set(map(ask, socks)) == {it.name for it in members}, "no traffic at the start", 0)
    service.set_listener(connection_limit=4)
    time.sleep(1)
    need(lambda: all(map(ask, socks)), "the lower limit alone cut some", 0)
    cloud.backup()
    if MODE in ("restart", "down"):
        cloud.kill("h1")
    if MODE == "restart":
        lab.api.create("red", "port", network_id=lab.red.networks[0])
        time.sleep(1)
    if not rig.CONTROL:
        cloud.restore(1000)
    time.sleep(2)
    cloud.heal()
    settle()
    settle()
    with concurrent.futures.ThreadPoolExecutor(len(socks)) as threads:
        working = sum(map(bool, threads.map(ask, socks)))
    return working < len(socks), f"{working} of {len(socks)} open connections go on; {dict(lab.drops())}"


rig.main(case)
