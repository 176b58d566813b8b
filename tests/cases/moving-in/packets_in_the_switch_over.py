#!/usr/bin/env python3
"""Packets during and after the switch-over from Neutron, as moving-in.md describes it."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig.imports import (
    NO_IPV6,
    POOL,
    SERVER,
    Incomplete,
    Lab,
    Neutron,
    answered,
    open_socket,
    play,
    rig,
    sh,
    wait_for,
)


def neutrons_router(host, bridge, prefix, floating):
    """Linux does the work of Neutron's router for the VM .10, and the border router reaches it by a link of its own."""
    sh("ip netns add qrouter; ip link add to-neutron up type veth peer qg netns qrouter")
    sh(f"ip addr add 192.0.2.1/30 dev to-neutron; ip route add {floating} via 192.0.2.2")
    sh(f"ip link add to-router up master {bridge} type veth peer qr netns qrouter", host)
    sh(
        f"""{NO_IPV6}; sysctl -qw net.ipv4.ip_forward=1; ip link set qg up; ip link set qr up
        ip addr add 192.0.2.2/30 dev qg; ip addr add {prefix}.1/24 dev qr; ip route add default via 192.0.2.1
        nft add table ip nat
        nft add chain ip nat before '{{ type nat hook prerouting priority -100; }}'
        nft add chain ip nat after '{{ type nat hook postrouting priority 100; }}'
        nft add rule ip nat before ip daddr {floating} dnat to {prefix}.10
        nft add rule ip nat after ip saddr {prefix}.10 snat to {floating}""",
        "qrouter",
    )


def halfway():
    """Red has been switched over, and green has not. In the control, green has not been imported either.

    Its floating IP is then outside the imported range, and all else is the same.
    """
    lab = Lab()
    neutron, guests = Neutron(lab), {}
    reds, greens = "198.18.0.10", "198.19.0.20" if rig.CONTROL else "198.18.0.20"
    plans = [("red", "h0", "172.20.1", reds), ("green", "h1", "172.20.2", "198.18.0.20")]
    ports = {}
    for number, (project, host, prefix, floating) in enumerate(plans, 5):
        subnet = neutron.subnet(project, prefix, neutron.router(project, f"198.18.0.{number}"))
        ports[project] = neutron.port(subnet, 10, neutron.group(project), host)
        neutron.floating(ports[project], floating)
        sh("ip link add old up type bridge", host)
        guests[project] = lab.guest(ports[project], host, "old")
    neutrons_router("h1", "old", "172.20.2", greens)
    neutron.run("--project admin,red" if rig.CONTROL else "")
    red, green = guests["red"], guests["green"]
    lab.switch_over(red)
    sh(f"ip route add {reds} via {lab.cloud.nodes['g0'].ip}; ip route replace {POOL} via 192.0.2.2")
    if not wait_for(lambda: answered(red, SERVER, 1) and answered(green, SERVER, 1), 20):
        raise Incomplete("a guest does not reach the outside")
    for address in (reds, greens):
        sh(f"ping -c 1 -W 2 {address}", "outside")
    there, back = answered(red, greens), answered(green, reds)
    evidence = f"both reach the outside; by their floating IPs, {there} of 20 pings from Meshgate's VM to Neutron's"
    return not (there and back), f"{evidence} are answered, and {back} the other way"


def with_service_port():
    """Red's guest on a shared network has a lease of Neutron's, whose own port is .2, and is switched over."""
    lab = Lab(proxy=True)
    neutron = Neutron(lab)
    subnet = neutron.subnet("admin", "172.20.1", neutron.router("admin", "198.18.0.5"))
    neutron.share(neutron.lists["networks"][-1], "*")
    neutron.port(subnet, 2, device_owner="network:dhcp")
    port = neutron.port(subnet, 10, neutron.group("red"), "h0", project_id="red")
    return lab, neutron, subnet, port


def metadata_route():
    """OVN's leases route to metadata by Neutron's own port. In the control, by the router."""
    lab, neutron, _, port = with_service_port()
    neutron.lists["ports"][-2]["device_owner"] = "network:distributed"
    neutron.run()
    guest = lab.guest(port, "h0")
    sh(f"ip route add 169.254.169.254 via 172.20.1.{1 if rig.CONTROL else 2}", guest.ns)
    ask = "curl -s -m 4 --noproxy '*' http://169.254.169.254/latest"
    count = sum(port["device_id"] in sh(ask, guest.ns, check=False) for _ in range(5))
    return not count, f"with the routes of its lease, a switched guest got its metadata in {count} of 5 tries"


