#!/usr/bin/env python3
"""The store is lost while h1 hears no relay. A provider network's VM then starts on h2, which is new to its tenant.

Its port's status should say whether it reaches its neighbour, also once h1 is back. In the control h1 hears the relays.
With `waits`, it should reach its neighbour at once.
"""

import time

from rig.networks import ARGUMENTS, FLAT, Lab, Post, rig, wait_for


def case():
    lab = Lab(cable=True)
    cloud, api, guests = lab.cloud, lab.api, lab.guests
    network = lab.network("red", "192.168.5.0/24", **FLAT)
    stays, moves = (lab.vm("red", network, "h0", ip=f"192.168.5.{it}") for it in (10, 11))
    cloud.backup()
    cut = None if rig.CONTROL else cloud.deafen("h1", cloud.relays)
    lab.restore_into_wiped_store()
    guests._remove_device(moves, "h0")
    wait_for(lambda: api.call("PUT", f"/ports/{moves.port}", {"port": {"binding:host_id": "h2"}}).ok, 20)
    guests.boot(moves, "h2")
    time.sleep(4)
    post = Post(stays, moves)

    def look():
        return guests.status(moves), stays.name in post.tally(moves, stays.ip)

    seen = [look()]
    if cut:
        cut.end()
    wait_for(lambda: guests.status(moves) == "ACTIVE", 20)
    time.sleep(4)
    seen.append(look())
    allowed = [("ACTIVE", True)] + [("DOWN", False)] * ("waits" not in ARGUMENTS)
    return seen[0] not in allowed or seen[1] != ("ACTIVE", True), f"its status and whether it passes, before and after h1's return: {seen}"


rig.main(case)
