#!/usr/bin/env python3
"""An upgrade from MG_PREVIOUS lets new features through, although an enrolled host is down and has the old programs.

again:    it joined after a rollback, and is down for the second upgrade. The control's joined before the first.
together: the other agents restart before the API servers, as after a power cut. The control keeps the guide's order.
restored: the reverse. All are upgraded, one host is down, and a backup from halfway is restored. The control's is later.
"""

import os
import sys
import time

import tools
from tools import CONTROL, LBAAS, WORK, Lab, require, send, wait_for

OLD = os.environ["MG_PREVIOUS"]


def replace(lab, names, programs):
    for name in names:
        lab.cloud.nodes[name].bin = programs
        lab.restart(name)
    lab.cloud.bin = programs
    time.sleep(3)


def two_guests(lab):
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    guests = [lab.vm("red", network, host) for host in lab.cloud.hosts]
    require(lambda: send(*guests), "a datagram between the guests")
    return network, guests


def verdict(lab, down, network, guests):
    upgrade = lab.cloud.status().get("upgrade")
    made = lab.api.call("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": {"vip_subnet_id": network.subnet}}, "red")
    down.end()
    wait_for(lambda: lab.cloud.healthy("h1"), 10)
    time.sleep(5)
    return made.status != 409, (
        f"status has the upgrade {upgrade}; a load balancer gets {made.status}; once h1 is back, its guest gets "
        f"{len(send(*guests))} of 20 datagrams; the problems are {lab.problems()}"
    )


def again():
    lab = Lab(programs=OLD, later=[] if CONTROL else ["h1"])
    cloud, new = lab.cloud, f"{lab.cloud.project}/bin"
    order = cloud.control + cloud.gateways + [it for it in cloud.hosts if it in cloud.in_service]
    replace(lab, order, new)
    lab.run(f"check-rollback 0.2.0 {cloud.store_flags()}")
    replace(lab, [it for it in reversed(order) if it in cloud.agents], OLD)
    replace(lab, reversed(cloud.control), OLD)
    cloud.join(*cloud.later)
    network, guests = two_guests(lab)
    down = cloud.kill("h1")
    replace(lab, cloud.control, new)
    replace(lab, ["g0", "h0"], new)
    return verdict(lab, down, network, guests)


def together():
    lab = Lab(programs=OLD)
    cloud, (network, guests) = lab.cloud, two_guests(lab)
    down = cloud.kill("h1")
    steps = [cloud.control, ["g0", "h0"]]
    for names in steps if CONTROL else reversed(steps):
        replace(lab, names, f"{cloud.project}/bin")
    return verdict(lab, down, network, guests)


def restored():
    lab = Lab(programs=OLD)
    cloud, new, (network, _) = lab.cloud, f"{lab.cloud.project}/bin", two_guests(lab)
    replace(lab, cloud.control, new)
    cloud.backup("halfway")
    replace(lab, cloud.agents, new)
    cloud.backup("finished")
    cloud.kill("h1")
    time.sleep(3)
    lab.restore("finished" if CONTROL else "halfway")
    time.sleep(5)
    made = lab.api.call("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": {"vip_subnet_id": network.subnet}}, "red")
    second = lab.run(f"restore {WORK}/finished --replace --epoch 2000 {cloud.store_flags()}")
    return not made.ok or second.returncode, (
        f"status has the upgrade {cloud.status().get('upgrade')}; a load balancer gets {made.status}; "
        f"another restore ends with {second.said}"
    )


tools.main(globals()[sys.argv[1]])
