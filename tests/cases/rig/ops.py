"""An operator's commands, and the way back to the last release."""

import os
import pathlib
import subprocess
import time

import rig  # noqa: F401

from cloud import WORK
from linux import Incomplete, now, wait_for


def said(done):
    return f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"


def run(cloud, arguments):
    """An operator's command, which may fail."""
    done = cloud.command(arguments, check=False)
    print(f"{now():7.2f} $ meshgate {arguments.split(' --store ')[0]}\n        {said(done)[:400]}", flush=True)
    return done


def begin(cloud, arguments):
    """The same, in the background."""
    print(f"{now():7.2f} $ meshgate {arguments.split(' --store ')[0]} &", flush=True)
    return subprocess.Popen([f"{cloud.bin}/meshgate", *arguments.split()], env=cloud.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def save_fleet(cloud, name="fleet.json"):
    """Step 2 of taking a backup."""
    path = f"{WORK}/{name}"
    pathlib.Path(path).write_text(cloud.command("fleet").stdout)
    return path


def lose_store_disks(cloud):
    """Step 1 of restoring: the members start again on empty disks. All else runs on."""
    for fault in [cloud.reboot(name, "empty") for name in cloud.stores]:
        fault.end()
    if not wait_for(lambda: all(cloud.healthy(name) for name in cloud.stores), 60):
        raise Incomplete("the empty store did not start")


def wait_until_open(world, limit=30):
    if not wait_for(lambda: all(world.api.call("GET", "/networks", server=it).ok for it in world.cloud.apis), limit, 0.3):
        raise Incomplete("the epoch did not open: " + said(world.cloud.command("status", check=False)))


def answered(series, within):
    since = now()
    return bool(wait_for(lambda: series.answered > since, within))


def previous_release():
    """The programs of the last release, as for `make upgrade`."""
    if not (folder := os.environ.get("MG_LAST")):
        raise Incomplete("set MG_LAST to the folder with the programs of the last release")
    return os.path.abspath(folder)


def replace(cloud, name, programs):
    cloud.stop(name)
    cloud.nodes[name].bin = programs
    cloud.start(name)
    return wait_for(lambda: cloud.healthy(name), 12, 0.2)


def roll_back(world):
    """Steps 3 to 5 of the rollback, as far as the relays. Returns a case's verdict."""
    cloud, programs = world.cloud, previous_release()
    time.sleep(3 * cloud.hold_down)
    if run(cloud, "status").returncode:
        raise Incomplete("the cloud is not well before the rollback")
    failed = [name for name in cloud.hosts + cloud.gateways + cloud.apis + cloud.relays if not replace(cloud, name, programs)]
    answers = [world.api.call("GET", "/networks", server=it).status for it in cloud.apis]
    errors = [line.strip() for line in open(f"{cloud.logs}/a0.log") if line.startswith("error:")]
    return failed or answers != [200, 200], f"processes that did not come up: {failed}; the API answers {answers}; a0 exited {len(errors)} times: {errors[-1:]}"
