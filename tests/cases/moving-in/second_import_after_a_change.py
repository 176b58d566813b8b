#!/usr/bin/env python3
"""A second import cannot bring what a first would. In the controls there is no import before the change."""

import rig
from rig import imports, play


def twice(neutron, change):
    if not rig.CONTROL:
        neutron.run()
    change()
    runs = [neutron.run(it, must=False) for it in ("", "", "--overwrite")]
    codes = [it.returncode for it in runs]
    return any(codes), f"after the change three imports exit with {codes}: {' '.join(runs[-1].stdout.split())[:200]}"


def shrunk_pool():
    """A tenant removes an unused prefix from its subnet pool."""
    neutron = imports.Neutron(imports.Lab())
    pool = neutron.add(
        "subnetpools", "red", name="own", prefixes=["10.11.0.0/16", "10.13.0.0/16"], default_prefixlen=24
    )
    return twice(neutron, pool["prefixes"].pop)


def port_becomes_vip():
    """A tenant detaches a VM's port, and gives it to a load balancer to keep its address."""
    neutron = imports.Neutron(imports.Lab())
    subnet = neutron.subnet("red", "172.20.1")
    port = neutron.port(subnet, 10, neutron.group("red"), "h0")

    def change():
        place = {"vip_port_id": port["id"], "vip_subnet_id": subnet["id"], "vip_address": "172.20.1.10"}
        neutron.add("lbaas/loadbalancers", "red", provider="amphora", **place)
        port.update({"binding:host_id": "", "device_id": "", "device_owner": ""})

    return twice(neutron, change)


play(shrunk_pool, port_becomes_vip)
