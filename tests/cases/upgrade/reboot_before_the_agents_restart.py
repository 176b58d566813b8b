#!/usr/bin/env python3
"""A host has the new unit, and still runs the agent of 0.4.0, from MG_LAST. systemd then reboots it.

No systemd runs here: the agent gets SIGTERM, and the unit's ExecStopPost lines are run. The control has the line of 0.4.0.
"""

import pathlib
import re
import signal

import rig
from rig import power, services

from linux import sh, wait_for

OLD_UNIT = "ExecStopPost=-cp /run/meshgate-host/runtime/meters.table /var/lib/meshgate-host/meters-%b.table"


def case():
    lab = services.Lab(hosts=1, programs=power.last_release(), flags={"api": "--usage-interval-s 3600"})
    cloud, host, new = lab.cloud, lab.cloud.nodes["h0"], f"{rig.PROJECT}/bin"
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    for name in cloud.control + cloud.gateways:
        cloud.nodes[name].bin = new
        lab.restart(name)
    lab.usage()
    sent = services.send(guest, count=100)[0]
    unit = OLD_UNIT if rig.CONTROL else pathlib.Path(rig.PROJECT, "deploy/systemd/meshgate-host.service").read_text()
    with cloud.lock:
        cloud.signal("h0", signal.SIGTERM)
        host.process.wait()
        for line in re.findall(r"^ExecStopPost=-?(.*)", unit, re.M):
            sh(line.replace("/run/meshgate-host", host.memory).replace("/var/lib/meshgate-host", f"{host.disk}/data").replace("%b", "boot"))
        fault = cloud.reboot("h0")
    host.bin = new
    fault.end()
    lab.well("h0")
    is_whole = wait_for(lambda: lab.bill(guest.port)[0] == sent, 30, 1)
    return not is_whole or lab.usage()["gaps"], f"{lab.bill(guest.port)[0]} of {sent} bytes are billed, with the gaps {lab.usage()['gaps']}"


rig.main(case)
