#!/usr/bin/env python3
"""One partition leaves h0 with a gateway (`gateway`) or with a relay (`relay`), away from everything else.

Red's port on h0 is deleted, and blue's guest on h1 takes its address. Blue's VM on h0 then calls that address.
The controls leave h0 alone on its side.
"""

import time

from rig.networks import ARGUMENTS, Lab, Post, arp_request, emit, rig, sh


def split(cloud):
    company = "r0" if "relay" in ARGUMENTS else "g1"
    side = ["h0"] if rig.CONTROL else ["h0", company]
    for name in side:
        cloud.cut(name, [it for it in cloud.nodes if it not in side])


def address():
    lab = Lab(hosts=2, gateways=2)
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    sender, heir = lab.vm("blue", network, "h0"), lab.vm("blue", network, "h1")
    lab.edit(heir, allowed_address_pairs=[{"ip_address": "10.7.0.0/24"}])
    former, witness = lab.vm("red", network, "h0"), lab.vm("blue", network, "h1")
    lab.settle()
    post = Post(sender, former, heir, witness)
    post.require(sender, former.ip, former)
    split(lab.cloud)
    lab.api.must("DELETE", f"/ports/{former.port}", who="red")
    time.sleep(10)
    sh(f"ip addr add {former.ip}/24 dev eth0", heir.ns)
    emit(heir.ns, arp_request(heir.mac, former.ip, former.ip))
    time.sleep(3)
    sh("ip neighbour flush all", sender.ns)
    there, here = post.tally(witness, former.ip, 30), post.tally(sender, former.ip, 30)
    is_blues = any(heir.name in it for it in there)
    is_leak = is_blues and any(former.name in it for it in here)
    return is_leak, f"13 s after red's port was deleted, blue's 30 datagrams for {former.ip} reached {there} from h1, and {here} from h0"


rig.main(address)
