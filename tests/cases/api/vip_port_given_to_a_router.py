#!/usr/bin/env python3
"""A VIP's port whose device_id was cleared is given to a router, and removed from it again.

The control leaves the device_id alone.
"""
from rig.requests import LBAAS, first_subnet, octavia, rig, server, tree, wait_for, who_answers


def case():
    world = rig.World(hosts=2, gateways=1)
    api, network = world.api, world.red.networks[0]
    member, client = (server(world, world.red, network, 20 + i, f"h{i}") for i in range(2))
    balancer = octavia(api, "red", "loadbalancer", vip_subnet_id=first_subnet(api, network), listeners=tree(member.ip))
    port, path, router = balancer["vip_port_id"], f"{LBAAS}/loadbalancers/{balancer['id']}", api.create("red", "router")["id"]
    steps = [] if rig.CONTROL else [api.insist("PUT", f"/ports/{port}", {"port": {"device_id": ""}}, "red").status]
    steps += [api.insist("PUT", f"/routers/{router}/{it}_router_interface", {"port_id": port}, "red").status for it in ("add", "remove")]
    shown = api.insist("GET", path, who="red").status
    deleted = [api.insist("DELETE", f"{path}?cascade=true", who=who).status for who in ("red", "admin")]
    used = api.must("GET", "/quotas/red/details")["quota"]["load_balancer"]["used"]
    heir = server(world, world.red, network, 22, "h0")
    wait_for(lambda: who_answers(heir.ip, ns=client.ns, source=client.ip) == heir.name, 5)
    answer = who_answers(heir.ip, ns=client.ns, source=client.ip)
    return used > 0 or answer != heir.name, (
        f"the steps got {steps}; GET got {shown}; DELETE by member and admin got {deleted}; the quota counts {used}; "
        f"the VIP was {balancer['vip_address']}, {heir.name} got {heir.ip}, and a call to that reached {answer}")


rig.main(case)
