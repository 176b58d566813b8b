#!/usr/bin/env python3
"""IPv6 leaves by a router that its subnet is not on, or comes back where it may not.

twin      a private subnet has the prefix of the project's public one. Its VM reaches the outside, and the answers go to another VM.
          The control gives it another prefix.
isolated  two isolated ports of a private VLAN reach each other by way of two routers. The control has one router.
"""
from rig.networks import ARGUMENTS, Lab, Post, ipv6_on, rig, sh, wire_ipv6

from guests import make_router

STATIC = {"enable_dhcp": False}


def start():
    lab = Lab()
    lab.api.create("admin", "subnetpool", name="public", prefixes=["2001:db8:100::/48"], shared=True, is_default=True)
    return lab, wire_ipv6(lab.cloud)


def guest_on(lab, network, router, prefix, host, number, is_public=True, **more):
    subnet = lab.add_subnet("red", network, f"{prefix}/64", gateway_ip=f"{prefix}1", **STATIC, **{"use_default_subnetpool": True} if is_public else {})
    lab.api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": subnet}, "red")
    guest = lab.vm("red", network, host, ip=f"10.7.0.{number} {prefix}5", **more)
    ipv6_on(guest.ns)
    sh(f"ip addr add {prefix}5/64 dev eth0; ip -6 route add default via {prefix}1", guest.ns)
    return guest


def twin():
    lab, outside = start()
    real = guest_on(lab, lab.network("red", "10.7.0.0/24"), lab.red.router, "2001:db8:100:1::", "h0", 5)
    prefix = "2001:db8:100:2::" if rig.CONTROL else "2001:db8:100:1::"
    copy = guest_on(lab, lab.network("red", "10.7.0.0/24"), make_router(lab.api, "red", lab.guests.public), prefix, "h1", 5, is_public=False)
    lab.settle()
    post = Post(real, copy, lab.guests.outside)
    post.require(real, outside, lab.guests.outside)
    out, back = post.tally(copy, outside, 20), post.tally(lab.guests.outside, copy.ip6[0], 20)
    return out != {"nobody": 20}, f"20 datagrams of {copy.name}, on the private subnet, reached {out}; 20 answers to its address reached {back}"


def isolated():
    lab, outside = start()
    network = lab.network("red", "10.7.0.0/24", pvlan=True)
    other = lab.red.router if rig.CONTROL else make_router(lab.api, "red", lab.guests.public)
    a = guest_on(lab, network, lab.red.router, "2001:db8:100:1::", "h0", 5, pvlan_type="isolated")
    b = guest_on(lab, network, other, "2001:db8:100:2::", "h1", 6, pvlan_type="isolated")
    lab.settle()
    post = Post(a, b, lab.guests.outside)
    post.require(a, outside, lab.guests.outside)
    post.require(lab.guests.outside, b.ip6[0], b)
    tally = post.tally(a, b.ip6[0], 20)
    return tally != {"nobody": 20}, f"20 datagrams from one isolated port to the other, {b.name}, reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
