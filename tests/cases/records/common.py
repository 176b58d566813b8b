"""The cloud of ../nat. With the word `previous`, all nodes run MG_LAST. With `old=h1,g0`, only those agents do."""

import os
import pathlib
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "nat"))
from lab import ECHO, SERVER, Lab, Run, need, now, open_socket, rig, say, sh, spawn, wait_for  # noqa: E402,F401


def make_lab(**layout):
    if "previous" in sys.argv:
        layout["programs"] = os.environ["MG_LAST"]
    old = [name for word in sys.argv if word.startswith("old=") for name in word[4:].split(",")]
    lab = Lab(**layout)
    for name in old:
        lab.cloud.nodes[name].bin = os.environ["MG_LAST"]
        lab.cloud.kill(name).end()
        need(wait_for(lambda name=name: lab.cloud.healthy(name), 20), f"{name} did not start")
    return lab


def carrier(lab, talk):
    """The gateway by which that socket's datagrams leave."""

    def counts():
        return {it: int(sh("grep meshgate0 /proc/net/dev", it).split()[2]) for it in lab.cloud.gateways}

    before = counts()
    for _ in range(20):
        talk.ask()
    after = counts()
    return max(after, key=lambda it: after[it] - before[it])


def watch(talk, until, history):
    """Keeps a socket sending, and notes each change in how it is seen."""
    while now() < until:
        seen = talk.ask(1)
        if not history or history[-1][1] != seen:
            history.append((round(now()), seen))
            say(f"seen as {seen}")
        time.sleep(0.2)
