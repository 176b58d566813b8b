#!/usr/bin/env python3
"""A service's VM borrows red's VIP on a shared network. Green's VM on the same host calls the address.

moved:    the VM migrates, and must keep the address.
stale:    its host hears no relay while the VIP's port is deleted, and green asks for the address.
own:      the same, and the service asks for the address, as for another tenant's VM.
used:     its host hears no relay while its pair is removed, and the VIP's port gets a VM.
restored: the address has gone to green since a backup, whose restore gives it back to the service's VM.
The controls leave out the migration, the cut and the restore.
"""

import time

from rig.networks import ARGUMENTS, Lab, Post, arp_request, emit, rig, sh

VIP = "10.7.0.99"
WISH = {"fixed_ips": [{"ip_address": VIP}]}


def set_up():
    lab = Lab()
    network = lab.network("red", "10.7.0.0/24", shared=True)
    vip = lab.port("red", network, ip=VIP, is_open=False)
    amphora = lab.vm("service", network, "h0", by="nova", is_open=False, allowed_address_pairs=[{"ip_address": VIP}], security_groups=[lab.open_group("red")])
    client = lab.vm("green", network, "h0")
    lab.settle()
    sh(f"ip addr add {VIP}/32 dev eth0", amphora.ns)
    emit(amphora.ns, arp_request(amphora.mac, VIP, VIP))
    post = Post(amphora, client)
    post.require(client, VIP, amphora)
    return lab, network, vip, amphora, client, post


def moved():
    lab, _, _, amphora, client, post = set_up()
    if not rig.CONTROL:
        lab.guests.move(amphora, "h1", "prepared")
    lab.settle()
    tally = post.tally(client, VIP)
    return tally != {amphora.name: 10}, f"10 datagrams for the VIP reached {tally}"


def stale(heir="green"):
    lab, network, vip, amphora, client, post = set_up()
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.api.must("DELETE", f"/ports/{vip.port}", None, "red")
    time.sleep(4)
    status = lab.api.call("POST", "/ports", {"port": WISH | {"network_id": network, "project_id": heir}}, "admin").status
    tally = post.tally(client, VIP)
    return status == 201 and amphora.name in tally, f"{heir}'s request got {status}, and 10 datagrams reached {tally}"


def own():
    return stale("service")


def used():
    lab, _, vip, amphora, client, post = set_up()
    if not rig.CONTROL:
        lab.cloud.cut("h0", lab.cloud.relays)
    lab.edit(amphora, by="nova", allowed_address_pairs=[])
    time.sleep(4)
    status = lab.api.call("PUT", f"/ports/{vip.port}", {"port": {"binding:host_id": "h1"}}, "nova").status
    tally = post.tally(client, VIP)
    return (status == 200) == (amphora.name in tally), f"the binding got {status}, and 10 datagrams reached {tally}"


def restored():
    lab, network, vip, amphora, client, post = set_up()
    lab.cloud.backup()
    lab.api.must("DELETE", f"/ports/{vip.port}", None, "red")
    lab.settle()
    heir = lab.vm("green", network, "h1", by="admin", ip=VIP)
    post.join(heir)
    post.require(client, VIP, heir)
    before = post.tally(client, VIP)
    if rig.CONTROL:
        return before != {heir.name: 10}, f"10 datagrams reached {before}"
    lab.cloud.restore(1000)
    lab.settle()
    sh("ip neigh flush all", client.ns)
    after = post.tally(client, VIP)
    return [before, after] != [{heir.name: 10}, {amphora.name: 10}], f"10 datagrams reached {before} before the restore, and {after} after it"


rig.main(globals()[ARGUMENTS[0]])
