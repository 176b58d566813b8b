#!/usr/bin/env python3
"""A machine of the operator's is in the public range, and is left out of the allocation pool, as step 8 of the installation says.

The gateway is set up by `meshgate run`, with PUBLIC_POOL as step 2 sets it. The control leaves that setting out.
"""
import pathlib

import rig
from rig import ops

from cloud import POOL
from guests import Place
from linux import Incomplete, sh

NEIGHBOUR, FLOATING = "198.18.3.10", "198.18.3.100"


def case():
    world = rig.World(hosts=1, gateways=1)
    cloud, api, guests, traffic = world.cloud, world.api, world.guests, world.traffic
    subnet = api.must("GET", f"/subnets?network_id={guests.public}")["subnets"][0]["id"]
    pools = [{"start": "198.18.0.2", "end": "198.18.3.9"}, {"start": "198.18.3.11", "end": "198.18.3.254"}]
    api.must("PUT", f"/subnets/{subnet}", {"subnet": {"allocation_pools": pools}})

    cloud.stop("g0")
    sh("ip link delete meshgate0; ip route flush type blackhole", "g0")
    # With --version, the agent ends as soon as the machine is prepared for it.
    folder = pathlib.Path(cloud.nodes["g0"].home, "machine")
    (folder / "gateway/credentials").mkdir(parents=True)
    example = pathlib.Path(rig.PROJECT, "deploy/meshgate.env").read_text()
    (folder / "meshgate.env").write_text(example + f"PUBLIC_POOL={'' if rig.CONTROL else POOL}\n")
    sh(f"{rig.PROJECT}/bin/meshgate run gateway --config-dir {folder} --root {folder} -- --version", "g0")
    cloud.start("g0")
    ops.wait_for(lambda: cloud.healthy("g0"), 20)

    sh(f"ip address add {NEIGHBOUR}/32 dev eth0", "outside")
    sh(f"ip route add {NEIGHBOUR} dev border")
    traffic.serve(guests.outside, 7000, ip=NEIGHBOUR)
    guest = guests.create(world.red, 20, "h0")
    guests.wait_until_active(guest)
    guests.take_over(guest, FLOATING)
    if not ops.answered(traffic.start(guest, guests.outside, short=True), 15):
        raise Incomplete("the guest does not reach the outside")
    calls = [traffic.start(guest, guests.outside, ip=NEIGHBOUR, short=True), traffic.start(Place("outside", NEIGHBOUR, NEIGHBOUR), guest, ip=FLOATING, short=True)]
    out, back = (ops.answered(it, 5) for it in calls)
    route = sh(f"ip route get {NEIGHBOUR}", "g0", check=False).split("\n")[0]
    print("drops:", {key: value for key, value in cloud.ask("g0", "counters").get("drops", {}).items() if value}, "status:", cloud.status()["problems"])
    return not (out and back), f"the VM reaches {NEIGHBOUR}: {out}; that machine reaches the floating IP: {back}; the gateway's route: {route}"


rig.main(case)