def name_server():
    """The subnet's `dns_nameservers` names Neutron's DHCP port. In the control that port is a VM's."""
    lab, neutron, subnet, port = with_service_port()
    subnet["dns_nameservers"] = ["172.20.1.2"]
    if rig.CONTROL:
        neutron.lists["ports"][-2]["device_owner"] = "compute:nova"
    if neutron.run(must=False).returncode:
        return False, "the import lists a loss"
    red, group = lab.guest(port, "h0"), lab.api.create("green", "security_group")["id"]
    lab.api.create("green", "security_group_rule", security_group_id=group, direction="ingress")
    green, count = lab.vm("green", subnet, "h1", security_groups=[group]), 0
    lab.applied()
    with open_socket(green.ns) as server, open_socket(red.ns) as client:
        server.bind(("", 53))
        server.settimeout(0.3)
        for _ in range(20):
            client.sendto(b"a query", ("172.20.1.2", 53))
            with contextlib.suppress(TimeoutError):
                count += bool(server.recv(99))
    return count, f"no loss is listed; green's new VM has {green.ip}, and got {count} of red's 20 queries for names"


def members_rules():
    """The members' group admits their own subnet, where Octavia's amphora has a port. The VIP is on another.

    In the control the VIP is on the members' subnet.
    """
    return imported_balancer(is_routed=not rig.CONTROL, address="172.20.2.10")


def virtual_member():
    """The member is a virtual IP, which its VM has by an address pair. In the control it is that VM's fixed IP."""
    return imported_balancer(is_routed=False, address="172.20.2.10" if rig.CONTROL else "172.20.2.60")


def imported_balancer(is_routed, address):
    lab = Lab()
    neutron = Neutron(lab)
    router = neutron.router("red", "198.18.0.5")
    front, back = (neutron.subnet("red", it, router) for it in ("172.20.1", "172.20.2"))
    member = neutron.port(back, 10, neutron.group("red", remote_ip_prefix=back["cidr"]), "h0")
    member["allowed_address_pairs"] = [{"ip_address": "172.20.2.60"}]
    neutron.port(back, 60)
    neutron.port(back, 77, neutron.group("service"), "h1", project_id="service")  # the amphora's
    subnet = front if is_routed else back
    vip = neutron.port(subnet, 50, device_owner="Octavia", admin_state_up=False)
    place = {"vip_port_id": vip["id"], "vip_subnet_id": subnet["id"], "vip_address": vip["fixed_ips"][0]["ip_address"]}
    balancer = neutron.add("lbaas/loadbalancers", "red", provider="amphora", **place)["id"]
    vip |= {"name": f"octavia-lb-{balancer}", "device_id": f"lb-{balancer}"}
    both = {"protocol": "TCP", "loadbalancers": [{"id": balancer}]}
    pool = neutron.add("lbaas/pools", "red", lb_algorithm="ROUND_ROBIN", **both)
    endpoint = {"address": address, "protocol_port": 80, "subnet_id": back["id"]}
    pool["members"] = [{"id": neutron.add(f"lbaas/pools/{pool['id']}/members", "red", **endpoint)["id"]}]
    neutron.add("lbaas/listeners", "red", protocol_port=80, default_pool_id=pool["id"], **both)
    neutron.floating(vip, "198.18.0.10")
    if neutron.run(must=False).returncode:
        return False, "the import lists a loss"
    guest = lab.guest(member, "h0")
    sh("ip addr add 172.20.2.60/32 dev eth0", guest.ns)
    server = open_socket(guest.ns, socket.SOCK_STREAM)
    server.bind(("", 80))
    server.listen(64)
    time.sleep(3)

    def connects():
        with open_socket("outside", socket.SOCK_STREAM) as sock:
            sock.settimeout(1.5)
            return sock.connect_ex(("198.18.0.10", 80)) == 0

    count = sum(connects() for _ in range(10))
    print(lab.cloud.command(f"trace {SERVER} 198.18.0.10 --tcp 80", check=False).stdout)
    return not count, f"no loss is listed, and {count} of 10 connections through the load balancer open"


def full_pool():
    """A router has 200 VMs, and the public pool has no free address. In the control it has 100."""
    lab = Lab(hosts=1)
    neutron = Neutron(lab)
    neutron.pool["allocation_pools"] = [{"start": "198.18.0.5", "end": f"198.18.0.{105 if rig.CONTROL else 5}"}]
    subnet, group = neutron.subnet("red", "172.20.1", neutron.router("red", "198.18.0.5")), neutron.group("red")
    ports = [neutron.port(subnet, number, group, "h0") for number in range(10, 210)]
    if neutron.run(must=False).returncode:
        return False, "the import lists a loss"
    guests = [lab.guest(port, "h0") for port in ports]
    time.sleep(5)
    with ThreadPoolExecutor(30) as pool:
        count = sum(map(bool, pool.map(lambda guest: answered(guest, SERVER), guests)))
    return count < len(guests), f"no loss is listed, and {count} of {len(guests)} switched VMs reach the outside"


play(halfway, metadata_route, name_server, members_rules, virtual_member, full_pool)
