#!/usr/bin/env python3
"""No fault. Under MG_LAST, red deletes a name server that its own subnet still names. The cloud is upgraded, and green makes a port.

The shared network has no other free address. Control: the server is deleted after the upgrade.
"""

import os

from rig.networks import Incomplete, Lab, Post, rig, sh, wait_for


def upgrade(cloud):
    cloud.bin = f"{cloud.project}/bin"
    for name in cloud.control + cloud.gateways + cloud.hosts:
        down = cloud.kill(name)
        cloud.nodes[name].bin = cloud.bin
        down.end()
        if not wait_for(lambda name=name: cloud.healthy(name), 30):
            raise Incomplete(f"{name} did not come back")
    if not wait_for(lambda: "UPGRADING" not in cloud.command("status", check=False).stdout, 30):
        raise Incomplete("the upgrade does not end")


def case():
    lab = Lab(stores=1, programs=os.path.abspath(os.environ["MG_LAST"]))
    shared = lab.network("blue", "10.7.0.0/24", {"allocation_pools": [{"start": "10.7.0.2", "end": "10.7.0.3"}]}, shared=True)
    server = lab.vm("red", shared, "h0")
    own = lab.network("red", "10.8.0.0/24", {"dns_nameservers": [server.ip]})
    client, second = lab.vm("red", own, "h1"), lab.vm("red", shared, "h1")
    sh(f"ip link set eth0 down; ip link set eth0 netns {client.ns} name eth1", second.ns)
    sh(f"ip link set eth1 up; ip addr add {second.ip}/24 dev eth1", client.ns)
    lab.settle()
    post = Post(server, client)
    post.require(client, server.ip, server)
    if rig.CONTROL:
        upgrade(lab.cloud)
    lab.guests._remove_device(server, server.host)
    lab.api.must("DELETE", f"/ports/{server.port}", who="red")
    lab.settle()
    if not rig.CONTROL:
        upgrade(lab.cloud)
    try:
        stranger = lab.vm("green", shared, "h2")
    except Incomplete as refusal:
        if "IpAddressGenerationFailure" not in str(refusal):
            raise
        return False, f"green got no port while red's subnet named {server.ip}"
    post.join(stranger)
    lab.settle()
    sh("ip neigh flush dev eth1", client.ns)
    tally = post.tally(client, server.ip, 30)
    return stranger.name in tally, f"red's subnet names {server.ip}, {stranger.name} got {stranger.ip}, and red's 30 datagrams for it reached {tally}"


rig.main(case)
