#!/usr/bin/env python3
"""A guest on a port without port security has its NIC in a bridge with a MAC of its own. It gets no NAT.

    plug   the NIC is attached to the running guest
    lost   the guest has booted with it and has NAT; then its agent restarts without its run folder

In the control the bridge has the port's MAC.
"""
import sys

from rig.nat import Lab, need, now, rig, wait_for


def case():
    lab = Lab()
    port = lab.port(1, security_groups=[], port_security_enabled=False)
    port["bridge"] = port["mac_address"] if rig.CONTROL else "02:11:22:33:44:55"
    if "lost" in sys.argv:
        vm = lab.vm("h0", lab.port(), port)
        need(vm.seen_as("tcp", 10, nic=1) and vm.seen_as("udp", 10, nic=1), "no NAT before the restart")
        lab.cloud.lose_state("h0").end()
    else:
        vm = lab.vm("h0")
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
