#!/usr/bin/env python3
"""h0 hears no relay. Its guest resumes on h1 in a prepared move and falls back, and Nova calls the move off.

With `without_store`, the datagrams through NAT do not count: those need a term from the store.
In the control the guest never resumes on h1. With `previous`, all run MG_LAST.
"""

import os
import sys
import time

from rig.nat import ECHO, SERVER, Lab, need, rig, serve

PROGRAMS = {"programs": os.environ["MG_LAST"]} if "previous" in sys.argv else {}


def case():
    lab = Lab(hosts=3, **PROGRAMS)
    vm, peer = lab.vm("h0"), lab.vm("h2")
    serve(peer.ns, peer.nics[0].ip)
    need(vm.seen_as("tcp", 15), "the VM has no NAT")
    talks = [vm.talk(protocol, (to, ECHO)) for protocol in ("tcp", "udp") for to in (SERVER, peer.nics[0].ip)]
    if "without_store" in sys.argv:
        del talks[2]
    need(all(it.ask() for it in talks), "no connections")
    cut = (lab.cloud.deafen if "uncarried" in sys.argv else lab.cloud.cut)("h0", lab.cloud.relays)
    old, new = vm.run, vm.prepare("h1")
    if not rig.CONTROL:
        vm.switch(new)
        time.sleep(0.1)
        vm.switch(old)
    new.end()
    vm.call_off("h1")
    time.sleep(20)
    working, drops = sum(bool(it.ask(2)) for it in talks), lab.drops("h0")
    cut.end()
    later = sum(bool(it.ask(8)) for it in talks)
    return working < len(talks), f"20 s later {working} of {len(talks)} connections work, and {later} once h0 hears a relay; {drops}"


rig.main(case)
