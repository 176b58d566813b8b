#!/usr/bin/env python3
"""A carried host loses power. After 15 s it must count as not connected, as any other host does.

In the control it has its own way to the relays until then.
"""

import time

from rig.steady_flows import Incomplete, Lab, main, metric, rig, wait_for


def dead():
    lab = Lab(hosts=2, stores=1)
    cloud = lab.cloud
    lab.vm(0, 20, "h0")
    lab.vm(0, 21, "h1")
    if not rig.CONTROL:
        cloud.cut("h1", cloud.relays)
        if not wait_for(lambda: metric(cloud, "h1", "agent_carried "), 10):
            raise Incomplete("h1 is not carried")
    time.sleep(2)
    cloud.cut("h1")
    cloud.kill("h1")
    time.sleep(45)
    lab.group()
    wait = cloud.command("wait --timeout 5", check=False)
    is_connected = next(it["connected"] for it in cloud.status()["hosts"] if it["name"] == "h1")
    targets = cloud.command("evacuate h0 --dry-run", check=False)
    print(wait.stdout, targets.stdout, targets.stderr)
    return is_connected or wait.returncode, f"50 s after its death, h1's connected is {is_connected}, and `meshgate wait` exits with {wait.returncode}"


main(dead=dead)
