#!/usr/bin/env python3
"""A subport is taken from a VM whose host hears no relay. That VM still sends as the port, to hosts that know better.

The control also takes the port down, which the receivers do enforce.
"""
import time

from rig.networks import Lab, Post, in_vlan, rig


def case():
    lab = Lab()
    back = lab.network("red", "10.7.0.0/24")
    guest, server, inner = lab.vm("red", lab.red.networks[0], "h0"), lab.vm("red", back, "h1"), lab.port("red", back)
    entry = {"sub_ports": [{"port_id": inner.port, "segmentation_type": "vlan", "segmentation_id": 100}]}
    trunk = lab.api.create("red", "trunk", port_id=guest.port, **entry)["id"]
    in_vlan(inner, guest.ns, 100)
    lab.settle()
    post = Post(inner, server)
    post.require(inner, server.ip, server)
    lab.cloud.deafen("h0", lab.cloud.relays)
    lab.api.must("PUT", f"/trunks/{trunk}/remove_subports", entry, "red")
    if rig.CONTROL:
        lab.edit(inner, admin_state_up=False)
    time.sleep(15)
    tally = post.tally(inner, server.ip, 20, source=inner.ip)
    return server.name in tally, f"15 s after the removal, a new flow of 20 datagrams from the old VM reached {tally}"


rig.main(case)
