"""What an operator brings along."""

import os
import pathlib

from rig.clients import WORK, play, sh
from rig.ordinary import CONTROL, Town


def linked_backup():
    """The backup's name is a link to a file on another disk. Control: it is that file."""
    cloud = Town(hosts=1).cloud
    sh("mkdir /run/safe; echo yesterday > /run/safe/today.backup; ln -s /run/safe/today.backup /run/today.backup")
    done = cloud.command(f"backup {'/run/safe' if CONTROL else '/run'}/today.backup {cloud.store_flags()}", check=False)
    is_old = pathlib.Path("/run/safe/today.backup").read_bytes() == b"yesterday\n"
    return done.returncode == 0 and is_old, f"it exits with {done.returncode}; the other disk's file is old: {is_old}; the link is there: {os.path.islink('/run/today.backup')}"


def misspelt_fleet():
    """A fleet file that was edited by hand has `retirement` for `retirements`. Control: it is spelt right."""
    cloud = Town(hosts=1).cloud
    cloud.backup()
    key = "retirements" if CONTROL else "retirement"
    pathlib.Path("/run/fleet.json").write_text(cloud.command("fleet").stdout.replace('"name":"h0",', f'"name":"h0","{key}":1,'))
    done = cloud.command(f"restore {WORK}/backup --replace --epoch 1000 --fleet /run/fleet.json {cloud.store_flags()}", check=False)
    return done.returncode == 0, f"it exits with {done.returncode}: {(done.stdout + done.stderr).splitlines()[0]}"


play(linked_backup, misspelt_fleet)
