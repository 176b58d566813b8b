#!/usr/bin/env python3
"""After a restore has tripled the store's quota, members fill it beyond --quota-mib. The supervisors then restart in turn.

A port moves ten times a second meanwhile. In the control there is no restore, so the members are stopped at 70%.
"""

import re
import time

from rig import tools
from rig.tools import CONTROL, Lab, now

from linux import spawn

BULKY = {"name": "n" * 250, "description": "d" * 250}


def case():
    lab = Lab(stores=3, flags={"store": "--quota-mib 32"})
    api, cloud, replies = lab.api, lab.cloud, []
    port = api.create("red", "port", network_id=lab.network("red", "172.20.1.0/24").id)["id"]

    def mib():
        return max(it["size_bytes"] for it in cloud.status()["store"]) >> 20

    def fill(up_to):
        """As far as the members' limit."""
        for made in range(10**6):
            room = int(re.search(r"store_room_bytes (\d+)", cloud.health("a0", path="/metrics")[1])[1])
            if mib() >= up_to or room < 1 << 20:
                return
            api.call("POST", "/networks", {"networks": [BULKY | {"project_id": f"p{made % 50}"}] * 200})

    def move():
        for turn in range(10**6):
            reply = api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": f"h{turn % 2}"}})
            replies.append((now(), reply.status, str(reply.body)))
            time.sleep(0.1)

    fill(20)
    if not CONTROL:
        cloud.backup()
        lab.restore()
        time.sleep(5)
    fill(50)
    size, problems = mib(), lab.problems()
    spawn(move)
    for name in cloud.stores:
        lab.restart(name)
        time.sleep(10)
    refused = [it for it in replies if it[1] == 503 and "full" in it[2]]
    lasted = refused[-1][0] - refused[0][0] if refused else 0
    return refused, (
        f"the store has {size} MiB of 32, with the problems {problems}; {len(refused)} of {len(replies)} moves in "
        f"{lasted:.1f} s were refused for lack of room: {refused[:1]}"
    )


tools.main(case)
