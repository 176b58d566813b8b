#!/usr/bin/env python3
"""An upgraded host goes back to 0.2.0, whose programs are in MG_PREVIOUS, under an open TCP connection. In the control it only restarts."""

import os
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "nat"))
from lab import Lab, compare, need, rig, wait_for  # noqa: E402


def case():
    old, new = os.environ["MG_PREVIOUS"], f"{rig.PROJECT}/bin"
    lab = Lab(programs=old, stores=1)
    cloud = lab.cloud

    def run(programs, *names):
        for name in names:
            cloud.stop(name)
            cloud.nodes[name].bin = programs
            cloud.start(name)
            need(wait_for(lambda name=name: cloud.healthy(name), 40), f"{name} did not start")
        time.sleep(2)

    run(new, *cloud.control, *cloud.gateways, "h0")
    vm = lab.vm("h0")
    need(vm.seen_as("tcp", 15), "the VM has no NAT")
    talks = [vm.talk("tcp")]
    before = [need(it.ask(), "no connection") for it in talks]
    run(new if rig.CONTROL else old, "h0")
    need(vm.seen_as("tcp", 15), "the VM opens no connection")
    return compare(talks, before)


rig.main(case)
