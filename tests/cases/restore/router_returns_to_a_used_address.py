#!/usr/bin/env python3
"""The backup has blue's router, which has no VM. Red's VM has had its public address since, on h0, which hears no relay.

After the restore, that router is given a VM, which must get 409.
inner:   blue's VM is bound behind a second router, whose default route leads to the first.
routed:  it ran before the backup, behind such a router without that route. The route is added.
address: it ran before the backup, on another subnet of the network. Its port gets an address on the router's subnet.
In the control it is bound on the router's own subnet.
"""

import sys
import time

from rig.networks import Lab, Post, rig, sh

HOW = "control" if rig.CONTROL else sys.argv[1]


def route(api, router, to, hop):
    return api.insist(
        "PUT", f"/routers/{router}", {"router": {"routes": [{"destination": to, "nexthop": hop}]}}, "blue"
    )


def case():
    lab = Lab(hosts=2)
    api, cloud, public = lab.api, lab.cloud, lab.guests.public
    api.must("PUT", f"/networks/{public}", {"network": {"shared": True}})
    network = lab.network("blue", "10.7.0.0/24")
    made = api.create("blue", "router", external_gateway_info={"network_id": public})
    outer, address = made["id"], made["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
    api.must("PUT", f"/routers/{outer}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    if HOW in ("inner", "routed"):
        inner, leg = api.create("blue", "router")["id"], lab.port("blue", network, ip="10.7.0.2")
        api.must("PUT", f"/routers/{inner}/add_router_interface", {"port_id": leg.port}, "blue")
        network = lab.network("blue", "10.8.0.0/24")
        api.must("PUT", f"/routers/{inner}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
        route(api, outer, "10.8.0.0/24", "10.7.0.2")
    if HOW == "inner":
        route(api, inner, "0.0.0.0/0", "10.7.0.1")
    if HOW == "address":
        lab.add_subnet("blue", network, "10.8.0.0/24")
    is_running = HOW in ("routed", "address")
    heir = lab.vm("blue", network, "h1", ip="10.8.0.5") if is_running else lab.port("blue", network)
    server = lab.vm("green", public, "h0")
    cloud.backup()
    api.must("PUT", f"/routers/{outer}", {"router": {"external_gateway_info": None}}, "blue")
    time.sleep(3 * cloud.hold_down)
    former = lab.vm("red", public, "h0", by="admin", ip=address)
    lab.settle()
    post = Post(server, former)
    post.require(server, former.ip, former)
    cloud.deafen("h0", cloud.relays)
    cloud.restore(1000)
    time.sleep(3 * cloud.hold_down)
    if HOW == "routed":
        reply = route(api, inner, "0.0.0.0/0", "10.7.0.1")
    elif HOW == "address":
        reply = api.insist("PUT", f"/ports/{heir.port}", {"port": {"fixed_ips": [{"ip_address": "10.7.0.5"}]}}, "blue")
        sh("ip addr flush dev eth0; ip addr add 10.7.0.5/24 dev eth0; ip route replace default via 10.7.0.1", heir.ns)
    else:
        reply = api.insist("PUT", f"/ports/{heir.port}", {"port": {"binding:host_id": "h1"}})
    if reply.status == 409:
        return False, f"refused: {reply.body}"
    if not is_running:
        lab.guests.boot(heir, "h1")
        lab.guests.wait_until_active(heir)
    sh("ip neighbour flush all", server.ns)
    tally = post.tally(server, address, 30)
    return (
        former.name in tally,
        f"the request got {reply.status}, and 30 datagrams for the router's address reached {tally}",
    )


rig.main(case)
