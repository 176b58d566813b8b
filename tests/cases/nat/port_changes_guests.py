#!/usr/bin/env python3
"""A port goes from one running guest to another on the same host, while that host's agent restarts.

The agent files the new guest's connections under the old guest's run. At the new guest's next live migration its TCP
connections end, and its UDP flows get a second translation.
With `cut` the agent runs on, and hears no relay for a second. The control ends the fault before the port changes guests.
"""
import sys
import time

from rig.nat import Lab, compare, need, rig


def case():
    lab = Lab()
    port = lab.port(1)
    old, new = lab.vm("h0", lab.port(), port), lab.vm("h0")
    need(old.seen_as("tcp", 10, nic=1), "no NAT at first")
    fault = lab.cloud.cut("h0", lab.cloud.relays) if "cut" in sys.argv else lab.cloud.kill("h0")
    if rig.CONTROL:
        fault.end()
        time.sleep(3)
    old.unplug(port)
    new.plug(port)
    time.sleep(1)
    fault.end()
    time.sleep(5)
    new.wait_until_active()
    talks = [new.talk(protocol, nic=1) for protocol in ("tcp", "udp") for _ in range(3)]
    before = [need(talk.ask(15), "no NAT on the attached NIC") for talk in talks]
    new.migrate("h1")
    need(new.seen_as("tcp", 15, nic=1), "no new connection after the move")
    return compare(talks, before)


rig.main(case)
