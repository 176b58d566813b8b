#!/usr/bin/env python3
"""A fixed IP goes from one running VM to another. Its neighbours go on sending to the old one, although the new one announces it.

leak  the old port has an address pair, for an unrelated address. It gets the packets for the other project's VM.
loss  it has none. The packets are dropped.
The control deletes the old port, instead of taking the address from it.
"""
import time

from rig.networks import ARGUMENTS, Lab, Post, arp_request, emit, rig, sh


def case():
    lab = Lab()
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    pairs = [{"ip_address": "10.7.0.200"}] if ARGUMENTS == ["leak"] else []
    old = lab.vm("blue", network, "h0", ip="10.7.0.2 10.7.0.3", allowed_address_pairs=pairs)
    sh("ip addr add 10.7.0.3/24 dev eth0", old.ns)
    client = lab.vm("green", network, "h1")
    lab.settle()
    post = Post(old, client)
    post.require(client, "10.7.0.3", old)
    sh("ip addr del 10.7.0.3/24 dev eth0", old.ns)
    if rig.CONTROL:
        lab.api.must("DELETE", f"/ports/{old.port}", who="blue")
    else:
        lab.edit(old, fixed_ips=[{"ip_address": old.ip}])
    new = lab.vm("green", network, "h2", by="admin", ip="10.7.0.3")
    post.join(new)
    lab.settle()
    emit(new.ns, arp_request(new.mac, new.ip, new.ip))
    time.sleep(3)
    tally = post.tally(client, new.ip, 600, 0.1)
    is_broken = old.name in tally or tally.get(new.name, 0) < 595
    return is_broken, f"from 3 s after every host had the change, {client.name} sent {new.name} 10 datagrams a second for 60 s. They reached {tally}"


rig.main(case)
