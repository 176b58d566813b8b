#!/usr/bin/env python3
"""After the whole switch-over, a load balancer's floating IP is reached from the inside, and cannot be forged."""

import socket
import time

from rig.imports import SERVER, Incomplete, Lab, Neutron, answered, open_socket, play, rig, sh, wait_for

REDS = "198.18.0.10"


def connections(ns, address, count=5):
    def connects():
        with open_socket(ns, socket.SOCK_STREAM) as sock:
            sock.settimeout(1)
            return sock.connect_ex((address, 80)) == 0

    return sum(connects() for _ in range(count))


def amphora():
    """A load balancer's VIP is on a subnet with a public router and no VM but the amphora. Its member is behind another router.

    Everything is switched over, and the amphora's port is deleted. In the control Neutron lists that port as DOWN.
    """
    lab = Lab()
    neutron = Neutron(lab)
    front = neutron.subnet("red", "172.20.1", neutron.router("red", "198.18.0.5"))
    back = neutron.subnet("red", "172.20.2", neutron.router("red", "198.18.0.6"))
    member = neutron.port(back, 10, neutron.group("red"), "h0")
    status = "DOWN" if rig.CONTROL else "ACTIVE"
    appliance = neutron.port(front, 77, neutron.group("service"), "h1", project_id="service", status=status)
    vip = neutron.port(front, 50, device_owner="Octavia", admin_state_up=False)
    place = {"vip_port_id": vip["id"], "vip_subnet_id": front["id"], "vip_address": "172.20.1.50"}
    balancer = neutron.add("lbaas/loadbalancers", "red", provider="amphora", **place)["id"]
    vip |= {"name": f"octavia-lb-{balancer}", "device_id": f"lb-{balancer}"}
    both = {"protocol": "TCP", "loadbalancers": [{"id": balancer}]}
    pool = neutron.add("lbaas/pools", "red", lb_algorithm="ROUND_ROBIN", **both)
    endpoint = {"address": "172.20.2.10", "protocol_port": 80, "subnet_id": back["id"]}
    pool["members"] = [{"id": neutron.add(f"lbaas/pools/{pool['id']}/members", "red", **endpoint)["id"]}]
    neutron.add("lbaas/listeners", "red", protocol_port=80, default_pool_id=pool["id"], **both)
    neutron.floating(vip, REDS)
    other = neutron.port(
        neutron.subnet("green", "172.20.3", neutron.router("green", "198.18.0.7")), 10, neutron.group("green"), "h1"
    )
    neutron.run()
    guest, client = lab.guest(member, "h0"), lab.guest(other, "h1")
    lab.api.must("DELETE", f"/ports/{appliance['id']}")
    server = open_socket(guest.ns, socket.SOCK_STREAM)
    server.bind(("", 80))
    server.listen(64)
    if not wait_for(lambda: connections("outside", REDS, 1) and answered(client, SERVER, 1), 15):
        raise Incomplete("the outside does not reach the load balancer, or a VM the outside")
    time.sleep(5)
    inner = connections(client.ns, REDS)
    sh(f"ip addr add {REDS}/32 dev lo; sysctl -qw net.ipv4.conf.all.rp_filter=0", "outside")
    public = lab.api.create("green", "floatingip", floating_network_id=neutron.public["id"], port_id=other["id"])[
        "floating_ip_address"
    ]
    lab.applied()
    forged = 0
    with open_socket(client.ns) as inbox, open_socket("outside") as sender:
        inbox.bind(("", 5000))
        inbox.settimeout(0.2)
        sender.bind((REDS, 0))
        for _ in range(10):
            sender.sendto(b"forged", (public, 5000))
            try:
                forged += inbox.recvfrom(99)[1][0] == REDS
            except TimeoutError:
                pass
    evidence = f"the outside reaches the load balancer; {inner} of 5 connections from another project's VM open"
    return (
        not inner or forged,
        f"{evidence}; it got {forged} of 10 datagrams that the outside sent from that floating IP",
    )


play(amphora)
