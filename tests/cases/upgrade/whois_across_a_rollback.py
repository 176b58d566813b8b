#!/usr/bin/env python3
"""An API server's clock was once set back by 3 s. It later runs the last release for a while, during which an address changes projects.

In the control its clock is never set back.
"""

import os
import time

import rig
from rig import services


def case():
    lab = services.Lab(hosts=1)
    cloud, new = lab.cloud, lab.cloud.bin
    red, green = (lab.vm(it, lab.network(it, "172.20.1.0/24", lab.router(it)), "h0") for it in ("red", "green"))

    def restart(programs, clock=None):
        for name in cloud.apis:
            cloud.nodes[name].bin, cloud.nodes[name].clock = programs, clock
        lab.restart(*cloud.apis)
        time.sleep(2)

    restart(new, None if rig.CONTROL else "+3")
    restart(new)
    floating = lab.floating("red", red.port)
    address = floating["floating_ip_address"]
    time.sleep(10)
    at = int(time.time())
    services.send(red, count=5)
    time.sleep(7)
    before = lab.whois(f"{address} --at {at}")
    restart(os.environ["MG_LAST"])
    lab.api.must("DELETE", f"/floatingips/{floating['id']}")
    time.sleep(5)
    lab.floating("admin", green.port, project_id="green", floating_ip_address=address)
    time.sleep(1)
    restart(new)
    after = lab.whois(f"{address} --at {at}")
    shown = [(it["certain"], [holder["project"] for holder in it["holders"]]) for it in (before, after)]
    evidence = (
        f"red sent from {address}; of that time whois said (certain, projects) {shown[0]}, and now says {shown[1]}"
    )
    return shown[1][0] and shown[1][1] != ["red"], evidence


rig.main(case)
