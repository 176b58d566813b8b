#!/usr/bin/env python3
"""Imports that hold a project back, although nobody has edited it in Meshgate."""

import time

from rig.imports import Lab, Neutron, play, rig


def verdict(done):
    return done.returncode, f"the import exits with {done.returncode}: {' '.join(done.stdout.split())[:200]}"


def public_port():
    """A VM's port on the external network gets another address in Neutron. In the control it gets another name."""
    neutron = Neutron(Lab())
    addresses = [{"subnet_id": neutron.pool["id"], "ip_address": "198.18.0.90"}]
    port = neutron.port(neutron.pool, 0, neutron.group("red"), "h0", project_id="red", fixed_ips=addresses)
    neutron.run()
    if rig.CONTROL:
        port["name"] = "renamed"
    else:
        addresses[0]["ip_address"] = "198.18.0.91"
    return verdict(neutron.run("--overwrite", must=False))


def waiting_router():
    """The external network gets its first subnet between two imports. In the control both projects go in one run."""
    neutron = Neutron(Lab())
    gateway = neutron.router("red", "198.18.0.77")["external_gateway_info"]
    address, subnet = gateway["external_fixed_ips"].pop(), neutron.lists["subnets"].pop()
    neutron.run()
    gateway["external_fixed_ips"].append(address)
    neutron.lists["subnets"].append(subnet)
    neutron.run("" if rig.CONTROL else "--project admin")
    time.sleep(3)
    return verdict(neutron.run("--project red", must=False))


def server_without_ipv6():
    """Neutron's metadata port has only IPv4, on a shared network with a SLAAC subnet. In the control that is not shared."""
    neutron = Neutron(Lab())
    subnet = neutron.subnet("red", "172.20.1")
    if not rig.CONTROL:
        neutron.share(neutron.lists["networks"][-1], "*")
    modes = {"ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}
    neutron.add("subnets", "red", network_id=subnet["network_id"], cidr="fd00:1::/64", ip_version=6, **modes)
    neutron.port(subnet, 2, device_owner="network:distributed")
    return verdict(neutron.run(must=False))


def made_internal():
    """An unused external network is made internal. In the control it has no metadata port."""
    neutron = Neutron(Lab())
    if not rig.CONTROL:
        neutron.port(neutron.pool, 0, device_owner="network:distributed", fixed_ips=[])
    neutron.run()
    neutron.public["router:external"] = False
    neutron.lists["rbac-policies"].clear()
    neutron.share(neutron.public, "*")
    return verdict(neutron.run(must=False))


play(public_port, waiting_router, server_without_ipv6, made_internal)
