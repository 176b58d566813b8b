#!/usr/bin/env python3
"""A call from an ordinary port never leaves from one under 1024, which servers such as NFS's take for root's.

A VM calls from port 700, and its host is then rolled back by the guide to 0.4.0, whose programs are in MG_LAST.
The control leaves that call out.
"""

import os

import rig
from rig.nat import SERVER, Talk, need, serve, wait_for
from rig.plain import Lab


def case() -> tuple[bool, str]:
    lab = Lab(hosts=1)
    cloud = lab.cloud
    serve("outside", SERVER)
    guest = lab.vm("red", lab.network("red", "10.1.0.0/24", lab.router("red")), "h0")

    def port_of(talk: Talk) -> int:
        return int(need(talk.ask(30), "a call got no answer").split(":")[1])

    def may_roll_back() -> bool:
        return cloud.command(f"check-rollback 0.4.0 {cloud.store_flags()}", check=False).returncode == 0

    def roll_back(name: str) -> None:
        down = cloud.kill(name)
        cloud.nodes[name].bin = os.environ["MG_LAST"]
        down.end()
        need(wait_for(lambda: cloud.healthy(name), 60), f"{name} did not start")

    mount = Talk(guest.ns, "tcp", source=("", 20000 if rig.CONTROL else 700))
    first = port_of(mount)
    need(rig.CONTROL or first < 1024, "the VM got no reserved port")
    if may_roll_back() != rig.CONTROL:
        return True, f"check-rollback is wrong about a VM that calls from {first}"
    roll_back("g0")
    if not wait_for(may_roll_back, 30):
        return True, "check-rollback still lists the port"
    roll_back("h0")
    low = [it for own in range(40000, 40700) if (it := port_of(Talk(guest.ns, "tcp", source=("", own)))) < 1024]
    return bool(low) or port_of(mount) != first, f"a first call left from {first}, and {len(low)} of 700 ordinary ones then from under 1024"


rig.main(case)
