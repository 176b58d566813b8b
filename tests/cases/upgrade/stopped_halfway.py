#!/usr/bin/env python3
"""An upgrade from MG_LAST in the guide's order, which has stopped halfway. The control finishes it first.

replay: a0 is upgraded. It answers add_subports, and the client's retry under the same Idempotency-Key reaches a1.
bill:   all but the agents are upgraded. A guest project's port on a shared network is deleted while a0 restarts.
"""

import os
import time

from rig.networks import ARGUMENTS, Incomplete, Lab, open_socket, rig, wait_for


def upgrade(cloud, names):
    for name in names:
        fault = cloud.kill(name)
        cloud.nodes[name].bin = f"{cloud.project}/bin"
        fault.end()
        if not wait_for(lambda it=name: cloud.healthy(it), 60):
            raise Incomplete(f"{name} did not start")
    time.sleep(2)


def replay():
    lab = Lab(hosts=1, stores=1, programs=os.environ["MG_LAST"])
    api, cloud = lab.api, lab.cloud
    upgrade(cloud, cloud.control + cloud.agents if rig.CONTROL else cloud.control[:-1])
    parent, child = (api.create("red", "port", network_id=lab.red.networks[0])["id"] for _ in range(2))
    path = f"/trunks/{api.create('red', 'trunk', port_id=parent)['id']}/add_subports"
    body = {"sub_ports": [{"port_id": child, "segmentation_type": "vlan", "segmentation_id": 5}]}
    first, again = (api.call("PUT", path, body, "red", it, {"Idempotency-Key": "one"}) for it in cloud.apis)
    return (
        first.body != again.body,
        f"the answer had {len(first.body)} attributes; the retry got {again.status} {str(again.body)[:90]}",
    )


def bill():
    lab = Lab(hosts=1, stores=1, programs=os.environ["MG_LAST"])
    api, cloud, network = lab.api, lab.cloud, lab.red.networks[0]
    for name in cloud.apis:
        cloud.nodes[name].flags = f"--dir {cloud.nodes[name].disk}/data --usage-interval-s 3600"
    upgrade(cloud, cloud.control + cloud.agents * rig.CONTROL)
    time.sleep(3)
    api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    restart = cloud.kill("a0") if "unseen" in ARGUMENTS else None
    guest = lab.vm("green", network, "h0", by="admin")
    time.sleep(2)
    open_socket(guest.ns).sendto(bytes(972), (lab.guests.outside.ip, 9999))
    time.sleep(1)
    restart = restart or cloud.kill("a0")
    api.must("DELETE", f"/ports/{guest.port}")
    restart.end()
    upgrade(cloud, cloud.agents)
    wait_for(lambda: cloud.healthy("a0"), 20)
    rows = [api.judged("GET", "/meshgate/v1/usage", server=it).body["rows"] for it in cloud.apis]
    bills = [{row["project"]: row["outside"]["sent_bytes"] for row in it} for it in rows]
    return bills != [{"green": 1000}] * 2, f"the two ledgers have {bills}"


rig.main(globals()[ARGUMENTS[0]])
