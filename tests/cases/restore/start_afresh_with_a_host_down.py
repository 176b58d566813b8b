#!/usr/bin/env python3
"""A cloud that has only ever run this release loses its store, and starts afresh. One host is down, but not in the control."""

import time

from rig import tools


def case():
    lab = tools.Lab()
    if not tools.CONTROL:
        lab.cloud.kill("h1")
    lab.lose_store_disks()
    lab.begin_epoch("new-epoch")
    time.sleep(5)
    subnet = lab.network("red", "172.20.1.0/24").subnet
    made = lab.api.call("POST", f"{tools.LBAAS}/loadbalancers", {"loadbalancer": {"vip_subnet_id": subnet}}, "red")
    lab.cloud.backup()
    restored = lab.run(f"restore {tools.WORK}/backup --replace --epoch 2000 {lab.cloud.store_flags()}")
    return not made.ok or restored.returncode, (
        f"status has the upgrade {lab.cloud.status().get('upgrade')}; a load balancer gets {made.status}: "
        f"{str(made.body)[:200]}; a restore ends with {restored.said}"
    )


tools.main(case)
