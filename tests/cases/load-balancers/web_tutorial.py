#!/usr/bin/env python3
"""The demo's web load balancer, and the commands of docs/tutorial-web.md, on the sandbox's loopback."""

import os
import pathlib
import re
import subprocess
import sys

import rig


def lacks(script: str, *wanted: str) -> tuple[bool, str]:
    environment = os.environ | {"PATH": f"{rig.PROJECT}/bin:{os.environ['PATH']}", "TMPDIR": "/run", "no_proxy": "*"}
    log = pathlib.Path(rig.LOGS, "tutorial.log")
    with log.open("w") as file:
        status = subprocess.run(["bash", "-ec", script], env=environment, stdout=file, stderr=file, timeout=400).returncode
    text = log.read_text()
    is_broken = status != 0 or not all(it in text for it in wanted)
    return is_broken, repr(text[-600:]) if is_broken else "it works as written"


def demo() -> tuple[bool, str]:
    return lacks("meshgate demo --web", "GET /admin gets 403")


def tutorial() -> tuple[bool, str]:
    blocks = re.findall(r"```sh\n(.*?)```", pathlib.Path(rig.PROJECT, "docs/tutorial-web.md").read_text(), re.S)
    return lacks("".join(blocks), " pages\nx-forwarded-for: 10.0.1.10", " api\nx-forwarded-for: 10.0.1.10", "Stopped")


rig.main({"demo": demo, "tutorial": tutorial}[sys.argv[1]])
