#!/usr/bin/env python3
"""Addresses that change hands on each kind of network, and the rows' IPv6 and provider parts."""

import itertools
import socket
import time

from rig.episodes import OUTSIDE, Lab, arp, inject, judge, near, part, passes, play, policy, rate
from rig.services import IPV6_ON, curl, dig, drain, mac_bytes, now, open_socket, sh, sniffer, take_lease, udp, wait_for

LBAAS = "/load-balancer/v2/lbaas"
NUMBERS = itertools.count(1)


def six(guest):
    sh(f"{IPV6_ON}; ip addr add {guest.addresses[-1]}/64 dev eth0 nodad", guest.ns)
    time.sleep(0.2)
    return guest


def wire(lab):
    """The cable's one flat network, which has a physical machine."""
    if not hasattr(lab, "wire"):
        lab.wire, lab.box = lab.flat("red", "192.0.2.0/24"), lab.machine("machine", "192.0.2.200")
    return lab.wire


@part(244)
def neighbours(lab):
    for kind in (
        "beside an unsecured port",
        "unsecured sender",
        "unsecured neighbour",
        "shared",
        "IPv6",
        "other host",
        "pair",
    ):
        n = next(NUMBERS)
        net = lab.network("red", f"fd00:{n}::/64" if kind == "IPv6" else f"172.20.{n}.0/24")
        address = f"fd00:{n}::50" if kind == "IPv6" else f"172.20.{n}.50"
        free = {"port_security_enabled": False}
        if kind == "shared":
            lab.share("red", net, "green")
        if kind == "beside an unsecured port":
            lab.vm("red", net, "h1", **free)
        guest = (
            lab.vm("red", net, "h0", **free)
            if kind == "unsecured sender"
            else lab.open_vm("green" if kind == "shared" else "red", net, "h0")
        )
        if kind == "IPv6":
            six(guest)
        counts = []
        for turn in range(2):
            more = {"allowed_address_pairs" if kind == "pair" else "fixed_ips": [{"ip_address": address}]}
            host = "h0" if kind == "other host" and turn else "h1"
            other = (
                lab.vm("red", net, host, **more, **free)
                if kind == "unsecured neighbour"
                else lab.open_vm("red", net, host, **more)
            )
            if kind == "IPv6":
                six(other)
            if kind == "pair":
                sh(f"ip addr add {address}/24 dev eth0", other.ns)
            lab.applied()
            counts.append(len(passes(guest, other, address, count=10)))
            lab.delete(other)
        judge(244, f"of 10 for the first and the second holder: {kind}", counts, [10, 10], [10, 10 - (kind == "pair")])


@part(244)
def other_heirs(lab):
    router = lab.router("red")
    net = lab.network("red", "172.22.0.0/24", router)
    guest, member = lab.open_vm("red", net, "h0"), lab.open_vm("red", net, "h1")
    address = "172.22.0.50"
    first = lab.open_vm("red", net, "h1", fixed_ips=[{"ip_address": address}])
    passes(guest, first)
    lab.delete(first)
    pool = {
        "protocol": "UDP",
        "lb_algorithm": "ROUND_ROBIN",
        "members": [{"address": member.ip, "protocol_port": 7000}],
    }
    tree = {
        "vip_subnet_id": net.subnet,
        "vip_address": address,
        "listeners": [{"protocol": "UDP", "protocol_port": 7000, "default_pool": pool}],
    }
    balancer = lab.api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": tree}, "red")["loadbalancer"]["id"]
    lab.applied()
    time.sleep(1)
    judge(244, "a balancer takes a VM's address", len(passes(guest, member, address, count=10)), 9, 10)
    lab.api.must("DELETE", f"{LBAAS}/loadbalancers/{balancer}?cascade=true", who="red")
    second = lab.open_vm("red", net, "h1", fixed_ips=[{"ip_address": address}])
    judge(244, "a VM takes a balancer's", len(passes(guest, second, count=10)), 9, 10)
    passes(guest, OUTSIDE)
    lab.api.must("PUT", f"/routers/{router['id']}/remove_router_interface", {"subnet_id": net.subnet}, "red")
    box = lab.open_vm(
        "red", net, "h1", fixed_ips=[{"ip_address": "172.22.0.1"}], allowed_address_pairs=[{"ip_address": "10.9.9.9"}]
    )
    sh("ip addr add 10.9.9.9/32 dev lo", box.ns)
    judge(244, "a VM takes the router's", len(passes(guest, box, "10.9.9.9", count=10)), 9, 10)
    lab.delete(box)
    lab.api.must("PUT", f"/routers/{router['id']}/add_router_interface", {"subnet_id": net.subnet}, "red")
    lab.applied()
    time.sleep(4)
    judge(244, "the router takes it back", len(passes(guest, OUTSIDE, count=10)), 9, 10)


