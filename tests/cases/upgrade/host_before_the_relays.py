#!/usr/bin/env python3
"""The new programs are installed, and one host's agent restarts before the relays' turn. MG_LAST has the last release.

virtual:  a guest project's VM on that host holds a virtual IP on a shared network.
public:   the same on the external network.
The control upgrades the control plane first.
"""

import os
import time

from rig.networks import ARGUMENTS, Incomplete, Lab, Post, arp_request, emit, rig, sh, wait_for


def upgrade(cloud, names):
    for name in names:
        fault = cloud.kill(name)
        cloud.nodes[name].bin = f"{cloud.project}/bin"
        fault.end()
        if not wait_for(lambda it=name: cloud.healthy(it), 60):
            raise Incomplete(f"{name} did not start")
    time.sleep(3)


def verdict(lab, client, address, server):
    post = Post(client, server)
    post.require(client, address, server)
    post.require(server, client.ip, client, source=address)
    upgrade(lab.cloud, lab.cloud.control * rig.CONTROL + ["h0"])
    there, back = post.tally(client, address, 40, 0.1), post.tally(server, client.ip, 40, 0.1, source=address)
    drops = {name: count for name, count in lab.cloud.ask("h0", "counters")["drops"].items() if count}
    return (
        "nobody" in there | back,
        f"40 datagrams for {address} reached {there}, and 40 from it {back}; h0 dropped {drops}",
    )


def hold(lab, network, address):
    lab.port("green", network, by="admin", ip=address)
    master = lab.vm("green", network, "h0", by="admin", allowed_address_pairs=[{"ip_address": address}])
    client = lab.vm("green", network, "h1", by="admin")
    lab.settle()
    sh(f"ip addr replace {address}/32 dev eth0", master.ns)
    emit(master.ns, arp_request(master.mac, address, address))
    time.sleep(1)
    return verdict(lab, client, address, master)


def virtual(lab):
    return hold(lab, lab.network("red", "10.7.0.0/24", shared=True), "10.7.0.99")


def public(lab):
    return hold(lab, lab.guests.public, "198.18.3.100")


rig.main(lambda: globals()[ARGUMENTS[0]](Lab(hosts=2, stores=1, programs=os.environ["MG_LAST"])))
