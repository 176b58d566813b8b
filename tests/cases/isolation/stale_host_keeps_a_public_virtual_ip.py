#!/usr/bin/env python3
"""Red's VM holds red's virtual IP on the public network, and its host hears no relay. The address's port is deleted,
and green asks for the address after its quarantine. Green's VM on that host calls it. The control leaves out the cut.
"""

import time

from rig.networks import Lab, Post, arp_request, emit, rig, sh

VIP = "198.18.1.99"


def case():
    lab = Lab()
    network = lab.guests.public
    lab.api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    vip = lab.port("red", network, by="admin", ip=VIP, is_open=False)
    holder = lab.vm("red", network, "h0", by="admin", allowed_address_pairs=[{"ip_address": VIP}])
    client = lab.vm("green", network, "h0")
    lab.settle()
    sh(f"ip addr add {VIP}/32 dev eth0", holder.ns)
    emit(holder.ns, arp_request(holder.mac, VIP, VIP))
    post = Post(holder, client)
    post.require(client, VIP, holder)
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.api.must("DELETE", f"/ports/{vip.port}", None, "red")
    time.sleep(12)
    wish = {"network_id": network, "project_id": "green", "fixed_ips": [{"ip_address": VIP}]}
    status = lab.api.call("POST", "/ports", {"port": wish}, "admin").status
    sh("ip neigh flush all", client.ns)  # A real quarantine outlasts its cache.
    tally = post.tally(client, VIP)
    return status == 201 and holder.name in tally, f"green's request got {status}, and 10 datagrams reached {tally}"


rig.main(case)
