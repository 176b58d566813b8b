#!/usr/bin/env python3
"""A host joins after the backup. The store is lost and restored, so the fleet file enrols that host again.

In the controls it has joined before the backup.
"""

import time

import kit

# isort: split
import tools


def begin():
    lab = tools.Lab(hosts=2, later=["h1"])
    network = lab.network("red", "172.20.1.0/24")
    sink = lab.vm("red", network, "h0")
    lab.cloud.backup()
    lab.cloud.join("h1")
    if tools.CONTROL:
        lab.cloud.backup()
    return lab, network, sink


def crash():
    """It loses power together with the store."""
    lab, network, sink = begin()
    source, flags = lab.vm("red", network, "h1"), kit.save_fleet(lab)
    lab.run("usage")
    arrived = len(tools.send(source, sink))
    off = lab.cloud.reboot("h1")
    lab.lose_store_disks()
    kit.restore(lab, flags)
    off.end()
    lab.well("h1")
    time.sleep(3)
    bill = lab.ask("usage")
    sent = sum(it["inside"]["sent_bytes"] for it in bill["rows"])
    is_hidden = sent < 1000 * arrived and not bill["gaps"] and not bill["silent_hosts"]
    return is_hidden, f"{sent} of {1000 * arrived} bytes billed; gaps {bill['gaps']}, silent {bill['silent_hosts']}"


def silent():
    """The relays restart with the store, so it misses a reading. It loses nothing."""
    lab, _, _ = begin()
    flags = kit.save_fleet(lab)
    lab.lose_store_disks()
    lab.restart(*lab.cloud.relays)
    lab.run("usage")
    kit.restore(lab, flags)
    tools.require(lambda: not lab.problems(), "all is well")
    time.sleep(3)
    names = lab.ask("usage")["silent_hosts"]
    return names, f"all is well, and every host has answered; silent_hosts is {names}"


kit.play(crash, silent)
