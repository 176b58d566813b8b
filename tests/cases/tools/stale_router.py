#!/usr/bin/env python3
"""A router gets another address between a rollback and a second upgrade. Green then gets the old one.

MG_PREVIOUS names the programs of 0.2.0. In the control the processes are only restarted.
"""

import os
import time

import tools
from tools import CONTROL, Lab, sh


def case():
    lab = Lab(hosts=1)
    cloud, router = lab.cloud, lab.router("red")
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", router), "h0")
    former = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]

    def replace(names, programs):
        for name in names:
            cloud.nodes[name].bin, cloud.nodes[name].flags = programs, ""
            lab.restart(name)

    order = cloud.agents + cloud.apis
    replace(order, cloud.bin if CONTROL else os.path.abspath(os.environ["MG_PREVIOUS"]))
    gateway = {"network_id": lab.public, "external_fixed_ips": [{"ip_address": "198.18.3.200"}]}
    for info in (None, gateway):
        lab.edit("router", router["id"], external_gateway_info=info)
    replace(reversed(order), cloud.bin)
    time.sleep(2 * cloud.hold_down)
    lab.api.create("green", "floatingip", floating_network_id=lab.public, floating_ip_address=former)
    time.sleep(1)
    answers = [sh(f"ping -c 3 -i 0.2 -W 1 {former}", ns, check=False).count("ttl=") for ns in ("outside", guest.ns)]
    return any(answers), f"green's floating IP has no port; of 3 pings from outside and from red it answers {answers}"


tools.main(case)
