#!/usr/bin/env python3
"""A VM on a flat provider network sends datagrams to a socket on another host's underlay address.

The hosts' devices are set up as docs/operating/provider-networks.md says: no address, and IPv6 off. They have the kernel's default rp_filter, 0.
The control sets rp_filter, which no document asks for.
"""
from rig.networks import FLAT, PORT, Lab, Post, frames, neighbour, open_socket, rig, sh


def case():
    lab = Lab(cable=True)
    guest = lab.vm("red", lab.network("admin", "192.0.2.0/24", shared=True, **FLAT), "h0", is_open=False)
    sh(f"sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth1.rp_filter={2 if rig.CONTROL else 0}", "h1")
    address, service = lab.cloud.nodes["h1"].ip, open_socket("h1")
    service.bind((address, PORT))
    service.setblocking(False)
    sh(f"ip route add {address} dev eth0", guest.ns)
    Post(guest).send(guest, address, 20, 0.1)
    got = len(list(frames(service)))
    return got, f"a socket on {address}, in the kernel of h1, got {got} of the VM's 20 datagrams; ARP for that address gave {neighbour(guest, address)}"


rig.main(case)
