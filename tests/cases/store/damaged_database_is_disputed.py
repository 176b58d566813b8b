#!/usr/bin/env python3
"""The leader's database loses a record without a trace, and a member that lagged is sent that database. The sound member disputes it.

It is then down during 6,000 writes, and should keep its database. In the control it is down before those.
"""

import glob
import os
import pathlib
import re
import time

from rig import tools
from rig.tools import CONTROL, Lab, require, wait_for

NAME = "precious" * 30


def case():
    lab = Lab(hosts=1, stores=3)
    api, cloud = lab.api, lab.cloud
    network = api.create("red", "network", name=NAME)["id"]
    other = api.create("green", "network")["id"]

    def write():
        for number in range(6000):
            lab.edit("network", other, name=str(number))

    def database(member):
        return pathlib.Path(f"{cloud.nodes[member].disk}/data/etcd/member/snap/db")

    def disputes(member):
        return "differs" in cloud.health(member)[1]

    leader = cloud.leader()
    sound, lagging = (it for it in cloud.stores if it != leader)
    down = cloud.kill(lagging)
    write()
    time.sleep(2)
    data = database(leader).read_bytes()
    with database(leader).open("r+b") as file:
        for found in re.finditer(NAME.encode(), data):
            at = data.rindex(b"/meshgate/e/", 0, found.start())
            key = data[at : at + 55]
            os.pwrite(file.fileno(), b"/neshgate/", at)
            os.pwrite(file.fileno(), b"\0", data.index(b"\x20\x01\x2a", at) + 5)
    down.end()
    require(lambda: b"/neshgate/" in database(lagging).read_bytes(), "the damage is copied")
    require(lambda: all(map(disputes, cloud.stores)), "a dispute", 40)
    time.sleep(25)  # for 30 s after it has sent a database, a leader keeps its whole log
    down = cloud.kill(sound)
    if CONTROL:
        down.end()
    write()
    down.end()
    wait_for(lambda: all(map(cloud.healthy, cloud.stores)), 25)
    files = glob.glob(f"{tools.WORK}/s*/disk/data/**/*db*", recursive=True)
    intact = [
        it
        for it in files
        if re.search(re.escape(key) + b".{0,200}" + NAME.encode(), pathlib.Path(it).read_bytes(), re.S)
    ]
    lab.restart(*cloud.apis) if not intact else None
    read = api.judged("GET", f"/networks/{network}", who="red").status
    return (
        not intact,
        f"databases with the record: {intact}; their /healthz gives {[cloud.health(it)[0] for it in cloud.stores]}; a read gets {read}",
    )


tools.main(case)
