#!/usr/bin/env python3
"""g0's kernel stops forwarding what comes in by its uplink. It must withdraw, since g1 is well.

In the control, it stops forwarding on every link.
"""

import time

from rig.steady_flows import Lab, Pump, main, now, rig, sh


def inbound():
    lab, pump = Lab(hosts=1, gateways=2, stores=1), Pump(tick=0.05)
    guest = lab.vm(0, 20, "h0")
    public = lab.floating_ip(guest)
    for port in range(4000, 4020):
        pump.udp(str(port), lab.guests.outside, guest, port, to=public, one_way=True)
    pump.require()
    sh(f"sysctl -qw net.ipv4.conf.{'all' if rig.CONTROL else 'eth0'}.forwarding=0", "g0")
    time.sleep(8)
    lost = sum(not it.since(now() - 2) for it in pump.flows)
    return lost, f"after 8 s, {lost} of 20 flows to a floating IP are lost, and g0's /healthz says {lab.cloud.health('g0')}"


main(inbound=inbound)
