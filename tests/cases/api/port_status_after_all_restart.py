#!/usr/bin/env python3
"""An API server and the relays restart together, as after a power cut of the control plane. Hosts and VMs run on.

A client reads the ports of running VMs, and binds another on a provider network. In the control only the relays restart.
"""

import collections
import time

from rig.networks import FLAT, Lab, rig


def case():
    lab = Lab(cable=True, hosts=5)
    api, cloud, wrong = lab.api, lab.cloud, collections.Counter()
    network = lab.network("red", "10.8.0.0/24", **FLAT)
    running = "&".join(f"id={lab.vm('red', network, it).port}" for it in cloud.hosts)
    port = lab.port("red", network).port
    for _ in range(8):
        for fault in [cloud.kill(it) for it in cloud.relays + ([] if rig.CONTROL else ["a1"])]:
            fault.end()
        end = time.monotonic() + 4
        while time.monotonic() < end:
            for host in cloud.hosts:
                reply = api.call("GET", f"/ports?{running}", server="a1")
                if reply.ok and any(it["status"] == "DOWN" for it in reply.body["ports"]):
                    wrong["a running VM's port is DOWN"] += 1
                if api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": host}}, server="a1").status == 409:
                    wrong["a binding gets 409"] += 1
            time.sleep(0.01)
    return wrong, f"wrong answers in 8 restarts: {dict(wrong)}"


rig.main(case)
