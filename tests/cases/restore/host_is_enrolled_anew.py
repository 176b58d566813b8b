#!/usr/bin/env python3
"""A host joins after the backup. The store is lost and restored, so the fleet file enrols that host again.

In the controls it has joined before the backup.
"""

import time

from rig import tools


def begin(**layout):
    lab = tools.Lab(hosts=2, later=["h1"], **layout)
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
    source, flags = lab.vm("red", network, "h1"), tools.save_fleet(lab)
    lab.run("usage")
    arrived = len(tools.send(source, sink))
    off = lab.cloud.reboot("h1")
    lab.lose_store_disks()
    tools.restore(lab, flags)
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
    flags = tools.save_fleet(lab)
    lab.lose_store_disks()
    lab.restart(*lab.cloud.relays)
    lab.run("usage")
    tools.restore(lab, flags)
    tools.require(lambda: not lab.problems(), "all is well")
    time.sleep(3)
    names = lab.ask("usage")["silent_hosts"]
    return names, f"all is well, and every host has answered; silent_hosts is {names}"


def whois():
    """It hears no relay from before the restore, and goes on serving an erased port of a provider network."""
    lab, _, _ = begin(cable=["h0", "h1"])
    source = lab.vm("red", lab.provider("red", "172.30.0.0/24"), "h1")
    machine, flags = lab.machine("machine", "172.30.0.200"), tools.save_fleet(lab)
    time.sleep(2)
    lab.cloud.deafen("h1", lab.cloud.relays)
    lab.lose_store_disks()
    tools.restore(lab, flags)
    time.sleep(13)
    senders = {address for address, _ in tools.send(source, machine)}
    answer = lab.ask(f"whois {source.ip}")
    holders = [it["id"] for it in answer["holders"]]
    is_wrong = senders and answer["certain"] and source.port not in holders
    return is_wrong, f"the wire gets packets from {senders}; whois names {holders}, certain: {answer['certain']}"


tools.play(crash, silent, whois)
