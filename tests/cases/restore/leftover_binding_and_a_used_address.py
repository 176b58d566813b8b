#!/usr/bin/env python3
"""The backup has blue's floating IP on an unbound port. Red's VM has had that address since, on h0, which hears no relay.

That port has an inactive binding on h1, which a live migration has left. After the restore, it is bound there (bound),
or that binding is activated (activated). In the control the binding was deleted before the backup.
"""

import sys
import time

from rig.networks import Lab, Post, rig, sh


def case():
    lab = Lab(hosts=3)
    api, cloud, public = lab.api, lab.cloud, lab.guests.public
    api.must("PUT", f"/networks/{public}", {"network": {"shared": True}})
    network = lab.network("blue", "10.7.0.0/24")
    router = api.create("blue", "router", external_gateway_info={"network_id": public})["id"]
    api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    sender, heir = lab.vm("green", public, "h0"), lab.port("blue", network)
    port = f"/ports/{heir.port}"
    api.must("PUT", port, {"port": {"binding:host_id": "h1"}})
    api.must("POST", f"{port}/bindings", {"binding": {"host": "h2"}})
    api.must("PUT", f"{port}/bindings/h2/activate")
    if rig.CONTROL:
        api.must("DELETE", f"{port}/bindings/h1")
    api.must("PUT", port, {"port": {"binding:host_id": ""}})
    spare = api.create("blue", "floatingip", floating_network_id=public, port_id=heir.port)
    cloud.backup()
    api.must("DELETE", f"/floatingips/{spare['id']}", who="blue")
    time.sleep(3 * cloud.hold_down)
    former = lab.vm("red", public, "h0", by="admin", ip=spare["floating_ip_address"])
    lab.settle()
    post = Post(sender, former)
    post.require(sender, former.ip, former)
    cloud.deafen("h0", cloud.relays)
    cloud.restore(1000)
    time.sleep(3 * cloud.hold_down)
    sh("ip neighbour flush all", sender.ns)
    if "activated" in sys.argv:
        reply = api.insist("PUT", f"{port}/bindings/h1/activate")
    else:
        reply = api.insist("PUT", port, {"port": {"binding:host_id": "h1"}})
    if reply.status == 409:
        return False, f"refused: {reply.body}"
    lab.guests.boot(heir, "h1")
    lab.guests.wait_until_active(heir)
    post.join(heir)
    time.sleep(3)
    tally = post.tally(sender, former.ip, 30)
    leaks = any(former.name in it for it in tally)
    return leaks, f"the request got {reply.status}, the port is ACTIVE, and 30 datagrams for {former.ip} reached {tally}"


rig.main(case)
