#!/usr/bin/env python3
"""A pool with a monitor and healthy members gets new connections. With `previous`, all run MG_LAST.

upgrade: a limit of 1,000, and one of three members' hosts is dead. The cloud is upgraded from MG_LAST. In the control it dies afterwards.
moved:   a limit of 1,000, and one of two members' hosts is dead. The other member is live-migrated, but not in the control.
small:   a limit of 2, and one of three members' hosts is dead. The control has a limit of 3.
mixed:   a limit of 1,000. The last host of MG_LAST has one of three members, and dies. The limit is doubled. The control upgrades it too.
deaf:    no limit. One of two members' hosts hears no relay, and a third VM's port is unbound, but not in the control.
"""

import os
import time
from collections import Counter

from rig.balancers import Balancer, Server, call, need
from rig.firewall import Lab, main, restart, rig


def set_up(members, limit, **layout):
    lab = Lab(hosts=3, **layout)
    lab.client = lab.vm(0, 10, "h2")
    lab.members = [lab.vm(0, 20 + n, f"h{n}") for n in range(members)]
    lab.servers = [Server(it, 8080) for it in lab.members]
    lab.balancer = Balancer(lab, "red", lab.networks[0])
    lab.service = lab.balancer.serve(80, [it.ip for it in lab.members], 8080, connection_limit=limit)
    lab.service.monitor()
    need(lambda: all(lab.service.status(n) == "ONLINE" for n in range(members)), "the members are not online")
    lab.settle()
    return lab


def verdict(lab):
    time.sleep(4)
    tally = Counter(call(lab.client, lab.balancer.vip, 80, timeout=1.5) for _ in range(10))
    states = [lab.service.status(n) for n in range(len(lab.members))]
    return None in tally, f"10 connections, one at a time, reached {dict(tally)}; members {states}; drops {[lab.drops(it) for it in ('h1', 'h2')]}"


def upgrade():
    lab = set_up(3, 1000, programs=os.environ["MG_LAST"])
    cloud = lab.cloud
    if not rig.CONTROL:
        cloud.kill("h0")
    for name in cloud.control + cloud.gateways + cloud.hosts[not rig.CONTROL:]:
        restart(cloud, name, None if "previous" in rig.sys.argv else f"{cloud.project}/bin")
        time.sleep(name in cloud.hosts)
    if rig.CONTROL:
        cloud.kill("h0")
    return verdict(lab)


def moved():
    lab = set_up(2, 1000)
    lab.cloud.kill("h0")
    time.sleep(3)
    if not rig.CONTROL:
        lab.guests.move(lab.members[1], "h2", "prepared")
    return verdict(lab)


def small():
    lab = set_up(3, 3 if rig.CONTROL else 2)
    lab.cloud.kill("h0")
    return verdict(lab)


def mixed():
    lab = set_up(3, 1000, programs=os.environ["MG_LAST"])
    cloud = lab.cloud
    for name in cloud.control + cloud.gateways + cloud.hosts[not rig.CONTROL:]:
        restart(cloud, name, None if "previous" in rig.sys.argv else f"{cloud.project}/bin")
        time.sleep(name in cloud.hosts)
    time.sleep(3)
    need(lambda: call(lab.client, lab.balancer.vip, 80) == lab.members[0].name, "the first member gets no call")
    cloud.kill("h0")
    lab.service.set_listener(connection_limit=2000)
    return verdict(lab)


def deaf():
    lab = set_up(2, -1)
    other = lab.vm(1, 30, "h0")
    lab.settle()
    lab.cloud.cut("h1", lab.cloud.relays)
    if not rig.CONTROL:
        lab.edit("port", other.port, "admin", **{"binding:host_id": ""})
    return verdict(lab)


main(upgrade=upgrade, moved=moved, small=small, mixed=mixed, deaf=deaf)
