"""What the operator's cases share."""

import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "rig"))
import rig  # noqa: E402, F401

from cloud import WORK  # noqa: E402
from linux import Incomplete, now, wait_for  # noqa: E402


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
    return subprocess.Popen(
        [f"{cloud.bin}/meshgate", *arguments.split()],
        env=cloud.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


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
    if not wait_for(
        lambda: all(world.api.call("GET", "/networks", server=it).ok for it in world.cloud.apis), limit, 0.3
    ):
        raise Incomplete("the epoch did not open: " + said(world.cloud.command("status", check=False)))


def answered(series, within):
    since = now()
    return bool(wait_for(lambda: series.answered > since, within))
