#!/usr/bin/env python3
"""X1: a guest without port security gives its NIC another MAC, as a bond does, and keeps its fixed address."""


import rig

from linux import Incomplete, sh, wait_for


def case():
    world = rig.World(hosts=2, gateways=2)
    peer, guest = (world.guests.create(world.red, 20 + i, f"h{i}") for i in range(2))
    world.api.create("red", "security_group_rule", security_group_id=world.red.group, direction="ingress", protocol="icmp")
    world.api.must("PUT", f"/ports/{guest.port}", {"port": {"security_groups": [], "port_security_enabled": False}}, "red")
    world.guests.wait_until_active(peer, guest)

    def reached():
        targets = {"its neighbour": peer.ip, "the outside": world.guests.outside.ip}
        return {name: wait_for(lambda: " 0% packet loss" in sh(f"ping -c1 -W1 {ip}", guest.ns, check=False), 15) for name, ip in targets.items()}

    if not all(reached().values()):
        raise Incomplete("no traffic with the port's MAC")
    if not rig.CONTROL:
        sh("ip link set eth0 address 02:00:00:11:22:33", guest.ns)
    sh(f"arping -U -c1 -I eth0 {guest.ip}", guest.ns)
    for one in peer, guest:
        sh("ip neigh flush all", one.ns)
    after = reached()
    return not all(after.values()), f"within 15 s the guest reached {after}"


rig.main(case)
