#!/usr/bin/env python3
"""The backup has blue's floating IP on an unbound port. Red's VM has had that address since, on h0, which hears no relay.

After a lost store, blue moves the floating IP to a running VM. With `bound`, the store is restored without a loss,
and the unbound port gets its first VM. In each control the backup has the floating IP as unused, and blue associates it.
"""

import sys
import time

from rig.networks import Lab, Post, rig, sh


def case():
    lab = Lab(hosts=2)
    api, cloud, public = lab.api, lab.cloud, lab.guests.public
    api.must("PUT", f"/networks/{public}", {"network": {"shared": True}})
    network = lab.network("blue", "10.7.0.0/24")
    router = api.create("blue", "router", external_gateway_info={"network_id": public})["id"]
    api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    sender, heir = lab.vm("green", public, "h0"), lab.vm("blue", network, "h1")
    unbound = lab.port("blue", network)
    spare = api.create("blue", "floatingip", floating_network_id=public, port_id=None if rig.CONTROL else unbound.port)
    path = f"/floatingips/{spare['id']}"
    cloud.backup()
    api.must("DELETE", path, who="blue")
    time.sleep(3 * cloud.hold_down)
    former = lab.vm("red", public, "h0", by="admin", ip=spare["floating_ip_address"])
    lab.settle()
    post = Post(sender, former)
    post.require(sender, former.ip, former)
    cloud.deafen("h0", cloud.relays)
    if "bound" in sys.argv:
        cloud.restore(1000)
    else:
        lab.restore_into_wiped_store()
    time.sleep(3 * cloud.hold_down)
    sh("ip neighbour flush all", sender.ns)
    post.join(heir)
    if "bound" in sys.argv and not rig.CONTROL:
        reply = api.insist("PUT", f"/ports/{unbound.port}", {"port": {"binding:host_id": "h1"}})
        lab.guests.boot(unbound, "h1")
    else:
        reply = api.insist("PUT", path, {"floatingip": {"port_id": heir.port}}, "blue")
    if reply.status == 409:
        return False, f"refused: {reply.body}"
    time.sleep(3)
    tally = post.tally(sender, former.ip, 30)
    return any(
        former.name in it for it in tally
    ), f"the request got {reply.status}, and 30 datagrams for {former.ip} reached {tally}"


rig.main(case)
