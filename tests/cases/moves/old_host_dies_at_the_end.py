#!/usr/bin/env python3
"""A guest completes a prepared move just as its old host dies, so Nova never activates the binding.

In the control only the old process ends.
"""

import time

from rig.nat import Lab, need, now, rig, wait_for


def case():
    lab = Lab(hosts=2)
    vm = lab.vm("h0")
    need(vm.seen_as("tcp", 15), "the VM has no NAT")
    talk = vm.talk("udp")
    before = need(talk.ask(), "no stream")
    old, new = vm.run, vm.prepare("h1")
    time.sleep(1)
    if not rig.CONTROL:
        lab.cloud.kill("h0")
    vm.switch(new)
    old.end()
    began = now()
    seen = wait_for(lambda: vm.seen_as("tcp", 1), 45)
    waited, after = now() - began, talk.ask(5)
    return not seen or after != before, f"after {waited:.0f} s a new connection is seen as {seen}; {before} is {after}"


rig.main(case)
