#!/usr/bin/env python3
"""Counts that a bill lacks, or has under another name, without a warning."""

import json
import time

from lab import hour, imports, play, rig, services, set_clock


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
    billed = [lab.bill(red.port, it)[0] - old for it, old in zip(cloud.apis, before)]
    usage = lab.usage()
    warnings = usage["gaps"] + usage["silent_hosts"]
    return billed != [sent] * 2 and not warnings, f"of {sent} bytes sent before the reboot, the ledgers have {billed}; warnings: {warnings}"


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
    own, every = (json.loads(lab.cloud.command(f"usage {it} --json").stdout)["rows"] for it in (f"--port {port['id']}", "--by port"))
    billed = sum(it["outside"]["sent_bytes"] for it in own)
    rows = [(it["project"], it["port"], it["outside"]["sent_bytes"]) for it in every]
    return billed < sent, f"the port {port['id']} sent {sent} bytes, and is billed {billed}; all rows: {rows}"


play(rebooted, imported)
