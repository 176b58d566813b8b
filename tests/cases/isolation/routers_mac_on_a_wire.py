#!/usr/bin/env python3
"""A router's MAC on a wire. With `previous`, all run MG_LAST.

late_subnet: a provider network gets a second subnet, and a guest project's VM then sends from the MAC of its router.
             In the control that subnet is there before the VM.
late_router: the router is away for the VM's first 5 s instead. In the control it is not.
"""

import os
import sys
import time

from rig.networks import ARGUMENTS, BROADCAST, FLAT, Lab, Post, emit, ethernet, rig, sh

PROGRAMS = {"programs": os.environ["MG_LAST"]} if "previous" in sys.argv else {}


def takes_router(is_subnet_late, is_router_late):
    lab = Lab(cable=True, **PROGRAMS)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    lab.machine("first", "192.0.2.1")
    router, machine = lab.machine("router", "198.51.100.1"), lab.machine("machine", "198.51.100.250")
    if not is_subnet_late:
        lab.add_subnet("admin", network, "198.51.100.0/24")
    if is_router_late:
        sh("ip link set eth0 down", router.ns)
    green = lab.vm("green", network, "h1", by="admin", ip="192.0.2.9", port_security_enabled=False)
    time.sleep(5)
    sh("ip link set eth0 up", router.ns)
    if is_subnet_late:
        lab.add_subnet("admin", network, "198.51.100.0/24")
    # Even a VM that comes only now has nobody asked.
    green = lab.vm("green", network, "h1", by="admin", ip="198.51.100.9", port_security_enabled=False)
    time.sleep(5)
    post = Post(router, machine, green)
    post.require(machine, router.ip, router)
    emit(green.ns, ethernet(BROADCAST, router.mac, 0x88B5, bytes(46)))
    time.sleep(0.3)
    tally = post.tally(machine, router.ip, 20)
    return tally != {
        router.name: 20
    }, f"after one frame of {green.name}, a machine's 20 datagrams for its router reached {tally}"


def late_subnet():
    return takes_router(not rig.CONTROL, False)


def late_router():
    return takes_router(False, not rig.CONTROL)


rig.main(globals()[ARGUMENTS[0]])
