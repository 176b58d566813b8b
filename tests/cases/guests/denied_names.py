#!/usr/bin/env python3
"""Names that the resolver denies. Cases: many_labels, no_address. It needs `dig`."""

import re

from rig.clients import OWNER, Site, play, rig, sh


def address_of(site, guest, name):
    """The A record, or else the status."""
    site.applied()
    text = sh(f"dig @169.254.169.253 {name}", guest.ns)
    return (re.search(r"IN\sA[ \t]+(\S+)", text) or re.search(r"status: (\w+)", text))[1]


def many_labels():
    """A port's `dns_name` has nine labels, or eight in the control."""
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24", site.edge)
    guest = site.guest(network, "h0")
    port = site.api.create(OWNER, "port", network_id=network.id, dns_name=".".join("abcdefghi"[rig.CONTROL :]))
    [shown] = port["dns_assignment"]
    got = address_of(site, guest, shown["fqdn"])
    return got != shown["ip_address"], f"{shown['fqdn']} is {got}"


def no_address():
    """A server has a second port on the asker's network, without an address. In the control that has no name."""
    site = Site()
    own, other = (site.network(OWNER, f"10.7.{it}.0/24", site.edge) for it in (1, 2))
    guest, server = site.guest(own, "h0"), site.guest(other, "h1", dns_name="db")
    site.api.create(OWNER, "port", network_id=own.id, fixed_ips=[], dns_name="" if rig.CONTROL else "db")
    got = address_of(site, guest, "db.openstacklocal")
    return got != server.ip, f"db.openstacklocal is {got}, and the server has {server.ip}"


play(many_labels, no_address)
