#!/usr/bin/env python3
"""Two hosts fill their router's limit, and each is cut off from another of the two gateways. The control cuts nothing.

With "one", only one host is cut off from one gateway. With "split", the gateways do not hear each other either.
"""

import time

from rig.networks import ARGUMENTS, Lab, rig, spawn

from cloud import SERVER
from tcp_under_a_packet_rate_limit import policy, transfer

LIMIT = 4000


def case():
    lab, rates = Lab(gateways=2), []
    vms = [lab.vm("red", lab.red.networks[0], host) for host in ("h0", "h1")]
    gateway = {"network_id": lab.guests.public, "qos_policy_id": policy(lab, "bandwidth", max_kbps=LIMIT)}
    lab.api.must("PUT", f"/routers/{lab.red.router}", {"router": {"external_gateway_info": gateway}})
    lab.settle()
    for number in range(0 if rig.CONTROL else 1 if "one" in ARGUMENTS else 2):
        lab.cloud.cut(f"h{number}", [f"g{number}"])
    if "split" in ARGUMENTS and not rig.CONTROL:
        lab.cloud.cut("g0", ["g1"])
    time.sleep(2)
    for thread in [
        spawn(lambda vm: rates.append(round(transfer(vm, lab.guests.outside, SERVER, 13) / 125)), vm) for vm in vms
    ]:
        thread.join()
    return sum(rates) > 1.25 * LIMIT, f"under {LIMIT} kbit/s for both, the VMs sent {rates} for 12 s"


rig.main(case)
