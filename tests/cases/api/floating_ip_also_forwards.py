#!/usr/bin/env python3
"""A floating IP that leads to a port on a shared network also takes a port forwarding to another VM.

In the control both VMs are on the project's own network.
"""
import collections
import time

from rig.requests import SERVICE, Incomplete, rig, server, share, wait_for, who_answers


def case():
    world = rig.World(hosts=2, gateways=2)
    api, green = world.api, world.green
    share(api, "red", "network", world.red.networks[0], "green")
    whole = server(world, green, (green if rig.CONTROL else world.red).networks[0], 20, "h0")
    other = server(world, green, green.networks[0], 21, "h1")
    floating = api.create("green", "floatingip", floating_network_id=world.guests.public, port_id=whole.port)
    address, path = floating["floating_ip_address"], f"/floatingips/{floating['id']}"
    if not wait_for(lambda: who_answers(address) == whole.name, 15):
        raise Incomplete("the floating IP does not answer")
    forwarding = {"protocol": "tcp", "external_port": 2222, "internal_port": SERVICE, "internal_port_id": other.port}
    reply = api.insist("POST", f"{path}/port_forwardings", {"port_forwarding": forwarding}, "green")

    def reached(port):
        return dict(collections.Counter(who_answers(address, port) for _ in range(10)))

    time.sleep(4)
    shown = api.must("GET", path, who="green")["floatingip"]
    evidence = f"the forwarding got {reply.status}; port_id is {whole.name}'s: {shown['port_id'] == whole.port}; "
    direct = reached(SERVICE)
    evidence += f"port {SERVICE} reaches {direct}"
    if reply.ok:
        evidence += f", port 2222 {reached(2222)}"
        api.must("PUT", path, {"floatingip": {"port_id": None}}, "green")
        time.sleep(4)
        evidence += f"; once disassociated, port 2222 reaches {reached(2222)}"
    return reply.ok or direct != {whole.name: 10}, evidence


rig.main(case)