@part(302)
def holders(lab):
    net = wire(lab)
    pool = lab.api.create(
        "admin", "subnetpool", name="six", prefixes=["2001:db8:100::/48"], shared=True, default_prefixlen=64
    )
    own = lab.api.create("red", "network")["id"]
    lab.api.create("red", "subnet", network_id=own, ip_version=6, subnetpool_id=pool["id"])
    bound = {"binding:host_id": "h0", "project_id": "red"}
    ports = {
        "a provider port": lab.api.create(
            "admin", "port", network_id=net.id, fixed_ips=[{"subnet_id": net.subnet}], **bound
        ),
        "a public port": lab.api.create("admin", "port", network_id=lab.public, **bound),
        "an IPv6 address": lab.api.create("admin", "port", network_id=own, **bound),
    }
    time.sleep(2)
    for kind, port in ports.items():
        answer = lab.whois(f"{port['fixed_ips'][0]['ip_address']} --within 0")
        judge(302, kind, {it["id"] for it in answer["holders"] if it["kind"] != "subnet"} == {port["id"]}, True)


@part(266)
def virtual_six(lab):
    net, address, mac = lab.network("red", "fd00:99::/64"), "fd00:99::100", "00:00:5e:00:02:07"
    pairs = [{"ip_address": address}, {"ip_address": address, "mac_address": mac}]
    old, new, client = (
        six(lab.open_vm("red", net, it, allowed_address_pairs=pairs * (it != "h2"))) for it in lab.cloud.hosts
    )
    sh(f"ip neigh replace {address} lladdr {mac} dev eth0", client.ns)
    for holder in new, old, new:
        sh(
            f"""ip link add vrrp link eth0 address {mac} type macvlan mode bridge
            sysctl -qw net.ipv6.conf.vrrp.accept_dad=0 net.ipv6.conf.vrrp.disable_ipv6=0
            ip link set vrrp up; ip addr add {address}/128 dev vrrp nodad""",
            holder.ns,
        )
        with open_socket(holder.ns, socket.SOCK_RAW, socket.AF_INET6, 58) as sock:
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
            sock.bind((address, 0))
            body = b"\x88\0\0\0\x20\0\0\0" + socket.inet_pton(socket.AF_INET6, address) + b"\x02\x01" + mac_bytes(mac)
            sock.sendto(body, ("ff02::1", 0, 0, int(sh("ip -o link show vrrp", holder.ns).split(":")[0])))
        time.sleep(0.3)
        judge(266, "an IPv6 virtual MAC follows", len(passes(client, holder, address)), 3)
        sh("ip link del vrrp", holder.ns)


