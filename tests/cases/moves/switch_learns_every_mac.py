#!/usr/bin/env python3
"""After a move on a provider network, the switch is not told where some of the VM's MACs are.

pair     the MAC of an address pair, after a prepared move. The control calls the port's own MAC.
subport  a subport's MAC, after a move that was bound before the guest came. The control prepares the move.
"""
import time

from rig.networks import ARGUMENTS, FLAT, Lab, Post, in_vlan, rig


def pair():
    lab, mac = Lab(cable=True), "52:54:00:00:01:01"
    network = lab.network("red", "192.0.2.0/24", **FLAT)
    guest = lab.vm("red", network, "h0", allowed_address_pairs=[{"ip_address": "192.0.2.99", "mac_address": mac}])
    inner = lab.nested(guest, "inner", "192.0.2.99", mac)
    return move(lab, guest, guest if rig.CONTROL else inner, "prepared")


def subport():
    lab = Lab(cable=True)
    guest, inner = lab.vm("red", lab.red.networks[0], "h0"), lab.port("red", lab.network("red", "192.0.2.0/24", **FLAT))
    lab.api.create("red", "trunk", port_id=guest.port, sub_ports=[{"port_id": inner.port, "segmentation_type": "vlan", "segmentation_id": 100}])
    in_vlan(inner, guest.ns, 100)
    return move(lab, guest, inner, "prepared" if rig.CONTROL else "bound first")


def move(lab, guest, target, how):
    machine = lab.machine("machine", "192.0.2.1")
    lab.settle()
    post = Post(machine, target)
    post.require(machine, target.ip, target)
    if how == "prepared":
        lab.guests.move(guest, "h1", how)
    else:
        lab.guests.bind(guest, "h1")
        time.sleep(1)
        lab.guests.resume_on(guest, "h1")
    lab.guests.wait_until_active(guest)
    time.sleep(1)
    tally = post.tally(machine, target.ip, 100, 0.1)
    return tally.get(target.name, 0) < 80, f"in the 10 s after a move that was {how}, a physical machine's 100 datagrams for {target.ip} reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
