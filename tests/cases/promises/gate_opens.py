#!/usr/bin/env python3
"""While the last host of 0.2.0 changes relays, the API takes a new feature. That host then drops the tenant's packets. It needs MG_PREVIOUS."""
import itertools
import os
import time

from lab import Incomplete, Lab, now, rig, sh, wait_for

from linux import spawn


def case():
    lab = Lab(hosts=1, programs=os.environ["MG_PREVIOUS"])
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24")
    a, b = (lab.vm("red", network, "h0") for _ in range(2))
    for name in cloud.control + cloud.gateways:
        cloud.nodes[name].bin = f"{rig.PROJECT}/bin"
        lab.restart(name)
    time.sleep(12)  # until the host is back at its first relay
    def talks():
        return " 0% packet loss" in sh(f"ping -c1 -W1 {b.ip}", a.ns, check=False)
    if not talks():
        raise Incomplete("no traffic before the fault")
    taken, tries, restarts, end = [], itertools.count(), 0, now() + (40 if rig.CONTROL else 130)

    def keep_trying(server):
        while not taken:
            next(tries)
            if lab.api.call("POST", "/address-groups", {"address_group": {"addresses": ["192.0.2.0/24"]}}, "red", server).ok:
                taken.append(now())
            time.sleep(0.003)

    for server in cloud.apis:
        spawn(keep_trying, server)
    while now() < end and not taken:
        if not rig.CONTROL:
            restarts += 1
            lab.restart(cloud.relay_of("h0"))
        wait_for(lambda: taken, 13)
    time.sleep(5)
    return bool(taken), (f"after {restarts} restarts of a relay and {next(tries)} tries, an address group was taken beside a running host of 0.2.0: "
                         f"{taken[:1] or False}; the tenant's VMs there talk: {talks()}")


rig.main(case)
