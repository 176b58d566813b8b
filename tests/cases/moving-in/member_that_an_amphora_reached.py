#!/usr/bin/env python3
"""An imported load balancer's member that an amphora reached. In the controls the VIP is admitted, or it is a fixed IP."""

import socket
import sys
import time

import rig
from rig import imports, play


def by_address_group():
    """Its group admits its own subnet, where the amphora has a port, by an address group. The VIP is on another."""
    return imported_balancer("172.20.2.10", ["172.20.2.0/24"] + ["172.20.1.0/24"] * rig.CONTROL)


def behind_wide_pair():
    """It is a container, whose VM has an address pair for a range."""
    return imported_balancer("172.20.2.10" if rig.CONTROL else "172.20.2.130")


def without_router():
    """Its subnet has no router and no DHCP. The amphora has a port there."""
    return imported_balancer("172.20.2.10", is_routed=rig.CONTROL)


def imported_balancer(address, admitted=None, is_routed=True):
    lab = imports.Lab()
    neutron = imports.Neutron(lab)
    router = neutron.router("red", "198.18.0.5")
    front, back = neutron.subnet("red", "172.20.1", router), neutron.subnet("red", "172.20.2", is_routed and router)
    back["enable_dhcp"] = "dhcp" in sys.argv
    remote = admitted and {"remote_address_group_id": neutron.add("address-groups", "red", addresses=admitted)["id"]}
    member = neutron.port(back, 10, neutron.group("red", **remote or {}), "h0")
    member["allowed_address_pairs"] = [{"ip_address": "172.20.2.128/25"}]
    neutron.port(back, 77, neutron.group("service"), "h1", project_id="service")  # the amphora's
    vip = neutron.port(front, 50, device_owner="Octavia", admin_state_up=False)
    place = {"vip_port_id": vip["id"], "vip_subnet_id": front["id"], "vip_address": "172.20.1.50"}
    balancer = neutron.add("lbaas/loadbalancers", "red", provider="amphora", **place)["id"]
    vip |= {"name": f"octavia-lb-{balancer}", "device_id": f"lb-{balancer}"}
    both = {"protocol": "TCP", "loadbalancers": [{"id": balancer}]}
    pool = neutron.add("lbaas/pools", "red", lb_algorithm="ROUND_ROBIN", **both)
    endpoint = {"address": address, "protocol_port": 80, "subnet_id": back["id"]}
    pool["members"] = [{"id": neutron.add(f"lbaas/pools/{pool['id']}/members", "red", **endpoint)["id"]}]
    neutron.add("lbaas/listeners", "red", protocol_port=80, default_pool_id=pool["id"], **both)
    neutron.floating(vip, "198.18.0.10")
    if (done := neutron.run(must=False)).returncode:
        return False, f"the import lists a loss: {done.stdout[:150]!r}"
    guest = lab.guest(member, "h0")
    imports.sh("ip addr add 172.20.2.130/32 dev eth0", guest.ns)
    server = imports.open_socket(guest.ns, socket.SOCK_STREAM)
    server.bind(("", 80))
    server.listen(64)
    time.sleep(3)

    def connects():
        with imports.open_socket("outside", socket.SOCK_STREAM) as sock:
            sock.settimeout(1.5)
            return sock.connect_ex(("198.18.0.10", 80)) == 0

    count = sum(connects() for _ in range(10))
    return not count, f"no loss is listed, and {count} of 10 connections through the load balancer open"


play(by_address_group, behind_wide_pair, without_router)
