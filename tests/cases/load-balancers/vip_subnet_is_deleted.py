#!/usr/bin/env python3
"""A SLAAC subnet is deleted under a dual-stack load balancer's second VIP. Then its floating IP is to go.

The control does not delete the subnet.
"""
import time

from rig.requests import LBAAS, SLAAC, Incomplete, first_subnet, octavia, rig, server, tree, wait_for, who_answers


def case():
    world = rig.World(hosts=1, gateways=1)
    api, network = world.api, world.red.networks[0]
    four = first_subnet(api, network)
    six = api.create("red", "subnet", network_id=network, cidr="fd00:1::/64", **SLAAC)["id"]
    member = server(world, world.red, network, 20, "h0")
    balancer = octavia(api, "red", "loadbalancer", vip_subnet_id=four, additional_vips=[{"subnet_id": six}], listeners=tree(member.ip))
    floating = api.create("red", "floatingip", floating_network_id=world.guests.public, port_id=balancer["vip_port_id"])
    address, path = floating["floating_ip_address"], f"/floatingips/{floating['id']}"
    if not wait_for(lambda: who_answers(address) == member.name, 15):
        raise Incomplete("the load balancer does not answer")
    deletion = None if rig.CONTROL else api.insist("DELETE", f"/subnets/{six}", who="red").status
    vips = api.must("GET", f"{LBAAS}/loadbalancers/{balancer['id']}")["loadbalancer"]["additional_vips"]
    subnets = [api.insist("GET", f"/subnets/{it['subnet_id']}").status for it in vips]
    statuses = [api.insist("PUT", path, {"floatingip": {"port_id": None}}, "red").status, api.insist("DELETE", path).status]
    time.sleep(3.5)
    answer = who_answers(address)
    return 404 in subnets or statuses != [200, 204] or answer, (
        f"the subnet's deletion got {deletion}; the additional VIP's subnet gets {subnets}; disassociating the floating IP, "
        f"and an admin's deletion of it, got {statuses}; the outside then reaches {answer}")


rig.main(case)
