#!/usr/bin/env python3
"""After the upgrade, the operator associates a virtual IP's floating IP again, as the guide and the changelog say.

That is the request of `openstack floating ip set --port`. MG_PREVIOUS names the programs of 0.2.0. The control disassociates it first.
"""
import ops
import rig

from linux import Incomplete, sh
from segments import VIP, announce, wire_of


def case():
    world = rig.World(hosts=1, gateways=1, programs=ops.previous_release())
    cloud, api, guests = world.cloud, world.api, world.guests
    master = guests.create(world.red, 20, "h0", allowed_address_pairs=[{"ip_address": VIP}])
    sh(f"ip address add {VIP}/32 dev eth0", master.ns)
    world.traffic.serve(master, 7000, tcp=True, ip=VIP)
    port = api.create("red", "port", network_id=world.red.networks[0], fixed_ips=[{"ip_address": VIP}])["id"]
    floating = api.create("red", "floatingip", floating_network_id=guests.public, port_id=port)

    cloud.bin = f"{rig.PROJECT}/bin"
    for name in cloud.control + cloud.gateways + cloud.hosts:
        if not ops.replace(cloud, name, cloud.bin):
            raise Incomplete(f"{name} did not come up")
    for port_id in [None, port] if rig.CONTROL else [port]:
        shown = api.must("PUT", f"/floatingips/{floating['id']}", {"floatingip": {"port_id": port_id}})["floatingip"]
    announce(wire_of(master), master, VIP)
    works = ops.answered(world.traffic.start(guests.outside, master, "tcp", ip=floating["floating_ip_address"], short=True), 15)
    return not works, f"the floating IP is {shown['status']}, and answers within 15 s: {works}; status has the problems {cloud.status()['problems']}"


rig.main(case)
