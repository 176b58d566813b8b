#!/usr/bin/env python3
"""What a host has learnt on a provider network, and a restart of its agent. The controls have no restart.

router:  a physical machine routes a prefix to a router on a macvlan, behind a port without port security.
machine: a physical machine takes a virtual IP from a VM while the agent of a client's host restarts.
"""

import time

from rig.networks import ARGUMENTS, FLAT, Lab, Post, arp_request, emit, rig, sh, wait_for

VIP = "192.0.2.99"


def restart(lab, host, meanwhile=lambda: None):
    fault = None if rig.CONTROL else lab.cloud.kill(host)
    meanwhile()
    if fault:
        fault.end()
    wait_for(lambda: lab.cloud.healthy(host), 30)
    time.sleep(1)


def router():
    lab = Lab(cable=True)
    network = lab.network("red", "192.0.2.0/24", **FLAT)
    outer, client = lab.vm("red", network, "h0", port_security_enabled=False), lab.machine("machine", "192.0.2.250")
    inner = lab.nested(outer, "inner", VIP, "52:54:00:00:01:01")
    sh("ip addr add 10.99.0.5/32 dev lo", inner.ns)
    # A physical router keeps an ARP entry for 20 minutes to 4 hours.
    sh(f"sysctl -qw net.ipv4.neigh.eth0.base_reachable_time_ms=1200000; ip route add 10.99.0.0/24 via {VIP}", client.ns)
    lab.settle()
    post = Post(inner, client)
    post.require(client, "10.99.0.5", inner)
    restart(lab, "h0")
    tally = post.tally(client, "10.99.0.5", 150, 0.1)
    return tally.get("inner", 0) < 140, f"150 datagrams in 15 s for the prefix behind the nested router reached {tally}"


def machine():
    lab = Lab(cable=True)
    network = lab.network("red", "192.0.2.0/24", **FLAT)
    guest = lab.vm("red", network, "h0", allowed_address_pairs=[{"ip_address": VIP}])
    client, server = lab.vm("red", network, "h1"), lab.machine("machine", "192.0.2.250")
    sh(f"ip addr add {VIP}/24 dev eth0", guest.ns)
    emit(guest.ns, arp_request(guest.mac, VIP, VIP))
    lab.settle()
    # The client confirms its entry every few seconds.
    sh("sysctl -qw net.ipv4.neigh.eth0.base_reachable_time_ms=4000 net.ipv4.neigh.eth0.delay_first_probe_time=1", client.ns)
    post = Post(guest, client, server)
    post.require(client, VIP, guest)

    def fail_over():
        sh(f"ip addr del {VIP}/24 dev eth0", guest.ns)
        sh(f"ip addr add {VIP}/24 dev eth0", server.ns)
        emit(server.ns, arp_request(server.mac, VIP, VIP))

    restart(lab, "h1", fail_over)
    tally = post.tally(client, VIP, 200, 0.1)
    return tally.get("machine", 0) < 100, f"in the 20 s after the machine's announcement, a VM's 200 datagrams reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
