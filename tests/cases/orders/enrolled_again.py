#!/usr/bin/env python3
"""A member's host still runs 0.3.0. It is retired by force and enrolled again, with no reboot. In the control it only restarts.

MG_LAST has the programs of 0.3.0.
"""

import os
import time

from tools import CONTROL, LBAAS, Connection, Lab, main

CALLS = 30


def case():
    lab = Lab(programs=os.path.abspath(os.environ["MG_LAST"]))
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24")
    client, member = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    balancer = lab.balancer("red", network, [member])
    cloud.bin = f"{cloud.project}/bin"
    for name in cloud.control:
        cloud.nodes[name].bin = cloud.bin
    lab.restart(*cloud.control)
    time.sleep(3)
    for _ in range(CALLS):
        Connection(client, member, balancer["vip_address"], 80)

    def read():
        return lab.api.must("GET", f"{LBAAS}/loadbalancers/{balancer['id']}/stats", who="red")["stats"]["total_connections"]

    before, down = read(), cloud.kill("h1")
    if not CONTROL:
        cloud.retire("h1", "--force")
        cloud.enrol("h1")
    down.end()
    lab.well("h1")
    time.sleep(6)
    after = read()
    return after != CALLS, f"of {CALLS} connections, the balancer shows {before}, and then {after}"


main(case)
