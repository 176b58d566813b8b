#!/usr/bin/env python3
"""A VM is stopped, and started on another host. Its sockets then learn their public ports from one server, as STUN does, and punch holes to a peer.

The peer's first datagram comes before the socket's own. Each socket must keep its public port. In the control the VM is in its first life.
"""

import os
import time

from rig.nat import ECHO, OTHER_SERVER, SERVER, Lab, need, rig

STUN, PEER = (SERVER, ECHO), (OTHER_SERVER, ECHO)


def case():
    lab = Lab(hosts=2, gateways=1, stores=1, programs=os.environ.get("MG_PROGRAMS"))
    vm = lab.vm("h0")
    need(vm.seen_as("tcp", 15), "the VM has no NAT")
    if not rig.CONTROL:
        vm.stop()
        vm.rebind("h1")
        vm.boot()
        vm.wait_until_active()
        time.sleep(3)
    talks = [vm.talk("udp") for _ in range(20)]
    learnt = [need(it.ask(10, STUN), "a socket got no answer") for it in talks]
    for public in learnt:
        address, port = public.split(":")
        lab.servers[OTHER_SERVER].sendto(b"punch", (address, int(port)))
    time.sleep(0.5)
    used = [need(it.ask(10, PEER), "a socket got no answer") for it in talks]
    changed = [(a, b) for a, b in zip(learnt, used, strict=True) if a != b]
    return changed, f"{len(changed)} of {len(talks)} sockets had two public ports {changed[:2]}"


rig.main(case)
