#!/usr/bin/env python3
"""What fills the store beyond the limits that the API servers keep.

pairs:   a member keeps replacing the address pairs of its one port, whose host is dead. In the control that host runs.
restore: a small backup is restored over a store that is 70% full, while a port moves. In the control it is 30% full.
"""

import collections
import itertools
import re
import sys
import time

from rig import tools
from rig.tools import CONTROL, WORK, Lab, now

from linux import spawn

QUOTA_MIB = 32


def percent_used(lab):
    used = re.search(r"meshgate_store_used_bytes (\d+)", lab.cloud.health("s0", path="/metrics")[1])[1]
    return 100 * int(used) // (QUOTA_MIB << 20)


def start():
    return Lab(hosts=3, flags={"store": f"--quota-mib {QUOTA_MIB}"})


def fill(lab, percent):
    """With unbound ports of many projects."""
    networks = [lab.api.create("admin", "network", project_id=f"p{number}") for number in range(100)]
    owners = [{"network_id": it["id"], "project_id": it["project_id"]} for it in networks]
    for owner in owners:
        lab.api.create("admin", "subnet", cidr="10.0.0.0/16", ip_version=4, **owner)
    for owner in itertools.cycle(owners):
        if percent_used(lab) >= percent:
            return
        lab.api.call("POST", "/ports", {"ports": [owner] * 100})


def new_port(lab):
    return lab.api.create("red", "port", network_id=lab.network("red", "172.20.1.0/24").id)["id"]


def keep_moving(lab, port):
    """Returns the count of each outcome, which goes on growing."""
    outcomes = collections.Counter()

    def move():
        for turn in itertools.count():
            reply = lab.api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": f"h{turn % 2}"}})
            outcomes["store is full" if "store is full" in str(reply.body) else reply.status] += 1
            time.sleep(0.1)

    spawn(move)
    return outcomes


def restore():
    lab = start()
    moving = new_port(lab)
    lab.cloud.backup()
    fill(lab, 30 if CONTROL else 68)
    time.sleep(3)
    before, moves = percent_used(lab), keep_moving(lab, moving)
    done = lab.run(f"restore {WORK}/backup --replace --epoch 9 {lab.cloud.store_flags()}")
    time.sleep(25)
    return moves["store is full"], f"{before}% was in use; the moves got {dict(moves)}; the restore: {done.said}"


def pairs():
    lab = start()
    api, edits, numbers = lab.api, collections.Counter(), itertools.count(1)
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24"), "h2")
    if not CONTROL:
        lab.cloud.kill("h2")
    time.sleep(2)

    def pair(number):
        low = number.to_bytes(3, "big")
        return {"ip_address": "10." + ".".join(map(str, low)), "mac_address": "02:00:00:" + low.hex(":")}

    end = now() + 60
    while now() < end and edits[503] < 20:
        body = {"port": {"allowed_address_pairs": [pair(next(numbers)) for _ in range(10)]}}
        edits[api.call("PUT", f"/ports/{guest.port}", body, "red").status] += 1
    time.sleep(15)
    other = api.call("POST", "/networks", {"network": {}}, "green")
    share = api.must("GET", "/quotas/red/details")["quota"]["store_mib"]
    return not other.ok, (
        f"red's edits got {dict(edits)}; 15 s later the store is {percent_used(lab)}% full, red's store_mib is "
        f"{share}, and green's new network gets {other.status}"
    )


tools.main(globals()[sys.argv[1]])
