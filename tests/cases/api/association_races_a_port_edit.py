#!/usr/bin/env python3
"""A floating IP that was associated with a 200 still leads to its port, if that is on a shared network.

The rival write takes the port's `address` away, or the router's `interface`. One of the two must be refused.
Under `control` the same two requests are sent one after the other.
"""
import sys

from rig.requests import rig, share, together


def case():
    world = rig.World(hosts=1, gateways=1)
    api, lost, rounds = world.api, [], 30
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="192.168.7.0/24", ip_version=4)["id"]
    other = api.create("red", "subnet", network_id=network, cidr="192.168.8.0/24", ip_version=4)["id"]
    share(api, "red", "network", network, "green")
    floating = api.create("green", "floatingip", floating_network_id=world.guests.public)["id"]
    for round in range(rounds):
        api.insist("PUT", f"/routers/{world.red.router}/add_router_interface", {"subnet_id": subnet}, "red")
        port = api.create("green", "port", network_id=network, fixed_ips=[{"subnet_id": subnet}])["id"]
        def associate():
            return api.call("PUT", f"/floatingips/{floating}", {"floatingip": {"port_id": port}}, "green")
        if "interface" in sys.argv:
            def rival():
                return api.call("PUT", f"/routers/{world.red.router}/remove_router_interface", {"subnet_id": subnet}, "red")
        else:
            def rival():
                return api.call("PUT", f"/ports/{port}", {"port": {"fixed_ips": [{"subnet_id": other}]}}, "green")
        first, second = together(associate, rival) if round % 2 else reversed(together(rival, associate))
        shown = api.must("GET", f"/floatingips/{floating}", who="green")["floatingip"]
        if first.ok and shown["port_id"] != port:
            said = first.body["floatingip"]
            lost.append(f"{first.status} {said['status']} at revision {said['revision_number']}, the rival {second.status}, "
                        f"then {shown['status']} with port_id {shown['port_id']} at revision {shown['revision_number']}")
        api.must("PUT", f"/floatingips/{floating}", {"floatingip": {"port_id": None}}, "green")
        api.must("DELETE", f"/ports/{port}", who="green")
    return lost, f"{len(lost)} of {rounds} associations were confirmed and are gone {lost[:1]}"


rig.main(case)
