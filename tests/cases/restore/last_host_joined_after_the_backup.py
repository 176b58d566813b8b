#!/usr/bin/env python3
"""As BE6d, in which the API servers outlive the store. But the host that the guest has moved to joined after the backup.

In the control it has joined before.
"""

import time

from rig.nat import Lab, compare, need, rig, wait_for


def case():
    lab = Lab(hosts=3, hold_down=3, later=() if rig.CONTROL else ["h1"])
    vm = lab.vm("h0")
    need(vm.seen_as("tcp", 15), "the VM has no NAT")
    time.sleep(1)
    lab.cloud.backup()
    if not rig.CONTROL:
        lab.cloud.join("h1")
    talks = [vm.talk("tcp") for _ in range(2)]
    before = [need(it.ask(), "no connection") for it in talks]
    vm.migrate("h1")
    need(not compare(talks, before)[0], "the first move ended them")
    time.sleep(3)
    rig.World.restore_into_wiped_store(lab, forget=False)
    need(wait_for(lambda: all(lab.cloud.healthy(it) for it in lab.cloud.nodes), 40), "the cloud did not open")
    time.sleep(5)
    vm.migrate("h2")
    talks[0].ask(10)
    broken, text = compare(talks, before)
    return broken, f"{text}; a new one is seen as {vm.seen_as('tcp')}"


rig.main(case)
