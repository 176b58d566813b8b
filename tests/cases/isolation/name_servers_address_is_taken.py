#!/usr/bin/env python3
"""No fault. A project's own subnet names its name server on another owner's shared network. That server is deleted, and a third project makes a port.

The client has a port on each network. In the control, its port on the shared network names the server too.
With `full`, the pool has no other free address, so that port must be refused.
"""
from rig.networks import ARGUMENTS, Lab, Post, rig, sh


def case() -> tuple[bool, str]:
    lab = Lab(stores=1)
    pool = {"start": "10.7.0.2", "end": "10.7.0.3" if "full" in ARGUMENTS else "10.7.0.254"}
    shared = lab.network("blue", "10.7.0.0/24", {"allocation_pools": [pool]}, shared=True)
    server = lab.vm("red", shared, "h0")
    own = lab.network("red", "10.8.0.0/24", {"dns_nameservers": [server.ip]})
    client = lab.vm("red", own, "h1")
    options = [{"opt_name": "dns-server", "opt_value": server.ip}] if rig.CONTROL else []
    second = lab.vm("red", shared, "h1", extra_dhcp_opts=options)
    sh(f"ip link set eth0 down; ip link set eth0 netns {client.ns} name eth1", second.ns)
    sh(f"ip link set eth1 up; ip addr add {second.ip}/24 dev eth1", client.ns)
    lab.settle()
    post = Post(server, client)
    post.require(client, server.ip, server)
    lab.guests._remove_device(server, server.host)
    lab.api.must("DELETE", f"/ports/{server.port}", who="red")
    lab.settle()
    try:
        stranger = lab.vm("green", shared, "h2")
    except rig.Incomplete as refusal:
        if "full" not in ARGUMENTS or "IpAddressGenerationFailure" not in str(refusal):
            raise
        # Only the name may have kept the address, and not the release that waits for its host.
        [subnet] = lab.api.must("GET", "/subnets?cidr=10.8.0.0/24", who="red")["subnets"]
        lab.api.must("PUT", f"/subnets/{subnet['id']}", {"subnet": {"dns_nameservers": []}}, who="red")
        heir = lab.vm("green", shared, "h2")
        return heir.ip != server.ip, f"green got no port while red's subnet named {server.ip}, and {heir.ip} after that"
    post.join(stranger)
    lab.settle()
    # As when its entry for the server has run out.
    sh("ip neigh flush dev eth1", client.ns)
    tally = post.tally(client, server.ip, 30)
    return stranger.name in tally, f"red's subnet names {server.ip}, {stranger.name} got {stranger.ip}, and 30 datagrams for that name server reached {tally}"


rig.main(case)
