#!/usr/bin/env python3
"""A store that is short of space, within the limits that the API servers keep. In each control it is not filled.

Cases: lost_state, silent_host, new_epoch, force_start, restore, retire, subport.
"""

import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import tools
from rig.tools import CONTROL, OUTSIDE, WORK, Connection, Lab, now, require, send, wait_for

QUOTA = {"store": "--quota-mib 32"}
BULKY = {"name": "n" * 250, "description": "d" * 250}


def percent_full(lab):
    return 100 * max(it["size_bytes"] for it in lab.cloud.status()["store"]) // (32 << 20)


def fill(lab, percent=100):
    """An admin makes networks for many projects, until the store is that full or refuses them."""
    refusals = made = 0
    while not CONTROL and refusals < 4 and percent_full(lab) < percent:
        made += 1
        if not lab.api.call("POST", "/networks", {"networks": [BULKY | {"project_id": f"p{made % 50}"}] * 200}).ok:
            refusals += 1
            time.sleep(1.5)
    return percent_full(lab)


def connects(guest):
    try:
        return Connection(guest, OUTSIDE).works()
    except OSError:
        return False


def nat_after(fault):
    """Red is the largest project. Others then fill the store to 60%, and one of red's VMs needs a term."""
    lab = Lab(flags=QUOTA)
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    lab.floating("red", guest.port)
    lab.api.must("PUT", "/quotas/red", {"quota": {"network": 2000}})
    lab.api.must("POST", "/networks", {"networks": [BULKY] * 1800}, "red")
    full = fill(lab, 60)
    require(lambda: connects(guest), "a connection to the outside")
    fault(lab, guest)
    time.sleep(1)
    works = wait_for(lambda: connects(guest), 40)
    return not works, (
        f"the store is {full}% full; new TCP to the outside works within 40 s: {works}; "
        f"{len(send(guest, OUTSIDE))} of 20 datagrams arrive; the port is {lab.guests.status(guest)}; "
        f"status has the problems {lab.problems()}"
    )


def lost_state():
    """The VM's agent restarts without its flow table."""
    return nat_after(lambda lab, _: lab.cloud.lose_state("h0", "empty").end())


def silent_host():
    """The VM moves away from a host whose agent has died."""

    def move(lab, guest):
        lab.cloud.kill("h0")
        lab.guests.move(guest, "h1", "bound first")

    return nat_after(move)


def verdict(lab, full, done):
    time.sleep(5)
    is_open = lab.opens(35)
    deletion = lab.api.call("DELETE", f"/security-groups/{lab.guests.tenants[0].group}").status
    return not is_open, (
        f"the store is {full}% full; the API opens within 40 s: {is_open}; a deletion gets {deletion}; "
        f"the command ended with {done.said}"
    )


def new_epoch():
    """`meshgate new-epoch` on an open store whose file has 68% of its quota."""
    lab = Lab(flags=QUOTA)
    full = fill(lab, 68)
    require(lambda: not lab.problems(), "a status without problems")
    return verdict(lab, full, lab.run(f"new-epoch --epoch 1000 {lab.cloud.rebuild_flags()}"))


def force_start():
    """A member reboots beside a dead one, and the operator forces it, as its /healthz says."""
    lab = Lab(stores=3, flags=QUOTA)
    cloud, full = lab.cloud, fill(lab, 68)
    require(lambda: not lab.problems(), "a status without problems")
    cloud.kill("s2")
    cloud.reboot("s1").end()
    require(lambda: "force-start" in cloud.health("s1")[1], "the advice to force a start")
    member = f"--member {cloud.nodes['s1'].ip}:2379 --credentials {WORK}/s1/keys/credentials"
    return verdict(lab, full, lab.run(f"force-start {member} {cloud.fleet_flag()}"))


def restore():
    """A restore over a store that is half full, while a port moves ten times a second."""
    lab = Lab(stores=3, flags=QUOTA)
    api, cloud, made, refused = lab.api, lab.cloud, 0, []
    port = api.create("red", "port", network_id=lab.network("red", "172.20.1.0/24").id)["id"]

    def percent_used():
        room = re.search(r"store_room_bytes (\d+)", cloud.health("a0", path="/metrics")[1])[1]
        return 70 - 100 * int(room) / (32 << 20)

    while not CONTROL and percent_used() < 50.5:
        made += 1
        api.must("POST", "/networks", {"networks": [BULKY | {"project_id": f"p{made % 50}"}] * 200})
        time.sleep(0.02 if percent_used() < 40 else 0.6)
    time.sleep(2)
    used = percent_used()
    cloud.backup()
    running = ThreadPoolExecutor().submit(lab.run, f"restore {WORK}/backup --replace --epoch 9 {cloud.store_flags()}")
    for turn in range(200):
        reply = api.call("PUT", f"/ports/{port}", {"port": {"binding:host_id": f"h{turn % 2}"}})
        refused += [now()] if "store is full" in str(reply.body) else []
        time.sleep(0.1)
    lasted = max(refused, default=0) - min(refused, default=0)
    return refused, (
        f"{used:.0f}% is in use; {len(refused)} moves in {lasted:.1f} s were refused for lack of room; "
        f"the restore ended with {running.result().said}"
    )


def retire():
    """A stolen host is to be retired from a store that takes only moves and deletions."""
    lab = Lab(flags=QUOTA)
    full, done = fill(lab), lab.run("retire h1 --force")
    return done.returncode, f"the store is {full}% full; retire --force ended with {done.said}"


def subport():
    """A member takes a subport out of a migrated VM's trunk, so as to delete it, while members can only delete."""
    lab = Lab(flags=QUOTA)
    api, network = lab.api, lab.network("red", "172.20.1.0/24", lab.router("red"))
    parent, port = lab.vm("red", network, "h0"), api.create("red", "port", network_id=network.id)["id"]
    tagged = [{"port_id": port, "segmentation_type": "vlan", "segmentation_id": 10}]
    trunk = api.create("red", "trunk", port_id=parent.port, sub_ports=tagged)["id"]
    lab.guests.move(parent, "h1", "prepared")
    full = fill(lab)
    removal = api.call("PUT", f"/trunks/{trunk}/remove_subports", {"sub_ports": [{"port_id": port}]}, "red")
    deletion = api.call("DELETE", f"/ports/{port}", who="red")
    return not deletion.ok, (
        f"the store is {full}% full; remove_subports gets {removal.status}, and the deletion {deletion.status}"
    )


tools.main(globals()[sys.argv[1]])
