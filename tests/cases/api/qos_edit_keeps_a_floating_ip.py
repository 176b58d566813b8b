#!/usr/bin/env python3
"""A guest's floating IP gets a QoS policy, after the network's owner has added a second router to the subnet.

The first router has another address than the subnet's gateway_ip, and the second has that one. The control adds no second router.
"""
import time

from rig.requests import Incomplete, rig, server, share, wait_for, who_answers


def case():
    world = rig.World(hosts=1, gateways=1)
    api, gateway = world.api, {"network_id": world.guests.public}
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="192.168.7.0/24", gateway_ip="192.168.7.254", ip_version=4)["id"]
    first, second = (api.create("red", "router", external_gateway_info=gateway)["id"] for _ in range(2))
    interface = api.create("red", "port", network_id=network, fixed_ips=[{"ip_address": "192.168.7.1"}])["id"]
    api.must("PUT", f"/routers/{first}/add_router_interface", {"port_id": interface}, "red")
    share(api, "red", "network", network, "green")
    vm = server(world, world.green, network, 20, "h0")
    floating = api.create("green", "floatingip", floating_network_id=world.guests.public, port_id=vm.port)
    address, path = floating["floating_ip_address"], f"/floatingips/{floating['id']}"
    if not rig.CONTROL:
        api.must("PUT", f"/routers/{second}/add_router_interface", {"subnet_id": subnet}, "red")
    time.sleep(3.5)
    if not wait_for(lambda: who_answers(address) == vm.name, 15):
        raise Incomplete("the floating IP does not answer")
    policy = api.must("POST", "/qos/policies", {"policy": {"shared": True}})["policy"]["id"]
    answer = api.must("PUT", path, {"floatingip": {"qos_policy_id": policy}}, "green")["floatingip"]
    time.sleep(3.5)
    shown, reached = api.must("GET", path, who="green")["floatingip"], who_answers(address)
    return shown["port_id"] != vm.port or reached != vm.name, (
        f"the PUT of a policy without rules answered {answer['status']}; a GET then shows {shown['status']}, port_id {shown['port_id']}; the outside reaches {reached}")


rig.main(case)
