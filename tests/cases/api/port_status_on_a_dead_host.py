#!/usr/bin/env python3
"""A port whose VM is gone does not read ACTIVE.

`power`: its host loses power in a quiet cloud. Under `control` the machine still closes the agent's stream.
`return`: its host is cut off from its relay and finds another, which `control` leaves out. The VM is stopped, and the port
turns DOWN. The agent is then stopped too.
"""
import sys
import time

from rig.requests import rig

from linux import Incomplete, now, wait_for


def case():
    world = rig.World(hosts=2, gateways=1)
    cloud, guests = world.cloud, world.guests
    guest = guests.create(world.red, 20, "h0")
    guests.wait_until_active(guest)
    time.sleep(5)
    if "return" in sys.argv:
        if not rig.CONTROL:
            cloud.cut("h0", [cloud.relay_of("h0")])
        time.sleep(3)
        cloud.power_off("h0")  # ends the guest, and removes its device
        if not wait_for(lambda: guests.status(guest) == "DOWN", 3):
            raise Incomplete("the stopped VM's port did not turn DOWN")
        time.sleep(0.5)
        cloud.kill("h0")
        reads = [guests.status(guest) for _ in range(40) if not time.sleep(0.5)]
        return "ACTIVE" in reads, f"the stopped VM's port was DOWN, and then read ACTIVE for {reads.count('ACTIVE') / 2} s"
    if not rig.CONTROL:
        cloud.cut("h0")
    cloud.reboot("h0")
    since = now()
    wait_for(lambda: guests.status(guest) == "DOWN", 100, 0.2)
    return now() - since > 10, f"the port read ACTIVE for {now() - since:.1f} s after the power cut"


rig.main(case)
