#!/usr/bin/env python3
"""A subnet that a load balancer relies on is deleted.

    member    a member's subnet is made again, and a VM gets the member's address: it must get connections
    vip       a VIP's SLAAC subnet is deleted: that must be refused, or the VIP must go with it

The control deletes nothing.
"""
import sys

from rig.balancers import LBAAS, Balancer, Server, allow_all, call, need, rig, settle


def member():
    world = rig.World(hosts=2, gateways=1)
    api, guests, red = world.api, world.guests, world.red
    allow_all(world, red)
    client, balancer = guests.create(red, 20, "h0"), Balancer(world, "red", red.networks[0], floating=False)
    service = balancer.serve(80, ["192.168.1.30"], 8080)
    if not rig.CONTROL:
        old = api.must("GET", f"/subnets?network_id={red.networks[1]}")["subnets"][0]["id"]
        api.must("PUT", f"/routers/{red.router}/remove_router_interface", {"subnet_id": old}, "red")
        if api.insist("DELETE", f"/subnets/{old}", who="red").status == 409:
            return False, "the subnet cannot be deleted"
        new = api.create("red", "subnet", network_id=red.networks[1], cidr="192.168.1.0/24", ip_version=4)["id"]
        api.must("PUT", f"/routers/{red.router}/add_router_interface", {"subnet_id": new}, "red")
    server = guests.create(red, 30, "h1", subnet=1)
    guests.wait_until_active(client, server)
    Server(server, 8080)
    service.request("PUT", f"pools/{service.pool}/members", {"members": [{"address": server.ip, "protocol_port": 8080}]})
    settle()
    need(lambda: call(client, server.ip, 8080), "the VM cannot be called directly")
    opened = sum(bool(call(client, balancer.vip, 80)) for _ in range(3))
    return opened < 3, f"{opened} of 3 connections reach the member, whose VM answers direct calls"


def vip():
    world = rig.World(hosts=1, gateways=1)
    api, network = world.api, world.red.networks[0]
    subnet = api.create("red", "subnet", network_id=network, ip_version=6, cidr="fd00:9::/64", ipv6_ra_mode="slaac", ipv6_address_mode="slaac")["id"]
    balancer = Balancer(world, "red", network, floating=False, additional_vips=[{"subnet_id": subnet}])
    status = None if rig.CONTROL else api.insist("DELETE", f"/subnets/{subnet}", who="red").status
    shown = [it["ip_address"] for it in api.must("GET", f"{LBAAS}/loadbalancers/{balancer.id}", who="red")["loadbalancer"]["additional_vips"]]
    held = [it["ip_address"] for it in api.must("GET", f"/ports/{balancer.made['vip_port_id']}")["port"]["fixed_ips"]]
    return not set(shown) <= set(held), f"the subnet's DELETE got {status}; the balancer shows the VIPs {shown}, and its port has {held}"


rig.main(member if "member" in sys.argv else vip)
