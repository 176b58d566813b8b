"""Q4: a subport joins after the guest has moved, before Nova's activation. In the control that comes first."""

import time

from rig.trunks import ECHO, Lab, Nic, call, now, rig, say


def case():
    lab = Lab()
    lab.vm("h2", Nic(lab, "peer", 1))
    vm, late = lab.vm("h0", Nic(lab, "parent"), Nic(lab, "older", 1)), Nic(lab, "late", 1)
    vm.switch(vm.prepare("h1")).end()
    if rig.CONTROL:
        vm.activate("h0")
    time.sleep(1)
    vm.add(late)
    vm.wait_until_active()
    began, statuses = now(), set()
    while not call("peer", "tcp", (late.ip, ECHO), limit=0.5) and now() < began + 30:
        statuses |= set(vm.statuses())
        call("parent", "tcp")
    say(lab.drops())
    return now() - began > 3, f"a neighbour reached it {now() - began:.1f} s after ACTIVE; meanwhile it read {statuses}"


rig.main(case)
