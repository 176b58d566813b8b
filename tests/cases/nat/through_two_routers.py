#!/usr/bin/env python3
"""A port reaches the outside through an inner router, a static route and an edge router. Without a table it never gets NAT.

    plug   the NIC is attached to a running guest
    lost   the guest has booted with it, and its agent restarts without its run folder before the guest first calls out

In the control the guest boots with the NIC, and its agent keeps the table.
"""
import sys

from rig.nat import Lab, need, now, rig, wait_for


def case():
    lab = Lab(hosts=1)
    first, port = lab.port(), lab.port(lab.add_inner_network())
    if rig.CONTROL or "lost" in sys.argv:
        vm = lab.vm("h0", first, port)
        (lab.cloud.kill("h0") if rig.CONTROL else lab.cloud.lose_state("h0")).end()
    else:
        vm = lab.vm("h0", first)
        vm.plug(port)
    vm.wait_until_active()
    need(vm.seen_as("tcp", 15), "the guest's other NIC has no NAT")
    began, limit = now(), 220 if "long" in sys.argv else 30
    works = wait_for(lambda: all([vm.seen_as("tcp", 2, nic=1), vm.seen_as("udp", 2, nic=1)]), limit)
    return not works, (
        f"NAT {'works after' if works else 'carried nothing for'} {now() - began:.0f} s on a port that is {lab.status_of(port)}; "
        f"status exits with {lab.cloud.command('status', check=False).returncode}; h0 dropped {lab.drops('h0')}"
    )


rig.main(case)
