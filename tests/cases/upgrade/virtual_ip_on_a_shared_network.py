#!/usr/bin/env python3
"""A guest project has a virtual IP on a shared network, and the cloud is upgraded in the guide's order. MG_LAST has the last release.

own:   the project's two VMs hand the address back and forth.
taken: a VM of the network's owner, with a wide pair, announces an address that the guest project's port reserves.
The control makes the ports after the upgrade.
"""

import os
import time

from rig.networks import ARGUMENTS, Incomplete, Lab, Post, arp_request, emit, rig, sh, wait_for

VIP = "10.7.0.99"


def upgrade(lab):
    cloud = lab.cloud
    for name in cloud.control + cloud.gateways + cloud.hosts:
        fault = cloud.kill(name)
        cloud.nodes[name].bin = f"{cloud.project}/bin"
        fault.end()
        if not wait_for(lambda it=name: cloud.healthy(it), 60):
            raise Incomplete(f"{name} did not start")
    time.sleep(3)


def set_up():
    lab = Lab(programs=os.environ["MG_LAST"])
    if rig.CONTROL:
        upgrade(lab)
    network = lab.network("red", "10.7.0.0/24", shared=True)
    lab.port("green", network, by="admin", ip=VIP)
    return lab, network


def announce(guest):
    sh(f"ip addr replace {VIP}/32 dev eth0", guest.ns)
    emit(guest.ns, arp_request(guest.mac, VIP, VIP))
    time.sleep(1)


def own():
    lab, network = set_up()
    first, second = (lab.vm("green", network, host, by="admin", allowed_address_pairs=[{"ip_address": VIP}]) for host in ("h0", "h1"))
    client = lab.vm("green", network, "h2")
    lab.settle()
    post = Post(first, second, client)
    announce(first)
    post.require(client, VIP, first)
    if not rig.CONTROL:
        upgrade(lab)
    sh(f"ip addr del {VIP}/32 dev eth0", first.ns)
    announce(second)
    tally = post.tally(client, VIP, 100, 0.1)
    return tally != {second.name: 100}, f"after the failover from {first.name} to {second.name}, 100 datagrams in 10 s reached {tally}"


def taken():
    lab, network = set_up()
    other, client = lab.vm("red", network, "h0", allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}]), lab.vm("green", network, "h1")
    if not rig.CONTROL:
        upgrade(lab)
    lab.settle()
    post = Post(other, client)
    announce(other)
    tally = post.tally(client, VIP, 30, 0.1)
    return other.name in tally, f"30 datagrams for green's address reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
