#!/usr/bin/env python3
"""`meshgate status` beside a fault. Cases: first, hidden, no_nat, limited."""

import sys
import time

from rig import tools
from rig.tools import CONTROL, OUTSIDE, Lab, now, require, send


def first():
    """The first server in --api reaches no other node. In the control it is the second."""
    lab = Lab(stores=3)
    lost, sound = ("a1", "a0") if CONTROL else ("a0", "a1")
    lab.cloud.cut(lost)
    time.sleep(5)
    problems, written = lab.problems(), lab.api.call("POST", "/networks", {"network": {}}, server=sound).status
    is_named = any("API server" in it for it in problems)
    return not is_named, f"{lost} is cut off, and a write at {sound} gets {written}; status says {problems}"


def hidden():
    """The second server loses the store while a host's agent is down. In the control that agent runs."""
    lab = Lab()
    if not CONTROL:
        lab.cloud.kill("h1")
    lab.cloud.cut("a1", lab.cloud.stores)
    time.sleep(5)
    problems, read = lab.problems(), lab.api.call("GET", "/networks", server="a1").status
    return not any("API server" in it for it in problems), f"a read at a1 gets {read}; status says {problems}"


def no_nat():
    """A host loses its flows beside a dead gateway, and its VM goes on sending. In the control it loses none."""
    lab = Lab(gateways=2)
    vm = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    require(lambda: send(vm, OUTSIDE), "NAT")
    lab.cloud.kill("g1")
    if not CONTROL:
        lab.cloud.lose_state("h0").end()
    lab.well("h0")
    began, passed = now(), 0
    while now() < began + 30:
        passed += len(send(vm, OUTSIDE, 1))
    named = [it for it in lab.problems() if vm.port in it]
    return bool(passed) == bool(named), f"{passed} datagrams passed in 30 s; of that port, status says {named}"


def limited():
    """A project meets its quota at the second server. In the control it is the first."""
    lab = Lab()
    lab.api.must("PUT", "/quotas/red", {"quota": {"network": 0}})
    server = "a0" if CONTROL else "a1"
    require(lambda: lab.api.call("POST", "/networks", {"network": {}}, "red", server).status == 409, "the quota is met")
    lines = [it for it in lab.cloud.command("status", check=False).stdout.splitlines() if it.startswith("LIMITED")]
    return len(lines) != 1, f"status says {lines}"


tools.main(globals()[sys.argv[1]])
