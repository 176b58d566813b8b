#!/usr/bin/env python3
"""A guest's trace tells apart what it may not see: another project's listeners, and the addresses in use on the owner's private network.

Green's VM has no egress rule, so no real packet of it leaves. In the control the listener and the private VM do not exist.
"""
import time

from rig.requests import SERVICE, first_subnet, octavia, rig, server, share


def case():
    world = rig.World(hosts=2, gateways=1)
    api, (network, private) = world.api, world.red.networks
    for guest in ("green", "blue"):
        share(api, "red", "network", network, guest)
    vm = server(world, world.green, network, 20, "h0")
    api.must("PUT", f"/ports/{vm.port}", {"port": {"security_groups": []}}, "green")
    listeners = [] if rig.CONTROL else [{"protocol": "TCP", "protocol_port": SERVICE, "allowed_cidrs": ["10.9.9.0/24"]}]
    vip = octavia(api, "blue", "loadbalancer", vip_subnet_id=first_subnet(api, network), listeners=listeners)["vip_address"]
    used = "192.168.1.2" if rig.CONTROL else server(world, world.red, private, 21, "h1").ip
    time.sleep(3)

    def trace(address, port=SERVICE):
        packet = {"entry": {"from": "vm", "port": vm.port}, "protocol": 6, "source_port": 50000, "destination": address, "destination_port": port}
        hop = api.must("POST", "/meshgate/v1/trace", packet, "green")["hops"][0]
        return hop["outcome"].get("reason", hop["outcome"]["result"])

    ports, addresses = [trace(vip), trace(vip, 9)], [trace(used), trace("192.168.1.99")]
    return ports[0] != ports[1] or addresses[0] != addresses[1], (
        f"blue's listener and another port give {ports}; a used and a free address of red's private network give {addresses}")


rig.main(case)
