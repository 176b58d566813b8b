#!/usr/bin/env python3
"""The first API server is cut off from the store, and `meshgate wait --revision` is given both. The controls cut nothing."""

import time

from rig import tools

TRIES = 6


def write(lab):
    reply = lab.api.call("POST", "/networks", {"network": {}}, "red", server="a1")
    return reply.body["network"]["id"], reply.headers["X-Meshgate-Revision"]


def cut(lab):
    if not tools.CONTROL:
        lab.cloud.cut("a0", lab.cloud.stores)
    lab.cloud.apis = ["a1"]


def live():
    """The write is live everywhere."""
    lab = tools.Lab()
    cut(lab)
    _, revision = write(lab)
    time.sleep(5)
    if not lab.api.must("GET", f"/meshgate/v1/wait?revision={revision}")["done"]:
        raise tools.Incomplete("it is not live")
    runs = [lab.run(f"wait --revision {revision} --timeout 2") for _ in range(TRIES)]
    wrong = [it.said for it in runs if it.returncode]
    return wrong, f"{len(wrong)} of {TRIES} waits for a live write fail: {wrong[:1]}"


def undone():
    """A restore has undone the write."""
    lab = tools.Lab()
    lab.cloud.backup()
    network, revision = write(lab)
    lab.run("wait")
    cut(lab)
    lab.restore()
    time.sleep(5)
    status = lab.api.call("GET", f"/networks/{network}").status
    runs = [lab.run(f"wait --revision {revision} --timeout 2") for _ in range(TRIES)]
    wrong = [it.said for it in runs if not it.returncode]
    return wrong, f"the network gets {status}, and {len(wrong)} of {TRIES} waits succeed: {wrong[:1]}"


tools.play(live, undone)
