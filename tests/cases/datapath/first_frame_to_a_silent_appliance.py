#!/usr/bin/env python3
"""On a subnet without DHCP or a router, a VM without port security has the gateway's address, and has yet to say so.

Other guests then send their first datagram by way of it. In the control, hosts have no proxy.
"""

from rig.losses import Lab, lost, rig, sh


def case():
    lab, missing = Lab(proxy=not rig.CONTROL), []
    for number in range(5):
        network = lab.network("red", f"172.20.{number}.0/24", enable_dhcp=False)
        box = lab.vm("red", network, "h1", port_security_enabled=False)
        sh(f"ip route del default; ip addr add 172.20.{number}.1/24 dev eth0; ip addr add 172.30.0.1/32 dev lo", box.ns)
        guest = lab.vm("red", network, "h0")
        lab.applied()
        missing.append(lost(guest, box.ns, "172.30.0.1", 10))
    return any(missing), f"of their first 10 datagrams, five guests lose {missing}"


rig.main(case)
