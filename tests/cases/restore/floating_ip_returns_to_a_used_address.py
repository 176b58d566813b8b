#!/usr/bin/env python3
"""The backup has blue's floating IP without a VM. Red's VM has had that address since, on h0, which hears no relay.

edited: it has a port forwarding to an unbound port. After the restore, blue points that at a running VM.
paired: it is on an unbound port. After the restore, a running VM gets that port's address as a pair, and announces it.
In each control the backup has the floating IP as unused, and blue makes the forwarding or associates it.
"""

import os
import sys
import time

from rig.networks import PORT, Lab, Post, rig, sh

HOW = sys.argv[1]


def case():
    lab = Lab(hosts=2, programs=os.environ.get("MG_PROGRAMS"))
    api, cloud, public = lab.api, lab.cloud, lab.guests.public
    api.must("PUT", f"/networks/{public}", {"network": {"shared": True}})
    network = lab.network("blue", "10.7.0.0/24")
    router = api.create("blue", "router", external_gateway_info={"network_id": public})["id"]
    api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    sender, heir = lab.vm("green", public, "h0"), lab.vm("blue", network, "h1")
    unbound = lab.port("blue", network)
    target = unbound.port if HOW != "edited" and not rig.CONTROL else None
    spare = api.create("blue", "floatingip", floating_network_id=public, port_id=target)
    path = f"/floatingips/{spare['id']}"

    def forward(guest):
        ends = {"internal_port_id": guest.port, "internal_ip_address": guest.ip}
        return {"port_forwarding": ends | {"protocol": "udp", "internal_port": PORT, "external_port": PORT}}

    if HOW == "edited" and not rig.CONTROL:
        made = api.must("POST", f"{path}/port_forwardings", forward(unbound), "blue")["port_forwarding"]["id"]
    cloud.backup()
    if HOW == "edited" and not rig.CONTROL:
        api.must("DELETE", f"{path}/port_forwardings/{made}", who="blue")
    api.must("DELETE", path, who="blue")
    time.sleep(3 * cloud.hold_down)
    former = lab.vm("red", public, "h0", by="admin", ip=spare["floating_ip_address"])
    lab.settle()
    post = Post(sender, former)
    post.require(sender, former.ip, former)
    cloud.deafen("h0", cloud.relays)
    cloud.restore(1000)
    time.sleep(3 * cloud.hold_down)
    sh("ip neighbour flush all", sender.ns)
    post.join(heir)
    if HOW == "edited" and rig.CONTROL:
        reply = api.insist("POST", f"{path}/port_forwardings", forward(heir), "blue")
    elif HOW == "edited":
        reply = api.insist("PUT", f"{path}/port_forwardings/{made}", forward(heir), "blue")
    elif rig.CONTROL:
        reply = api.insist("PUT", path, {"floatingip": {"port_id": unbound.port}}, "blue")
    else:
        pairs = {"allowed_address_pairs": [{"ip_address": unbound.ip}]}
        reply = api.insist("PUT", f"/ports/{heir.port}", {"port": pairs}, "blue")
        sh(f"ip addr add {unbound.ip}/24 dev eth0; arping -U -c 2 -I eth0 {unbound.ip}", heir.ns, check=False)
    if reply.status == 409:
        return False, f"refused: {reply.body}"
    time.sleep(3)
    tally = post.tally(sender, former.ip, 30)
    leaks = any(former.name in it for it in tally)
    return leaks, f"the request got {reply.status}, and 30 datagrams for {former.ip} reached {tally}"


rig.main(case)
