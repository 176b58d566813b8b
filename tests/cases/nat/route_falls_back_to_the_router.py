#!/usr/bin/env python3
"""A site is reached by a VPN VM, and has called a VM by UDP. Its route is removed, so that the router's own way out leads there.

The VM then calls the site between the same two ports, as WireGuard, IKE, NTP and SIP do. All rules allow that.
In the control, the VM had spoken first.
"""

from rig.firewall import SERVER, Lab, bound, now, passing, require, rig, sh, wait_for


def case():
    lab = Lab()
    vpn, vm = lab.vm(1, 30, "h0", pairs=[SERVER]), lab.vm(0, 20, "h1")
    lab.floating_ip(vm)
    sh(f"ip addr add {SERVER}/32 dev lo", vpn.ns)
    lab.routes((f"{SERVER}/32", vpn.ip))
    lab.settle()
    by_vpn, direct, own = bound(vpn, SERVER, 51820), bound(lab.guests.outside, SERVER, 51820), bound(vm, vm.ip, 51820)
    first, second = (own, by_vpn) if rig.CONTROL else (by_vpn, own)
    require(first, second), require(second, first), require(first, second)
    lab.routes()
    lab.settle()
    require(bound(vm, vm.ip), direct)
    began = now()
    inward = passing(direct, own, to=(vm.floating_ip, 51820), count=5)
    has_passed = wait_for(lambda: passing(own, direct, count=1), 20)
    return not has_passed, (f"the VM's datagrams passed within {now() - began:.0f} s: {bool(has_passed)}; {inward} of the site's 5 did; "
                            f"another source port works; drops {lab.drops('h1')}")


rig.main(case)
