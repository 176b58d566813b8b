#!/usr/bin/env python3
"""The first API server reaches no relay, and the second is well. Both are in --api. The controls cut nothing."""

import time

from rig import tools


def begin():
    lab = tools.Lab()
    lab.vm("red", lab.network("red", "172.20.1.0/24"), "h0")
    if not tools.CONTROL:
        lab.cloud.cut("a0", lab.cloud.relays)
    time.sleep(6)
    return lab


def evacuate():
    lab = begin()
    done = lab.run("evacuate h0")
    connected = [it["name"] for it in lab.cloud.status()["hosts"] if it["connected"]]
    return done.returncode, f"status shows {connected} as connected; evacuate says {done.said}"


def wait():
    lab = begin()
    lab.api.create("red", "network")
    done = lab.run("wait --timeout 5")
    is_live = lab.api.call("GET", "/meshgate/v1/wait?timeout_ms=100", server="a1").body["done"]
    return is_live and done.returncode, f"all is live: {is_live}; wait says {done.said}"


tools.play(evacuate, wait)
