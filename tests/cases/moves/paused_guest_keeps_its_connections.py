#!/usr/bin/env python3
"""A paused guest is live-migrated off a host, which is then rebooted. Unpaused, it has lost its TCP connections through NAT.

The control unpauses the guest for a moment between the move and the reboot.
"""
import time

from rig.nat import Lab, need, rig, say, wait_for


def case():
    lab = Lab()
    ports = [lab.port(), lab.port()]
    lab.floating_ip(ports[1])
    vms = [lab.vm("h0", port) for port in ports]
    talks = [vm.talk("tcp") for vm in vms for _ in range(3)]
    before = [need(talk.ask(10), "no connection before the move") for talk in talks]
    for vm in vms:
        vm.pause()
        vm.migrate("h1")
        vm.wait_until_active()
        if rig.CONTROL:
            vm.unpause()
            time.sleep(1)
            vm.pause()
    time.sleep(5)
    say(f"the moves are over: status exits with {lab.cloud.command('status', check=False).returncode}; h1 has {lab.metrics('h1', 'migrations', 'unconfirmed')}")
    lab.reboot("h0").end()
    need(wait_for(lambda: lab.cloud.healthy("h0"), 30), "h0 did not come back")
    for vm in vms:
        vm.unpause()
        need(vm.seen_as("tcp", 15), "no new connection after the pause")
    after = [talk.ask(5) for talk in talks]
    kept = sum(a == b for a, b in zip(before, after, strict=False))
    return kept < len(talks), f"{kept} of {len(talks)} TCP connections went on; h1 dropped {lab.drops('h1')}"


rig.main(case)
