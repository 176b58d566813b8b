#!/usr/bin/env python3
"""Bytes that are billed twice, or not at all."""

import re
import shutil
import time

import rig
from rig import play, services


def new_ledger():
    """While a host is switched off by systemd, the billing server loses its folder. The control's host comes back first."""
    lab = services.Lab(hosts=1)
    cloud, node = lab.cloud, lab.cloud.nodes["h0"]
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    sent = services.send(red)[0]
    billed = lab.bill(red.port)[0]
    cloud.stop("h0")
    # What the unit's ExecStopPost does.
    services.sh(f"cp {node.memory}/runtime/meters.table {node.disk}/data/meters-1.table")
    off = cloud.reboot("h0")
    time.sleep(10)
    if rig.CONTROL:
        off.end()
        time.sleep(5)
    down = cloud.kill("a0")
    shutil.rmtree(f"{cloud.nodes['a0'].disk}/data")
    down.end()
    lab.well("a0")
    time.sleep(15)
    off.end()
    lab.well("h0")
    time.sleep(4)
    again, usage = lab.bill(red.port)[0], lab.usage()
    return again > 0, (
        f"red sent {sent} bytes, and the old ledger billed {billed}; the new one, begun 10 s after the last of them, "
        f"bills {again} more; it counts since {usage['counted_since']}, with the gaps {usage['gaps']}"
    )


def no_fault():
    """A cloud with a gateway is billed. The control's gateway is not enrolled."""
    lab = services.Lab(hosts=1, later=["g0"] if rig.CONTROL else [])
    time.sleep(3)
    done, silent = lab.cloud.command("usage", check=False), lab.usage()["silent_hosts"]
    metric = re.search(r"^\w*usage_silent_hosts .*", lab.cloud.health("a0", path="/metrics")[1], re.M)[0]
    return silent, f"silent_hosts is {silent}; {metric}; the command exits with {done.returncode}: {done.stdout + done.stderr!r}"


def damaged_log():
    """The billing server restarts with rubbish in addresses.sqlite. In the control it only restarts."""
    lab = services.Lab(hosts=1)
    down = lab.cloud.kill("a0")
    if not rig.CONTROL:
        folder = f"{lab.cloud.nodes['a0'].disk}/data"
        services.sh(f"rm {folder}/addresses.sqlite*; seq 9999 > {folder}/addresses.sqlite")
    down.end()
    lab.well("a0")
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    sent = services.send(red)[0]
    reply = lab.api.judged("GET", "/meshgate/v1/usage?by=project", server="a0")
    if not reply.ok:
        return True, f"the bill gets {reply.status}: {reply.body}"
    billed = {it["project"]: it["outside"]["sent_bytes"] for it in reply.body["rows"]}
    return billed != {"red": sent}, f"red sent {sent} bytes, and the bill has {billed}"


play(new_ledger, no_fault, damaged_log)
