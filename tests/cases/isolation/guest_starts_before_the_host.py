#!/usr/bin/env python3
"""A host has rebooted, and libvirt runs the hook and starts a guest before the host's container has loaded its filter.

No datagram of the guest may reach a socket of that host. In the control the filter is loaded first, as the unit does.
"""

import rig
from rig.nat import need
from rig.plain import Lab, drain, sh, udp, wait_for


def case() -> tuple[bool, str]:
    lab = Lab(hosts=1)
    node = lab.cloud.nodes["h0"]
    guest, ear = lab.vm("red", lab.network("red", "10.1.0.0/24"), "h0"), udp("h0", node.ip, 7777)
    lab.cloud.reboot("h0")
    sh("nft flush ruleset", "h0")
    if rig.CONTROL:
        sh(f"nft -f {rig.PROJECT}/deploy/taps.nft", "h0")
    xml = f"<domain><uuid>{guest.port}</uuid></domain>"
    sh(f"{node.bin}/meshgate-agent hook --name h0 --runs {node.reports} qemu -- vm prepare", "h0", stdin=xml)
    lab.guests.boot(guest, "h0")
    device = f"tap{guest.port[:11]}"
    mac = sh(f"ip -br link show {device}", "h0").split()[2]
    sh(f"ip route add {node.ip} dev eth0; ip neigh replace {node.ip} lladdr {mac} dev eth0", guest.ns)

    def reaches_the_host() -> bool:
        udp(guest.ns).sendto(b"from a guest", (node.ip, 7777))
        return bool(drain(ear))

    if wait_for(reaches_the_host, 2):
        return True, "a socket on the host's underlay address got the guest's datagram"
    sh("nft flush ruleset", "h0")
    need(wait_for(reaches_the_host, 30), "no datagram arrives without the filter either")
    return False, "its datagrams arrive only once the filter is removed"


rig.main(case)
