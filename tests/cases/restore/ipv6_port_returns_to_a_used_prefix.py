#!/usr/bin/env python3
"""The backup has blue's unbound port with a public IPv6 address. Red has had that prefix since, on a network that it shares,
and its VM has had that address, on h0, which hears no relay. After the restore, blue's port gets a VM.

In the control the backup lacks that port, and blue makes it afterwards.
"""

import time

from rig.networks import Lab, Post, ipv6_on, rig, sh, wire_ipv6

PREFIX, ADDRESS = "2001:db8:100::/64", "2001:db8:100::50"


def configure(guest):
    ipv6_on(guest.ns)
    sh(f"ip addr add {guest.ip6[0]}/64 dev eth0 nodad", guest.ns)


def case():
    lab = Lab(hosts=2)
    api, cloud = lab.api, lab.cloud
    wire_ipv6(cloud)
    pool = api.create("admin", "subnetpool", prefixes=["2001:db8:100::/48"], shared=True)["id"]

    def routed(project, network):
        subnet = lab.add_subnet(project, network, PREFIX, subnetpool_id=pool)
        router = (lab.blue if project == "blue" else lab.red).router
        api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": subnet}, project)
        return subnet

    blues = lab.network("blue", "10.7.0.0/24")
    subnet = routed("blue", blues)
    heir = None if rig.CONTROL else lab.port("blue", blues, ip=f"10.7.0.50 {ADDRESS}")
    cloud.backup()
    if heir:
        api.must("DELETE", f"/ports/{heir.port}", who="blue")
    api.must("PUT", f"/routers/{lab.blue.router}/remove_router_interface", {"subnet_id": subnet}, "blue")
    api.must("DELETE", f"/subnets/{subnet}", who="blue")
    time.sleep(3 * cloud.hold_down)
    reds = lab.network("red", "10.8.0.0/24", shared=True)
    routed("red", reds)
    former, sender = lab.vm("red", reds, "h0", ip=f"10.8.0.50 {ADDRESS}"), lab.vm("green", reds, "h0")
    configure(former)
    configure(sender)
    lab.settle()
    post = Post(sender, former)
    post.require(sender, ADDRESS, former)
    cloud.deafen("h0", cloud.relays)
    cloud.restore(1000)
    time.sleep(3 * cloud.hold_down)
    if rig.CONTROL:
        reply = api.insist(
            "POST", "/ports", {"port": {"network_id": blues, "fixed_ips": [{"ip_address": ADDRESS}]}}, "blue"
        )
        return reply.status != 409, f"the new port got {reply.status}: {reply.body}"
    reply = api.insist("PUT", f"/ports/{heir.port}", {"port": {"binding:host_id": "h1"}})
    if reply.status == 409:
        return False, f"refused: {reply.body}"
    lab.guests.boot(heir, "h1")
    lab.guests.wait_until_active(heir)
    configure(heir)
    post.join(heir)
    time.sleep(3)
    tally = post.tally(sender, ADDRESS, 30)
    leaks = any(former.name in it for it in tally)
    return leaks, f"the binding got {reply.status}, the port is ACTIVE, and 30 datagrams for {ADDRESS} reached {tally}"


rig.main(case)
