#!/usr/bin/env python3
"""The first API server is paused, so a command repeats its request at the second. The operator later undoes that
command there, and the first server goes on. In the controls it goes on before the undoing.

The server may notice first that the caller has left, so each case has several commands.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import tools

from cloud import WORK


def play(commands, undoings, **layout):
    lab = tools.Lab(**layout)
    pause = lab.cloud.pause("a0")
    with ThreadPoolExecutor(len(commands)) as pool:
        if any(it.returncode for it in pool.map(lab.run, commands)):
            raise tools.Incomplete("a command failed")
    if tools.CONTROL:
        pause.end()
        time.sleep(3)
    if any(lab.run(f"{it} --api http://{lab.cloud.nodes['a1'].ip}:9696").returncode for it in undoings):
        raise tools.Incomplete("an undoing failed")
    pause.end()
    time.sleep(4)
    return lab.api.must("GET", "/meshgate/v1/hosts")["hosts"]


def drain():
    names = [f"g{it}" for it in range(4)]
    agents = play([f"drain {it}" for it in names], [f"undrain {it}" for it in names], gateways=5)
    drained = [it["name"] for it in agents if it.get("drained")]
    return drained, f"after each `undrain` has succeeded, these are drained: {drained}"


def enrol():
    names = [f"new{it}" for it in range(8)]
    commands = [f"enrol {it} --tunnel 10.0.8.{nth}:6081 --out {WORK}/{it}" for nth, it in enumerate(names, 1)]
    back = [it["name"] for it in play(commands, [f"retire {it} --force" for it in names]) if it["name"] in names]
    return back, f"after each `retire` has succeeded, these are enrolled again: {back}"


def key():
    """No fault: a client repeats a drain under its key. The control repeats nothing."""
    lab = tools.Lab(gateways=2)
    order = ("PUT", "/meshgate/v1/hosts", {"names": ["g0"], "drained": True})
    replies = [lab.api.call(*order, headers={"Idempotency-Key": "one"})]
    lab.run("undrain g0")
    replies += [] if tools.CONTROL else [lab.api.call(*order, headers={"Idempotency-Key": "one"})]
    is_drained = lab.cloud.status()["gateways"][0].get("drained")
    return is_drained, f"the drain got {[it.status for it in replies]}; g0 is drained: {is_drained}"


tools.play(drain, enrol, key)
