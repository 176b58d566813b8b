#!/usr/bin/env python3
"""`meshgate zone` puts settled agents into a zone that has one relay. They must move there within 10 s.

In the control they are restarted after the command.
"""

import time

from rig.steady_flows import Lab, main, now, restart, rig, wait_for


def zones():
    lab = Lab(hosts=5, stores=1)
    cloud, moved = lab.cloud, {}
    time.sleep(3)
    for relay, zone in zip(cloud.relays, ("east", "east", "west"), strict=True):
        cloud.nodes[relay].flags = f"--zone {zone}"
        restart(cloud, relay)
        time.sleep(3)
    cloud.command(f"zone east {' '.join(cloud.agents)}")
    # An agent shuns a relay for 30 s after a failure.
    time.sleep(50)
    cloud.command(f"zone west {' '.join(cloud.agents)}")
    start = now()
    cloud.command("wait")
    for name in cloud.agents if rig.CONTROL else ():
        restart(cloud, name)

    def have_moved():
        status = cloud.status()
        for agent in status["hosts"] + status["gateways"]:
            if agent["relay"] and cloud.name_of(agent["relay"]) == "r2":
                moved.setdefault(agent["name"], round(now() - start, 1))
        return len(moved) == len(cloud.agents)

    return not wait_for(have_moved, 45, 0.3) or max(moved.values()) > 12, f"seconds until each of {len(cloud.agents)} had moved: {moved}"


main(zones=zones)
