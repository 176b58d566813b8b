#!/usr/bin/env python3
"""The tutorial's own commands after the build, and the demo, on the sandbox's loopback. They run without capabilities."""

import os
import pathlib
import re
import subprocess

from rig.episodes import judge, part, play
from rig.services import rig


def run(script):
    line = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "bash", "-c", script]
    with open(f"{rig.LOGS}/tutorial.log", "w+") as log:
        environment = os.environ | {
            "PATH": f"{rig.PROJECT}/bin:{os.environ['PATH']}",
            "TMPDIR": "/run",
            "no_proxy": "*",
        }
        status = subprocess.run(line, env=environment, stdout=log, stderr=log, timeout=400).returncode
        log.seek(0)
        return status, log.read()


@part(319)
def demo(_):
    judge(319, "meshgate demo", run("meshgate demo")[0], 0)


@part(319)
def tutorial(_):
    blocks = re.findall(r"```sh\n(.*?)```", pathlib.Path(rig.PROJECT, "docs/tutorial.md").read_text(), re.S)[1:]
    _, text = run("trap 'echo \"FAILED $BASH_COMMAND\"' ERR\n" + "".join(blocks))
    wanted = [
        "meshgate guest client --call 10.0.2.20:80 --timeout 1",
        "meshgate trace client web --tcp 80",
        "meshgate status",
        "openstack network create refused",
    ]
    judge(319, "the commands that fail are those that should", re.findall("^FAILED (.*)", text, re.M), wanted)


play(lambda: None)
