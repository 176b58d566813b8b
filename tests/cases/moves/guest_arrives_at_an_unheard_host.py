#!/usr/bin/env python3
"""A host is at a relay that no API server hears. Its guest arrives, and a PUT repeats the port's old `binding:host_id`.

One API server is down, the other is cut off from r2, and h2 reaches only r2. In the control the first server runs.
"""

import time

import rig
from rig import trunks as moves


def case():
    lab = moves.Lab()
    cloud, api, nics = lab.cloud, lab.api, [moves.Nic(lab, name) for name in ("one", "two")]
    vms = [lab.vm(host, nic) for host, nic in zip(cloud.hosts, nics, strict=False)]
    cloud.nodes["h2"].relays = cloud.addresses(["r0"], 9697)
    cloud.kill("h2").end()
    time.sleep(2)
    cloud.nodes["h2"].relays = None
    away = cloud.cut("h2", ["r1", "r2"])
    cloud.kill("h2").end()
    time.sleep(4)
    away.end()
    prepared = vms[0].prepare("h2")
    if not rig.CONTROL:
        cloud.kill("a1")
    cloud.cut("a0", ["r2"])
    cloud.cut("h2", ["r0", "r1"])
    time.sleep(10)
    vms[0].switch(prepared).end()
    time.sleep(2)
    target = (nics[1].ip, moves.ECHO)
    moves.need(moves.call("one", "tcp", target), "the guest does not talk on its new host")
    shown = api.call("GET", vms[0].path, server="a0").body["port"]["status"]
    status = api.call("PUT", vms[0].path, {"port": {"binding:host_id": "h0"}}, server="a0").status
    cloud.heal()
    time.sleep(4)
    answer = moves.call("one", "tcp", target, limit=20)
    return not answer, f"the port read {shown}, the PUT got {status}, and in 20 s after the faults the guest's call got {answer}"


rig.main(case)
