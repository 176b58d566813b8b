#!/usr/bin/env python3
"""The store goes back to before a VM's move from h0 to h1, and the guest is then migrated. Its TCP through NAT should go on.

    back    it goes to h0, which the backup names
    third   it goes to h2, by a prepared move
    rebound  the port is bound to h2, and the guest then goes there. In the control the move is prepared.
    paused  as `third`, but the guest is paused throughout. In the control it runs.

In the last two, and in the controls of the first two, the backup has another VM of the tenant on h1.
With `whole`, it waits for a minute. With `wiped`, the store has lost all its disks, and the API servers restart unless it is `remembered`.
"""

import sys
import time

from rig.nat import Lab, Run, compare, need, rig, wait_for


def case():
    lab = Lab(hosts=3, hold_down=3)
    vm = lab.vm("h0")
    how = sys.argv[1]
    if rig.CONTROL or how in ("rebound", "paused"):
        lab.vm("h1")
    need(vm.seen_as("tcp", 15), "the VM has no NAT")
    time.sleep(1)
    lab.cloud.backup()
    talks = [vm.talk("tcp") for _ in range(2)]
    before = [need(it.ask(), "no connection") for it in talks]
    if how == "paused" and not rig.CONTROL:
        vm.pause()
    vm.migrate("h1")
    need(vm.paused or not compare(talks, before)[0], "the first move ended them")
    time.sleep(3)
    if "wiped" in sys.argv:
        rig.World.restore_into_wiped_store(lab, forget="remembered" not in sys.argv)
    else:
        lab.cloud.restore(5)
    need(wait_for(lambda: all(lab.cloud.healthy(it) for it in lab.cloud.nodes), 40), "the cloud did not open")
    time.sleep(5)
    if how == "back" or how == "rebound" and not rig.CONTROL:
        old, host = vm.run, "h0" if how == "back" else "h2"
        if how == "rebound":
            vm.rebind(host)
        vm.switch(Run(vm, host, old))
        old.end()
    else:
        vm.migrate("h2")
    if vm.paused:
        vm.unpause()
    talks[0].ask(60 if "whole" in sys.argv else 1)
    broken, text = compare(talks, before)
    return broken, f"{text}; a new one is seen as {vm.seen_as('tcp')}"


rig.main(case)
