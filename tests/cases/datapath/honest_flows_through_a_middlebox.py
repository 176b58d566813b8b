#!/usr/bin/env python3
"""Honest flows with the outside, which nothing forbids.

answers: a VM calls a server by IPv4, through a stateless middlebox that admits that server's range. The tenant has
         an unrouted subnet with that range too, but not in the control.
behind:  a VM has an open flow by source NAT from an address that a route leads to its wide pair. Its host hears no relay,
         and the tenant makes some changes that have nothing to do with it. The control has no cut.
"""

import os
import sys
import time

from rig.firewall import SERVER, Incomplete, Lab, bound, passing, require, rig, sh

RANGE, FAR, BEHIND = SERVER.rsplit(".", 1)[0] + ".0/24", SERVER, "10.96.0.10"
OFF = " ".join(f"net.ipv4.conf.{it}.{key}=0" for it in ("all", "eth0") for key in ("send_redirects", "rp_filter"))


def start():
    return Lab(hosts=2, programs=os.environ.get("MG_PROGRAMS"))


def overlap(lab):
    lab.make("subnet", network_id=lab.make("network"), cidr=RANGE, ip_version=4)
    lab.settle()


def middlebox(lab, guest, group):
    box = lab.vm(0, 30, "h0", group, pairs=["0.0.0.0/0"])
    sh(f"sysctl -qw net.ipv4.ip_forward=1 {OFF}", box.ns)
    lab.routes((f"{guest.ip}/32", box.ip))
    sh(f"ip route replace default via {box.ip}", guest.ns)


def office(lab, **more):
    group = lab.group(**more)
    for it in (RANGE, "192.168.0.0/24"):
        lab.rule(group, remote_ip_prefix=it)
    return group


def public_end(near, far):
    require(near, far)
    near.sendto(b"hello", far.getsockname())
    time.sleep(0.3)
    return far.recvfrom(100)[1]


def answers():
    lab = start()
    guest = lab.vm(0, 20, "h1")
    middlebox(lab, guest, office(lab, stateful=False))
    lab.settle() if rig.CONTROL else overlap(lab)
    far, near = bound(lab.guests.outside, FAR, 5000), bound(guest, guest.ip, 5001)
    got = passing(far, near, to=public_end(near, far))
    return got < 15, f"{got} of 20 answers came; h0 dropped {lab.drops('h0')}, h1 {lab.drops('h1')}"


def behind():
    lab = start()
    guest = lab.vm(0, 20, "h1", pairs=["10.96.0.0/24"])
    other = lab.vm(0, 21, "h0")
    lab.routes(("10.96.0.0/16", guest.ip))
    sh(f"ip addr add {BEHIND}/32 dev lo", guest.ns)
    far, near = bound(lab.guests.outside, SERVER, 5000), bound(guest, BEHIND, 5001)
    unused = lab.make("network")
    lab.settle()
    to = public_end(near, far)
    if not passing(far, near, to=to):
        raise Incomplete("no answers to begin with")
    if not rig.CONTROL:
        lab.cloud.cut("h1", lab.cloud.relays)
    changes = {
        "a new VM": lambda: lab.vm(1, 40, "h0"),
        "a new subnet on the router": lambda: lab.network(lab.router),
        "another VM's floating IP": lambda: lab.floating_ip(other),
        "another route": lambda: lab.routes(("10.96.0.0/16", guest.ip), ("10.50.0.0/16", other.ip)),
        "an unused network's deletion": lambda: lab.delete("network", unused),
    }
    for name, change in changes.items():
        change()
        time.sleep(1.5)
        sent, got = passing(near, far), passing(far, near, to=to)
        if got < 15:
            return True, f"after {name}, {sent} of 20 datagrams left, and {got} answers came; {lab.drops('h1')}"
    return False, "the flow goes on"


rig.main({"answers": answers, "behind": behind}[sys.argv[1]])
