#!/usr/bin/env python3
"""Address pairs on a provider network.

machine  an address goes from a VM's pair to a physical machine, which announces it. Other VMs are still sent to the VM.
         The control takes the pair away too.
twice    two VMs on one host have a pair with one virtual MAC. Frames from the wire reach both. The control has them on two hosts.
echo     the switch hands a host's frames back. A broadcast from a pair's MAC reaches a VM twice, and its sender. The control uses the port's own MAC.
"""
import time

from rig.networks import ARGUMENTS, FLAT, Lab, Post, arp_request, emit, rig, sh

VIP, VIRTUAL_MAC = "192.0.2.99", "00:00:5e:00:01:07"


def machine():
    lab = Lab(cable=True)
    network = lab.network("red", "192.0.2.0/24", **FLAT)
    guest = lab.vm("red", network, "h0", allowed_address_pairs=[{"ip_address": VIP}])
    client, server = lab.vm("red", network, "h1"), lab.machine("machine", "192.0.2.250")
    sh(f"ip addr add {VIP}/24 dev eth0", guest.ns)
    emit(guest.ns, arp_request(guest.mac, VIP, VIP))
    lab.settle()
    post = Post(guest, client, server)
    post.require(client, VIP, guest)
    sh(f"ip addr del {VIP}/24 dev eth0", guest.ns)
    if rig.CONTROL:
        lab.edit(guest, allowed_address_pairs=[])
        lab.settle()
    sh(f"ip addr add {VIP}/24 dev eth0", server.ns)
    emit(server.ns, arp_request(server.mac, VIP, VIP))
    time.sleep(0.3)
    tally = post.tally(client, VIP, 300, 0.1)
    return tally.get("machine", 0) < 290, f"in the 30 s after the machine's announcement, a VM's 300 datagrams for {VIP} reached {tally}"


def twice():
    lab = Lab(cable=True)
    network, pairs = lab.network("red", "192.0.2.0/24", **FLAT), [{"ip_address": VIP, "mac_address": VIRTUAL_MAC}]
    master, backup = (lab.vm("red", network, host, allowed_address_pairs=pairs) for host in ("h0", "h1" if rig.CONTROL else "h0"))
    client = lab.machine("machine", "192.0.2.250")
    lab.nested(master, "vrrp", VIP, VIRTUAL_MAC)
    emit("vrrp", arp_request(VIRTUAL_MAC, VIP, VIP))
    lab.settle()
    tally = Post(master, backup, client).tally(client, VIP, 50)
    return tally != {master.name: 50}, f"a physical machine's 50 datagrams for the address that {master.name} holds reached {tally}"


def echo():
    lab = Lab(cable=True)
    sh("bridge link set dev to-h0 hairpin on", "hubs")
    network = lab.network("red", "192.0.2.0/24", **FLAT)
    sender, other = lab.vm("red", network, "h0", allowed_address_pairs=[{"ip_address": VIP, "mac_address": VIRTUAL_MAC}]), lab.vm("red", network, "h0")
    inner = lab.nested(sender, "vrrp", VIP, VIRTUAL_MAC)
    lab.settle()
    post = Post(sender, other, inner)
    del post.taps[inner.name]
    tally = post.tally(sender if rig.CONTROL else inner, "192.0.2.255", 50)
    return tally != {other.name: 50}, f"50 broadcasts of {sender.name} reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
