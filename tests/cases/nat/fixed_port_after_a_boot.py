#!/usr/bin/env python3
"""A booted guest's new UDP socket on a fixed port (WireGuard, IKE, SIP, NTP) is taken for the last life's.

    floating   the VM is stopped, given a floating IP, and started. The socket leaves from the router's address, and its
               peer cannot reach it at the floating IP.
    successor  the VM is deleted, and a new VM boots on its port. The socket reaches nobody for three minutes.

In the control the last life has used another port.
"""
import contextlib
import sys
import time

from rig.nat import SERVER, Lab, need, now, rig

FIXED = 5060


def case():
    lab = Lab(hosts=1)
    port = lab.port()
    vm = lab.vm("h0", port)
    need(vm.seen_as("udp", 10, port=FIXED + rig.CONTROL), "no NAT in the first life")
    if "successor" in sys.argv:
        vm.delete()
        time.sleep(4)
        vm = lab.vm("h0", port)
        need(vm.seen_as("udp", 10), "the new VM has no NAT at all")
        began = now()
        seen = vm.seen_as("udp", 220 if "long" in sys.argv else 20, port=FIXED)
        return not seen or now() - began > 5, f"after {now() - began:.0f} s the new VM's socket is seen as {seen}; h0 dropped {lab.drops('h0')}"
    vm.stop()
    floating = lab.floating_ip(port)["floating_ip_address"]
    time.sleep(4)
    vm.boot()
    vm.wait_until_active()
    need((vm.seen_as("udp", 10) or "").startswith(f"{floating}:"), "the floating IP does not work at all")
    talk, called = vm.talk("udp", port=FIXED), 0
    for _ in range(calls := 220 if "long" in sys.argv else 5):
        seen = talk.ask(5)
        lab.servers[SERVER].sendto(b"call", (floating, FIXED))
        time.sleep(1)
        with contextlib.suppress(BlockingIOError):
            while True:
                called += talk.sock.recv(100) == b"call"
    return seen != f"{floating}:{FIXED}" or not called, (
        f"the VM has {floating}, and its new socket is seen as {seen}; {called} of {calls} calls to the floating IP arrived; h0 dropped {lab.drops('h0')}"
    )


rig.main(case)
