#!/usr/bin/env python3
"""A new port is attached to a running guest while one gateway of three is dead. It has no UDP to the outside for 193 s.

In the control the gateway lives.
"""
import sys
import time

from rig.nat import Lab, need, now, rig


def case():
    lab = Lab(hosts=1, gateways=3)
    vm = lab.vm("h0")
    if not rig.CONTROL:
        lab.cloud.kill("g2")
    time.sleep(3)
    need(vm.seen_as("udp", 10), "the guest's first NIC has no NAT")
    vm.plug(lab.port(1))
    need(vm.seen_as("tcp", 15, nic=1), "the store has given the new NIC no term")
    began = now()
    seen = vm.seen_as("udp", 220 if "long" in sys.argv else 20, nic=1)
    return not seen or now() - began > 10, f"after {now() - began:.0f} s the new NIC's UDP is seen as {seen}; h0 dropped {lab.drops('h0')}"


rig.main(case)
