#!/usr/bin/env python3
"""Blue begins to use an address without a new port, while h0, which hears no relay, still delivers it to red.

The store is wiped and restored to before red's port. The controls cut nothing.
"""

import time

from rig.networks import ARGUMENTS, PORT, Incomplete, Lab, Post, frames, open_socket, rig, sh

from cloud import SERVER


def forget(lab, sender, former):
    lab.settle()
    post = Post(sender, former)
    post.require(sender, former.ip, former)
    if not rig.CONTROL:
        (lab.cloud.deafen if "uncarried" in ARGUMENTS else lab.cloud.cut)("h0", lab.cloud.relays)
    if "deleted" in ARGUMENTS:
        lab.api.must("DELETE", f"/ports/{former.port}", who="red")
    else:
        lab.restore_into_wiped_store()
    time.sleep(3 * lab.cloud.hold_down)
    sh("ip neighbour flush all", sender.ns)
    return post


def verdict(reply, former, send):
    if not reply.ok:
        if rig.CONTROL or reply.status != 409:
            raise Incomplete(f"{reply.status}: {reply.body}")
        return False, f"refused: {reply.body}"
    time.sleep(3)
    tally = send()
    if not tally or set(tally) == {"nobody"}:
        raise Incomplete("nobody gets the datagrams")
    return any(former.name in it for it in tally), f"blue got {former.ip}, and 30 datagrams for it reached {tally}"


def pair():
    """It becomes a virtual IP. With `deleted`, red's port is deleted and the store stays.

    With `wide`, an earlier pair has the whole subnet, and the guest only announces the address.
    """
    lab = Lab(hosts=2)
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    sender, heir, witness = (lab.vm("blue", network, it) for it in ("h0", "h1", "h1"))
    if "wide" in ARGUMENTS:
        lab.edit(heir, allowed_address_pairs=[{"ip_address": "10.7.0.0/24"}])
    lab.cloud.backup()
    former = lab.vm("red", network, "h0")
    post = forget(lab, sender, former)
    post.join(heir)
    post.join(witness)
    sh(f"ip addr add {former.ip}/24 dev eth0", heir.ns)
    sh(f"arping -qU -c 1 -I eth0 {former.ip}", heir.ns)
    pairs = {} if "wide" in ARGUMENTS else {"allowed_address_pairs": [{"ip_address": former.ip}]}
    reply = lab.api.insist("PUT", f"/ports/{heir.port}", {"port": pairs}, "blue")

    def send():
        tally = post.tally(sender, former.ip, 30)
        if "uncarried" not in ARGUMENTS:
            return tally
        # While h0 is stale, the address must not become blue's anywhere. It must once h0 has caught up.
        if pairs or any(heir.name in it for it in [*tally, *post.tally(witness, former.ip, 30)]):
            return tally | {f"{heir.name}, while h0 has {former.name}": 30}
        lab.cloud.heal()
        lab.settle()
        time.sleep(3)
        sh(f"arping -qU -c 1 -I eth0 {former.ip}", heir.ns)
        sh("ip neighbour flush all", sender.ns)
        post.require(sender, former.ip, heir)
        return post.tally(sender, former.ip, 30)

    return verdict(reply, former, send)


def on_public_network():
    lab = Lab(hosts=2)
    lab.api.must("PUT", f"/networks/{lab.guests.public}", {"network": {"shared": True}})
    network = lab.network("blue", "10.7.0.0/24")
    router = f"/routers/{lab.api.create('blue', 'router')['id']}"
    lab.api.must("PUT", f"{router}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    return lab, router, lab.vm("green", lab.guests.public, "h0"), lab.vm("blue", network, "h1")


def gateway():
    """It becomes a router's. A VM behind that learns its public port from the outside, and it and green's VM on the public network call each other."""
    lab, router, server, heir = on_public_network()
    lab.cloud.backup()
    former = lab.vm("red", lab.guests.public, "h0")
    post = forget(lab, server, former)
    post.join(heir)
    info = {"network_id": lab.guests.public, "external_fixed_ips": [{"ip_address": former.ip}]}
    reply = lab.api.insist("PUT", router, {"router": {"external_gateway_info": info}})

    def answers():
        with open_socket("outside") as mirror, open_socket(server.ns) as peer:
            mirror.bind(("", PORT + 1))
            mirror.settimeout(5)
            post.sockets[heir.name].sendto(b"call", (f"::ffff:{SERVER}", PORT + 1))
            seen = mirror.recvfrom(99)[1]
            peer.bind(("", PORT + 1))
            post.sockets[heir.name].sendto(b"call", (f"::ffff:{server.ip}", PORT + 1))
            time.sleep(0.5)
            for _ in range(30):
                peer.sendto(b"answer", seen)
            time.sleep(0.5)
        return {it.name: count for it in (former, heir) if (count := sum(b"answer" in frame for frame in frames(post.taps[it.name])))}

    return verdict(reply, former, answers)


def floating():
    """It is a floating IP that the backup has as unused, and gets a VM."""
    lab, router, sender, heir = on_public_network()
    lab.api.must("PUT", router, {"router": {"external_gateway_info": {"network_id": lab.guests.public}}}, "blue")
    spare = lab.api.create("blue", "floatingip", floating_network_id=lab.guests.public)
    path = f"/floatingips/{spare['id']}"
    lab.cloud.backup()
    lab.api.must("DELETE", path, who="blue")
    time.sleep(3 * lab.cloud.hold_down)
    former = lab.vm("red", lab.guests.public, "h0", by="admin", ip=spare["floating_ip_address"])
    post = forget(lab, sender, former)
    post.join(heir)
    reply = lab.api.insist("PUT", path, {"floatingip": {"port_id": heir.port}}, "blue")
    return verdict(reply, former, lambda: post.tally(sender, former.ip, 30))


rig.main(globals()[ARGUMENTS[0]])
