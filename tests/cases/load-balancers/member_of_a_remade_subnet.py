#!/usr/bin/env python3
"""A member's subnet is deleted and made again, and a VM gets the member's address there.

In the control only the VM's port is deleted and made again.
"""
from rig.requests import LBAAS, SERVICE, Incomplete, first_subnet, octavia, rig, server, tree, wait_for, who_answers


def case():
    world = rig.World(hosts=2, gateways=1)
    api, red = world.api, world.red
    back, front = red.networks
    subnet, old = first_subnet(api, back), server(world, red, back, 20, "h0")
    listeners = tree(old.ip)
    listeners[0]["default_pool"]["members"][0]["subnet_id"] = subnet
    balancer = octavia(api, "red", "loadbalancer", vip_subnet_id=first_subnet(api, front), listeners=listeners)
    address = api.create("red", "floatingip", floating_network_id=world.guests.public, port_id=balancer["vip_port_id"])["floating_ip_address"]
    if not wait_for(lambda: who_answers(address) == old.name, 15):
        raise Incomplete("the load balancer does not answer")
    api.must("DELETE", f"/ports/{old.port}", who="red")
    if not rig.CONTROL:
        api.must("PUT", f"/routers/{red.router}/remove_router_interface", {"subnet_id": subnet}, "red")
        if api.insist("DELETE", f"/subnets/{subnet}", who="red").status == 409:
            return False, "a member's subnet cannot be deleted"
        subnet = api.create("red", "subnet", network_id=back, cidr="192.168.0.0/24", ip_version=4)["id"]
        api.must("PUT", f"/routers/{red.router}/add_router_interface", {"subnet_id": subnet}, "red")
    new, path = server(world, red, back, 21, "h1"), f"{LBAAS}/pools/{balancer['pools'][0]['id']}/members"
    if new.ip != old.ip:
        raise Incomplete("the new VM has another address")
    batch = api.insist("PUT", path, {"members": [{"address": new.ip, "protocol_port": SERVICE, "subnet_id": subnet}]}, "red").status
    works = wait_for(lambda: who_answers(address) == new.name, 8)
    shown = api.insist("GET", f"/subnets/{api.must('GET', path)['members'][0]['subnet_id']}").status
    return not works or shown != 200, f"a batch that names the present subnet got {batch}; the member's subnet_id gets {shown}; the new VM is reached: {works}"


rig.main(case)