@part(265)
def stand_ins(lab):
    """A client's own kernel must reach the guest that has the address, without a new announcement."""
    for kind, net, address in (
        ("tunnelled", lab.network("red", "172.24.0.0/24"), "172.24.0.100"),
        ("provider", wire(lab), "192.0.2.100"),
    ):
        old, new = (lab.open_vm("red", net, it, allowed_address_pairs=[{"ip_address": address}]) for it in ("h0", "h1"))
        client = lab.open_vm("red", net, "h2")  # wire_follows_a_virtual_ips_fallback.py has a physical machine

        def reach(what, holder):
            judge(265, f"{kind}: {what}", len(passes(client, holder, address, count=5)), 4, 5)

        for how in ("gives it up", "is paused"):
            for guest in old, new:
                sh(f"ip addr replace {address}/24 dev eth0", guest.ns)
                inject(guest, arp(guest.mac, address))
                reach("after an announcement", guest)
            time.sleep(1)
            if how == "is paused":
                sh(f"ip link set {new.legs[new.host]} nomaster", "hubs")
            else:
                sh(f"ip addr del {address}/24 dev eth0", new.ns)
            time.sleep(2)
            reach(f"its holder {how}", old)
        sh(f"ip link set {new.legs[new.host]} master {new.hub}", "hubs")
        time.sleep(1)
        reach("its holder returns", new)


@part(278, 279)
def other_limits(lab):
    router = lab.router("red")
    net, flat = lab.network("red", "172.25.0.0/24", router), wire(lab)
    lab.share("red", net, "green")
    out, into = (
        policy(lab, bandwidth_limit={"max_kbps": 4000, "direction": it}, dscp_marking={"dscp_mark": 10})
        for it in ("egress", "ingress")
    )
    lodger, peer, wired = lab.open_vm("green", net, "h0"), lab.open_vm("red", net, "h1"), lab.open_vm("red", flat, "h0")

    def give(to):
        for it in net, flat:
            lab.edit("network", it.id, qos_policy_id=to)
        lab.applied()

    give(out)
    for what, *way in (
        ("a guest project's port", lodger, peer),
        ("a broadcast", lodger, peer, "172.25.0.255"),
        ("to the wire", wired, lab.box),
    ):
        judge(278, what, rate(*way), near(500))
        with sniffer(way[1].ns, "eth0") as nic, udp(way[0].ns) as sock:
            time.sleep(0.3)
            drain(nic)
            sock.sendto(bytes(3000), (way[2] if way[2:] else way[1].ip, 7000))
            time.sleep(0.3)
            judge(
                279,
                f"the marks of fragments: {what}",
                [it[15] >> 2 for it, _ in drain(nic) if it[12:14] == b"\x08\0" and it[23] == 17],
                [10] * 3,
            )
    give(into)
    for what, *way in (
        ("a broadcast's receiver", peer, lodger, "172.25.0.255"),
        ("from the wire", lab.box, wired),
        ("a broadcast from it", lab.box, wired, "192.0.2.255"),
    ):
        judge(278, what, rate(*way), near(500))
    give(None)
    pool = {"protocol": "UDP", "lb_algorithm": "ROUND_ROBIN", "members": [{"address": peer.ip, "protocol_port": 7000}]}
    tree = {
        "vip_subnet_id": net.subnet,
        "listeners": [{"protocol": "UDP", "protocol_port": 7000, "default_pool": pool}],
    }
    vip = lab.api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": tree}, "red")["loadbalancer"]["vip_port_id"]
    pair = [{"ip_address": "172.25.0.100"}]
    holder = lab.open_vm("red", net, "h2", allowed_address_pairs=pair)
    sh("ip addr add 172.25.0.100/24 dev eth0", holder.ns)
    virtual = lab.api.create("red", "port", network_id=net.id, fixed_ips=pair)["id"]
    for what, project, port, target in (
        ("a balancer's", "red", vip, peer),
        ("a virtual IP's", "red", virtual, holder),
        ("a guest project's", "green", lodger.port, lodger),
    ):
        public = lab.floating(project, port, qos_policy_id=into)["floating_ip_address"]
        lab.applied()
        time.sleep(0.5)
        judge(279, f"{what} floating IP", rate(OUTSIDE, target, public), near(500))


