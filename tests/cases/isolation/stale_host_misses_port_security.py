#!/usr/bin/env python3
"""A port gets port security, and no group, while its host hears no relay. A current host then sends it datagrams of full size.

The control sends short ones.
"""

import time

from rig.networks import ARGUMENTS, Lab, Post, frames, open_socket, rig


def case():
    lab = Lab()
    network = lab.red.networks[0]
    sender, target = lab.vm("red", network, "h0"), lab.vm("red", network, "h1", port_security_enabled=False)
    address, post = target.ip, Post(sender, target, lab.guests.outside)
    if "outside" in ARGUMENTS:
        sender = lab.guests.outside
        address = lab.api.create("red", "floatingip", floating_network_id=lab.guests.public, port_id=target.port)[
            "floating_ip_address"
        ]
    post.require(sender, address, target)
    lab.cloud.deafen("h1", lab.cloud.relays)
    lab.edit(target, port_security_enabled=True, security_groups=[])
    time.sleep(5)
    server = open_socket(target.ns)
    server.bind(("", 9000))
    server.setblocking(False)
    for size in [100, 1200] * 5 if rig.CONTROL else [100, 1200, 1342, 4000] * 5:
        with open_socket(sender.ns) as sock:
            sock.sendto(bytes(size), (address, 9000))
    time.sleep(1.5)
    got = [len(it) for it in frames(server)]
    return got, f"5 s after the edit, the VM got datagrams of these sizes from new sockets: {got}"


rig.main(case)
