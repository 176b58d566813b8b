#!/usr/bin/env python3
"""A control machine joins again with a --replace token, as its error or machines.md tells it to.

Cases: expired, new_role. In the controls its credentials are deleted first.
"""

import pathlib
import shutil
import subprocess
import sys
import time

from rig import tools
from rig.tools import CONTROL, rig, sh

from cloud import FAKETIME

FOUNDER, OTHER, STATE = (pathlib.Path(f"/run/{name}") for name in ("c0", "c1", "issuer"))


def line(arguments, clock):
    settings = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME={clock}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    return ["env", *settings, f"{rig.PROJECT}/bin/meshgate", *arguments.split()]


def run(arguments, clock="+0d"):
    done = subprocess.run(line(arguments, clock), capture_output=True, text=True, timeout=60)
    done.said = f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"
    print(f"$ meshgate {arguments[:60]}\n    {done.said[:200]}", flush=True)
    return done


def join(clock):
    token = run(f"token c1 --role control --replace --dir {FOUNDER}", clock).stdout
    return run(f"join --files-only --config-dir {OTHER} --address 10.0.0.2 {token}", clock)


def found(issuers_clock, relays):
    """The cloud is founded, and c1 joins. The issuer then restarts with that clock."""
    sh("mount -t tmpfs none /dev/shm; ip addr add 10.0.0.1/16 dev lo; ip addr add 10.0.0.2/16 dev lo")
    STATE.mkdir()
    roles = f"--control c0=10.0.0.1,c1=10.0.0.2 --name c0 --stores c0 --relays {relays}"
    ranges = "--protect 10.0.0.0/16 --public-pool 198.18.0.0/22"
    run(f"found {roles} {ranges} --no-wait --files-only --config-dir {FOUNDER}")
    serve = f"issuer --address 10.0.0.1 --dir {FOUNDER} --state-dir {STATE}"
    issuer = subprocess.Popen(line(serve, "+0d"))
    time.sleep(1)
    if join("+0d").returncode:
        raise tools.Incomplete("the first join failed")
    issuer.kill()
    time.sleep(0.5)
    subprocess.Popen(line(serve, issuers_clock))
    time.sleep(1)


def join_again(clock):
    for role in ("api", "relay") if CONTROL else ():
        shutil.rmtree(OTHER / role, ignore_errors=True)
    return join(clock)


def expired():
    """No certificate of c1 has been renewed for 400 days."""
    found("+400d", "c0,c1")
    run(f"renew --config-dir {OTHER}", "+400d")
    joined, renewed = join_again("+400d"), run(f"renew --config-dir {OTHER}", "+400d")
    return joined.returncode == 0 and renewed.returncode, f"join: {joined.said}; then renew: {renewed.said}"


def new_role():
    """The operator adds c1, an API server, to RELAYS on both machines."""
    found("+0d", "c0")
    for settings in (FOUNDER / "meshgate.env", OTHER / "meshgate.env"):
        settings.write_text(settings.read_text().replace("10.0.0.1:9697", "10.0.0.1:9697,10.0.0.2:9697"))
    joined, has_them = join_again("+0d"), (OTHER / "relay/credentials/cert.pem").exists()
    return joined.returncode == 0 and not has_them, f"join: {joined.said}; it has a relay's credentials: {has_them}"


tools.main(globals()[sys.argv[1]])
