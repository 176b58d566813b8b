#!/usr/bin/env python3
"""Counts that a bill lacks, or has under another name, without a warning."""

import json
import signal
import time

import rig
from rig import imports, play, services
from rig.services import hour, set_clock


def rebooted():
    """systemd reboots a host, whose time of day is then an hour ahead. In the control it is right."""
    lab = services.Lab(hosts=1)
    cloud, node = lab.cloud, lab.cloud.nodes["h0"]
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    services.send(red, count=1)
    before = [lab.bill(red.port, it)[0] for it in cloud.apis]
    sent = services.send(red)[0]
    cloud.stop("h0")
    # What the unit's ExecStopPost does. Its date is an hour before the clock of the next boot.
    copy = f"{node.disk}/data/meters-1.table"
    services.sh(f"cp {node.memory}/runtime/meters.table {copy}; touch -d '{0 if rig.CONTROL else 1} hour ago' {copy}")
    cloud.reboot("h0").end()
    lab.well("h0")
    time.sleep(5)
    billed = [lab.bill(red.port, it)[0] - old for it, old in zip(cloud.apis, before, strict=True)]
    usage = lab.usage()
    warnings = usage["gaps"] + usage["silent_hosts"]
    return billed != [
        sent
    ] * 2 and not warnings, f"of {sent} bytes sent before the reboot, the ledgers have {billed}; warnings: {warnings}"


def fast_after_reboot():
    """A new VM's host is rebooted cleanly, and its saved counts seem two years old. In the control they do not."""
    lab = services.Lab(hosts=1, flags={"api": "--usage-interval-s 3600"})
    cloud, node = lab.cloud, lab.cloud.nodes["h0"]
    since = lab.usage()["counted_since"]
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    sent = services.send(red)[0]
    cloud.stop("h0")
    copy = f"{node.disk}/data/meters-1.table"
    services.sh(f"cp {node.memory}/runtime/meters.table {copy}; touch -d '{0 if rig.CONTROL else 2} years ago' {copy}")
    cloud.reboot("h0").end()
    lab.well("h0")
    services.wait_for(lambda: lab.bill(red.port)[0] == sent, 20, 1)
    billed, now = lab.bill(red.port)[0], lab.usage()["counted_since"]
    return (billed, now) != (sent, since), f"{billed} of {sent} bytes are billed; counted_since was {since}, and is {now}"


def imported():
    """An imported VM is deleted before the next reading. In the control there is one in between."""
    lab = imports.Lab()
    for name in lab.cloud.apis:
        lab.cloud.nodes[name].flags = f"--dir {lab.cloud.nodes[name].disk}/data --usage-interval-s 3600"
        lab.cloud.kill(name).end()
    services.wait_for(lambda: all(map(lab.cloud.healthy, lab.cloud.apis)), 30)
    neutron = imports.Neutron(lab)
    subnet = neutron.subnet("red", "172.20.1", neutron.router("red", "198.18.0.5"))
    port = neutron.port(subnet, 10, neutron.group("red"), "h0")
    neutron.run()
    guest = lab.guest(port, "h0")
    services.wait_for(lambda: imports.answered(guest, imports.SERVER, 1), 20)
    sent = services.send(guest)[0]
    if rig.CONTROL:
        lab.cloud.command("usage")
    lab.api.must("DELETE", f"/ports/{port['id']}")
    own, every = (
        json.loads(lab.cloud.command(f"usage {it} --json").stdout)["rows"]
        for it in (f"--port {port['id']}", "--by port")
    )
    billed = sum(it["outside"]["sent_bytes"] for it in own)
    rows = [(it["project"], it["port"], it["outside"]["sent_bytes"]) for it in every]
    return billed < sent, f"the port {port['id']} sent {sent} bytes, and is billed {billed}; all rows: {rows}"


def early_bill():
    """A rack of hosts goes silent just before the hour's last reading, and the hour is billed as soon as it has ended.

    In the control no host is silent. The server's clock is chosen so that an hour ends during the case.
    """
    lab = services.Lab(hosts=100)
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    end = (time.time() + 20) // 3600 * 3600 + 3600
    ahead = int(end - time.time() - 15)
    set_clock(lab, "a0", ahead)
    time.sleep(6)
    sent = services.send(red)[0]
    time.sleep(end - 2.3 - ahead - time.time())
    for host in [] if rig.CONTROL else lab.cloud.hosts[1:]:
        lab.cloud.signal(host, signal.SIGSTOP)
    time.sleep(end + 0.1 - ahead - time.time())

    def bill(period):
        usage = json.loads(lab.cloud.command(f"usage {period} --json").stdout)
        return sum(it["outside"]["sent_bytes"] for it in usage["rows"]), len(usage["gaps"] + usage["silent_hosts"])

    ended = f"--from {hour(end - 1)} --to {hour(end)}"
    first = bill(ended)
    time.sleep(5)
    following, later = bill(f"--from {hour(end)}")[0], bill(ended)[0]
    evidence = f"h0's VM sent {sent} bytes; the ended hour's bill had {first[0]}, with {first[1]} warnings, and the next hour's {following}"
    return first[0] + following != sent, f"{evidence}; asked again, the ended hour has {later}"


def unknown_host():
    """A host joins while the billing server is cut off from the store. In the control it joins just before."""
    lab = services.Lab(later=["h1"])
    if rig.CONTROL:
        lab.cloud.join("h1")
        time.sleep(2)
    lab.cloud.cut("a0", lab.cloud.stores)
    lab.cloud.environment["MESHGATE_API"] = f"http://{lab.cloud.nodes['a1'].ip}:9696"
    with lab.only("a1"):
        if not rig.CONTROL:
            lab.cloud.join("h1")
        sent = services.send(lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h1"))[0]
    usage = lab.usage()
    billed, warnings = sum(it["outside"]["sent_bytes"] for it in usage["rows"]), usage["gaps"] + usage["silent_hosts"]
    return billed != sent and not warnings, f"of {sent} bytes that server's bill has {billed}; warnings: {warnings}"


play(rebooted, fast_after_reboot, imported, early_bill, unknown_host)
