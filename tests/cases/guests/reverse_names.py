#!/usr/bin/env python3
"""What the resolver says of addresses. It needs `dig`."""

import re

from rig.clients import OWNER, Site, play, rig, sh


def name_of(guest, address):
    """The PTR record, or else the status."""
    text = sh(f"dig @169.254.169.253 -x {address}", guest.ns)
    return (re.search(r"IN\sPTR[ \t]+(\S+)", text) or re.search(r"status: (\w+)", text))[1]


def twin():
    """M4: a VIP on the asker's network has the address of a named port on an isolated one. In the control they differ."""
    site = Site()
    own, isolated = site.network(OWNER, "10.7.1.0/24", site.edge), site.network(OWNER, "10.7.1.0/24")
    guest = site.guest(own, "h0")
    vip = site.balancer(own)["vip"]
    site.guest(isolated, "h1", dns_name="staging-db", fixed_ips=[{"ip_address": "10.7.1.99" if rig.CONTROL else vip}])
    site.applied()
    name = name_of(guest, vip)
    return "staging-db" in name, f"the name of the VIP {vip} is {name}"


def free_public():
    """M5: no port has an address of the project's public IPv6 subnet. The control's subnet is private."""
    site = Site()
    network = site.dual(1)
    site.network(OWNER, "fd00:7::/64", site.edge, network.id, ipv6_ra_mode="slaac", ipv6_address_mode="slaac")
    guest, address = site.guest(network, "h0"), ("fd00:7::" if rig.CONTROL else network.prefix) + "99"
    name = name_of(guest, address)
    return name != "NXDOMAIN", f"the name of {address} is {name}; this cloud has no forwarder"


play(twin, free_public)
