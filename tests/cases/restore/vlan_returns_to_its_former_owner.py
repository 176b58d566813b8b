#!/usr/bin/env python3
"""Since the backup, a VLAN has gone from red to green. Green's host misses the restore, and red's VM comes back.

In the control, that host hears of the restore. With `wiped`, the store has lost all its disks.
"""

import time

from rig.networks import ARGUMENTS, FLAT, Lab, Post, rig, wait_for

VLAN = FLAT | {"provider:network_type": "vlan", "provider:segmentation_id": 100}


def case():
    lab = Lab(cable=True)
    cloud, api, guests = lab.cloud, lab.api, lab.guests
    network = lab.network("red", "192.168.5.0/24", **VLAN)
    red = lab.vm("red", network, "h0", ip="192.168.5.10")
    cloud.backup()
    guests._remove_device(red, "h0")
    api.must("DELETE", f"/ports/{red.port}")
    api.must("DELETE", f"/networks/{network}")
    lab.settle()
    green = lab.vm("green", lab.network("green", "192.168.5.0/24", **VLAN), "h1", ip="192.168.5.11")
    if not rig.CONTROL:
        cloud.deafen("h1", cloud.relays)
    if "wiped" in ARGUMENTS:
        lab.restore_into_wiped_store()
    else:
        cloud.restore(1000)
    wait_for(lambda: api.call("GET", "/networks").ok, 20)
    new = api.insist("POST", "/ports", {"port": {"network_id": network}}, "red").status
    bound = api.insist("PUT", f"/ports/{red.port}", {"port": {"binding:host_id": "h2"}})
    guests.boot(red, "h2" if bound.ok else "h0")
    time.sleep(4)
    post = Post(red, green)
    there, back = post.tally(red, green.ip), post.tally(green, red.ip)
    return (
        green.name in there or red.name in back,
        f"a new port got {new}, the binding {bound.status}; red's datagrams reached {there}, and green's {back}",
    )


rig.main(case)
