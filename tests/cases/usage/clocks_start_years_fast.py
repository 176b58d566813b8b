#!/usr/bin/env python3
"""The API servers' clocks are two years fast at their first start, and are set right. In the control they were always right."""

import json
import time

from rig.imports import Lab, answered, rig, sh, wait_for


def case():
    lab = Lab()
    cloud = lab.cloud
    for clock in (None if rig.CONTROL else "+2y", None):
        for name in cloud.apis:
            cloud.nodes[name].flags, cloud.nodes[name].clock = f"--dir {cloud.nodes[name].disk}/data", clock
            cloud.kill(name).end()
        wait_for(lambda: all(map(cloud.healthy, cloud.apis)), 30)
        time.sleep(3)
    subnet = lab.network("red", "172.20.1.0/24")
    sender, receiver = (lab.vm("red", subnet, host) for host in cloud.hosts)
    answered(sender, receiver.ip, 3)
    cloud.command("usage")
    sh(f"ping -nq -c 100 -i 0.01 -s 1000 {receiver.ip}", sender.ns)
    time.sleep(3)
    usage = json.loads(cloud.command("usage --json").stdout)
    billed = sum(it["inside"]["sent_bytes"] for it in usage["rows"])
    return billed < 200_000, f"with the right time, two VMs sent 205,600 bytes, and are billed {billed}"


rig.main(case)
