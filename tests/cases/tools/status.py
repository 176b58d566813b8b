#!/usr/bin/env python3
"""`meshgate status` beside an API server that is cut off. Cases: first, hidden."""

import sys
import time

import tools
from tools import CONTROL, Lab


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


tools.main(globals()[sys.argv[1]])
