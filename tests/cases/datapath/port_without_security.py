#!/usr/bin/env python3
"""Ports without port security, with no fault.

shim: a guest reaches one neighbour by a macvlan of its own, from its fixed IP, and then deletes that macvlan. The control sends nothing by it.
left: an address goes from such a port to another project's, while a third project's VM sends to it. The control has port security.
"""

import time

from rig.networks import ARGUMENTS, Lab, Post, frames, neighbour, rig, sh


def shim():
    lab = Lab()
    network = lab.network("red", "10.7.0.0/24")
    server = lab.vm("red", network, "h0", port_security_enabled=False)
    client, other = lab.vm("red", network, "h1"), lab.vm("red", network, "h2")
    lab.settle()
    post = Post(server, client, other)
    post.require(client, server.ip, server)
    sh(f"""ip link add link eth0 name shim address 52:54:00:00:01:01 up type macvlan mode bridge
        ip addr add 10.7.0.99/32 dev shim; ip route add {other.ip} dev shim""", server.ns)
    if not rig.CONTROL:
        post.require(server, other.ip, other, source=server.ip)
    sh("ip link del shim", server.ns)
    time.sleep(1)
    inbox = post.sockets[server.name]
    inbox.setblocking(False)
    list(frames(inbox))
    post.send(client, server.ip, 100, 0.2)
    got = len(list(frames(inbox)))
    return got < 90, f"its socket got {got} of 100 datagrams in 20 s. Its only MAC is {server.mac}, and the client is told {neighbour(client, server.ip)}"


def left():
    lab = Lab()
    network = lab.network("red", "10.7.0.0/24", shared=True)
    old = lab.vm("red", network, "h0", ip="10.7.0.10 10.7.0.99", port_security_enabled=rig.CONTROL)
    client = lab.vm("blue", network, "h2")
    lab.settle()
    post = Post(old, client)
    post.require(client, "10.7.0.99", old)
    lab.edit(old, fixed_ips=[{"ip_address": "10.7.0.10"}])
    lab.settle()
    new = lab.vm("green", network, "h1", by="admin", ip="10.7.0.99")
    post.join(new)
    lab.settle()
    time.sleep(3)
    tally = post.tally(client, new.ip, 50, 0.1)
    return old.name in tally, f"from 3 s after {new.name} was ACTIVE with the address, 50 datagrams for it reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