@part(252, 253, 255)
def changed_ports(lab):
    for kind, net, last in (
        ("tunnelled", lab.network("red", "172.26.0.0/24"), "172.26.0"),
        ("provider", wire(lab), "192.0.2"),
    ):
        guest = lab.open_vm(
            "red", net, "h0", dns_name=kind, fixed_ips=[{"ip_address": f"{last}.{n}"} for n in (60, 61)]
        )
        take_lease(guest)
        sh(f"ip addr add {last}.61/24 dev eth0", guest.ns)
        judge(255, f"{kind}: from a second fixed IP", curl(guest, f"--interface {last}.61"), f"{guest.server} red 200")
        lab.edit("port", guest.port, "red", fixed_ips=[{"ip_address": f"{last}.62"}], dns_name="renamed-" + kind)
        lab.applied()
        judge(252, f"{kind}: a new lease", f"{last}.62" in take_lease(guest), True)
        lab.guests.move(guest, "h1", "prepared")
        saw = [dig(guest, it) for it in (kind, f"renamed-{kind}", f"-x {last}.60", f"-x {last}.62")]
        judge(
            253,
            f"{kind}: after an edit and a move",
            saw,
            ["NXDOMAIN", [f"{last}.62"], "NXDOMAIN", [f"renamed-{kind}.openstacklocal."]],
        )


@part(241)
def middleboxes(lab):
    router = lab.router("red")
    front, back = (lab.network("red", f"172.27.{n}.0/24", router) for n in (1, 2))
    guest, box = lab.open_vm("red", back, "h0"), lab.vm("red", front, "h1", port_security_enabled=False)
    public = lab.floating("red")
    forward = {
        "protocol": "udp",
        "external_port": 7000,
        "internal_port": 7000,
        "internal_port_id": guest.port,
        "internal_ip_address": guest.ip,
    }
    lab.api.must("POST", f"/floatingips/{public['id']}/port_forwardings", {"port_forwarding": forward}, "red")
    lab.edit("router", router["id"], "red", routes=[{"destination": f"{guest.ip}/32", "nexthop": box.ip}])
    lab.applied()
    sh(f"ip addr add {guest.ip}/32 dev lo", box.ns)
    for when in ("", "the VM", "the middlebox"):
        if when:
            lab.guests.move(guest if when == "the VM" else box, "h2", "prepared")
        judge(
            241,
            f"by a forwarding, after a move of {when or 'none'}",
            len(passes(OUTSIDE, box, public["floating_ip_address"])),
            3,
        )
        with udp(box.ns, guest.ip) as sock, udp("outside", OUTSIDE.ip) as server:
            sock.sendto(b"x", server.getsockname())
            server.sendto(*server.recvfrom(9))
            time.sleep(0.3)
            judge(241, f"an answer by source NAT, after a move of {when or 'none'}", len(drain(sock)), 1)


@part(148)
def no_range(lab):
    router = lab.router("ledger")
    net = lab.network("ledger", "172.28.0.0/22", router)
    lab.api.must("PUT", "/quotas/ledger", {"quota": {"public_address": 1}})
    lab.edit("router", router["id"], snat_address_count=1)
    lab.api.must(
        "POST", "/ports", {"ports": [{"network_id": net.id, "binding:host_id": "h2", "project_id": "ledger"}] * 400}
    )
    guest = lab.open_vm("ledger", net, "h0")
    is_named = wait_for(lambda: passes(guest, OUTSIDE) or guest.port in str(lab.cloud.status()["problems"]), 40)
    judge(148, "a VM without a range is named", [len(passes(guest, OUTSIDE)), is_named], [0, True])


@part(148)
def open_move(lab):
    guest, began = lab.unmoved
    is_named = wait_for(lambda: guest.port in lab.run("status").stdout, 200, 3)
    judge(
        148,
        "a move that stays open is named, and after how many seconds",
        [is_named, now() - began],
        lambda it: it[0] and it[1] < 190,
    )


def make():
    lab = Lab(hosts=3, cable=True, proxy=True)
    guest = lab.open_vm("red", lab.network("red", "172.23.0.0/24"), "h0")
    lab.api.must("POST", f"/ports/{guest.port}/bindings", {"binding": {"host": "h1"}})
    lab.unmoved = guest, now()
    return lab


play(make)
