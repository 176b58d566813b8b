#!/usr/bin/env python3
"""Two guests make their first calls from reserved ports after the backup, as an NFS mount does. Those must outlast the restore.

The control makes them before the backup.
"""

import time

import rig
from rig.nat import SERVER, Talk, need, serve, wait_for
from rig.plain import Lab


def case() -> tuple[bool, str]:
    lab = Lab(hosts=2)
    serve("outside", SERVER)
    network = lab.network("red", "10.1.0.0/24", lab.router("red"))
    guests = [lab.vm("red", network, host) for host in lab.cloud.hosts]
    lab.cloud.backup()
    talks = [Talk(guest.ns, protocol, source=("", 700)) for guest in guests for protocol in ("tcp", "udp")]
    before = [need(talk.ask(30), "a call got no answer") for talk in talks]
    if rig.CONTROL:
        lab.cloud.backup()
    lab.cloud.restore(1000)
    need(wait_for(lambda: lab.api.call("GET", "/networks").ok, 60), "the epoch did not open")
    lab.applied()
    time.sleep(2)
    after = [talk.ask(30) for talk in talks]
    return after != before, f"they left from {before}, and after the restore from {after}"


rig.main(case)
