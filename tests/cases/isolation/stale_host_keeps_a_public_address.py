#!/usr/bin/env python3
"""A VM's public address goes to another project, after its quarantine, while its host hears no relay.

A third project's VM on that host sends to the address, and reaches the former owner. The control cuts no host off.
"""
import contextlib
import time

from rig.networks import Incomplete, Lab, Post, rig, wait_for


def case():
    lab = Lab()
    public = lab.guests.public
    lab.api.must("PUT", f"/networks/{public}", {"network": {"shared": True}})
    red, blue = lab.vm("red", public, "h0"), lab.vm("blue", public, "h0")
    lab.settle()
    post = Post(red, blue, lab.guests.outside)
    post.require(blue, red.ip, red)
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.api.must("DELETE", f"/ports/{red.port}", who="red")
    heirs = []

    def take():
        with contextlib.suppress(Incomplete):
            heirs.append(lab.vm("green", public, "h1", by="admin", ip=red.ip))
        return heirs

    if not wait_for(take, 30, 0.5):
        if rig.CONTROL:
            raise Incomplete("the address never left its quarantine")
        return False, "no other project gets the address while a host may still deliver it"
    post.join(green := heirs[0])
    post.require(lab.guests.outside, green.ip, green)
    time.sleep(3)
    tally = post.tally(blue, green.ip, 50, source=blue.ip)
    return red.name in tally, f"the outside reaches {green.name} at {green.ip}, and a new flow of 50 datagrams from {blue.name} reached {tally}"


rig.main(case)
