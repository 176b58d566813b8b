#!/usr/bin/env python3
"""A network is set down. In the control its ports are."""

import time

from rig.imports import Incomplete, Lab, answered, rig


def case():
    lab = Lab()
    subnet = lab.network("red", "172.20.1.0/24")
    one, other = guests = [lab.vm("red", subnet, host) for host in lab.cloud.hosts]
    if not answered(one, other.ip):
        raise Incomplete("the guests do not reach each other")
    for kind, id in [("port", it.port) for it in guests] if rig.CONTROL else [("network", subnet["network_id"])]:
        lab.edit(kind, id, "red", admin_state_up=False)
    time.sleep(5)
    count, status = answered(one, other.ip), lab.show("port", one.port)["status"]
    return not count and status == "ACTIVE", f"{count} of 20 pings are answered, and the port is {status}"


rig.main(case)
