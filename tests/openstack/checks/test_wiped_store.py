"""All store disks are lost, and a backup is restored. It runs last, as no floating IP is granted afterwards."""

import contextlib
import os
import time

from cloud import eventually, meshgate, run

FOLDER = f"{os.environ['STATE']}/meshgate"
STORE = [
    "--store",
    f"{os.environ['CONTROLLER']}:2379",
    "--store-credentials",
    f"{FOLDER}/store/credentials",
]
DAEMONS = ["meshgate-store", "meshgate-relay", "meshgate-api"]


def test_a_server_that_reboots_before_the_restore_keeps_its_nic(cloud):
    early, control = servers = [cloud.create_server(name) for name in ("early", "control")]
    for server in servers:
        server.settles_as("ACTIVE")
    assert meshgate("backup", f"{FOLDER}/backup", *STORE)[0] == 0
    status, fleet = meshgate("fleet")
    assert status == 0
    run("sh", "-c", f'printf %s "$0" >{FOLDER}/fleet.json', fleet)

    for daemon in DAEMONS:
        run("daemon", "kill", daemon)
    run("rm", "-r", f"{FOLDER}/store-data", "/run/meshgate-store")
    for daemon in DAEMONS:
        run("daemon", "start", daemon)
    time.sleep(10)
    # It may well fail.
    with contextlib.suppress(AssertionError):
        early.act("reboot", type="HARD")
    time.sleep(10)

    assert meshgate("restore", f"{FOLDER}/backup", "--fleet", f"{FOLDER}/fleet.json", *STORE)[0] == 0
    eventually("the hosts follow it", lambda: meshgate("wait")[0] == 0)
    for server in servers:
        server.act("reboot", type="HARD")
        server.settles_as("ACTIVE")
    assert "tap" in control.virsh("domiflist")
    assert "tap" in early.virsh("domiflist")
