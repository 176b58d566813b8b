#!/usr/bin/env python3
"""Router advertisements.

provider   on a provider network the host answers a guest's solicitation itself, so the physical router never hears it.
           The subnet is made with no IPv6 mode. The control gives it ipv6_address_mode.
withdrawn  one of two subnets is deleted, and the guest is never told to give up its prefix. A second argument says when: while its
           port is "down", while its host is "cut" off and it migrates away, or while its agent restarts and is to "lose" its run folder.
           The control only deletes the subnet.
"""
import time

from rig.networks import ARGUMENTS, FLAT, Lab, Post, frames, ipv6_on, rig, sh, sniffer, wait_for, wire_ipv6

SLAAC = {"ipv6_ra_mode": "slaac", "ipv6_address_mode": "slaac"}


def of_kind(tap, kind):
    return [it for it in frames(tap) if it[12:14] == b"\x86\xdd" and it[20] == 58 and it[54] == kind]


def provider():
    lab = Lab(cable=True)
    network = lab.network("red", "192.0.2.0/24", **FLAT)
    lab.add_subnet("red", network, "2001:db8:7::/64", gateway_ip="2001:db8:7::1", **{"ipv6_address_mode": "dhcpv6-stateful"} if rig.CONTROL else {})
    lab.machine("router", "192.0.2.1")
    guest = lab.vm("red", network, "h0")
    lab.settle()
    at_router, at_guest = sniffer("router", "eth0"), sniffer(guest.ns, "eth0")
    ipv6_on(guest.ns)
    time.sleep(8)
    asked, told = of_kind(at_router, 133), of_kind(at_guest, 134)
    return told or not asked, f"the router heard {len(asked)} solicitations and sent nothing; the guest got {len(told)} advertisements, with router lifetimes {[int.from_bytes(it[60:62], 'big') for it in told]}"


def withdrawn():
    lab = Lab()
    outside, network = wire_ipv6(lab.cloud), lab.red.networks[0]
    lab.api.create("admin", "subnetpool", name="public", prefixes=["2001:db8:100::/48"], shared=True, is_default=True)

    def attach(cidr):
        subnet = lab.add_subnet("red", network, cidr, use_default_subnetpool=True, **SLAAC)
        lab.api.must("PUT", f"/routers/{lab.red.router}/add_router_interface", {"subnet_id": subnet}, "red")
        return subnet

    attach("2001:db8:100:1::/64")
    guest = lab.vm("red", network, "h0")
    ipv6_on(guest.ns)
    time.sleep(2)
    old = attach("2001:db8:100:2::/64")
    post = Post(guest, lab.guests.outside)
    time.sleep(2)
    post.require(guest, outside, lab.guests.outside)
    how = None if rig.CONTROL else ARGUMENTS[1]
    fault = None
    if how == "lose":
        fault = lab.cloud.lose_state("h0")
    elif how == "down":
        lab.edit(guest, admin_state_up=False)
    elif how == "cut":
        fault = lab.cloud.cut("h0", lab.cloud.relays)
    lab.api.must("PUT", f"/routers/{lab.red.router}/remove_router_interface", {"subnet_id": old}, "red")
    lab.api.must("DELETE", f"/subnets/{old}", who="red")
    if how == "down":
        lab.settle()
        lab.edit(guest, admin_state_up=True)
    if how == "cut":
        lab.guests.move(guest, "h1", "prepared")
    if fault:
        fault.end()
    wait_for(lambda: lab.cloud.healthy("h0"), 10)
    lab.settle()
    time.sleep(15)
    tally = post.tally(guest, outside, 50, 0.1)
    preferred = sh("ip -6 -o addr show dev eth0 scope global -deprecated | awk '{print $4}'", guest.ns).split()
    return len(preferred) != 1 or tally != {"outside": 50}, f"15 s after 2001:db8:100:2::/64 was deleted the guest prefers {preferred}, and its 50 datagrams for the outside reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
