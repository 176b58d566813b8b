#!/usr/bin/env python3
"""Where packets go: middleboxes, virtual IPs, broadcasts, trunks, QoS and provider networks."""

import json
import socket
import struct
import time
import types

from rig.episodes import OUTSIDE, Lab, arp, frame, inject, judge, marks, near, part, passes, play, policy, rate
from rig.services import NO_IPV6, curl, drain, now, open_socket, sh, sniffer, spawn, udp, wait_for

from cloud import OTHER_SERVER
from linux import udp_packet
from providers import access_port
from runs import Run


@part(241)
def middlebox(lab):
    router = lab.router("red")
    front, back = (lab.network("red", f"172.20.{n}.0/24", router) for n in (1, 2))
    guest, box = lab.open_vm("red", back, "h0"), lab.vm("red", front, "h1", port_security_enabled=False)
    public = lab.floating("red", guest.port)["floating_ip_address"]
    lab.applied()
    judge(241, "without the route", len(passes(OUTSIDE, guest, public)), 3)
    lab.edit("router", router["id"], "red", routes=[{"destination": f"{guest.ip}/32", "nexthop": box.ip}])
    lab.applied()
    for when in ("", ", after restarts"):
        with sniffer(box.ns, "eth0") as wire:
            direct = passes(OUTSIDE, guest, public)
            seen = [socket.inet_ntoa(it[30:34]) for it, _ in drain(wire) if it[12:14] == b"\x08\0" and it[23] == 17]
        judge(241, f"what the middlebox and the VM get{when}", [seen, direct], [[guest.ip] * 3, []])
        sh(f"ip addr replace {guest.ip}/32 dev lo", box.ns)
        judge(241, f"the source of what it sends for the VM{when}", passes(box, OUTSIDE, bind=guest.ip), [public] * 3)
        lab.restart("h0", "h1", "g0")
        time.sleep(1.5)


@part(244)
def neighbours(lab):
    network = lab.network(
        "red", "172.20.3.0/24", host_routes=[{"destination": "10.9.9.9/32", "nexthop": "172.20.3.50"}]
    )
    guest = lab.open_vm("red", network, "h0")
    more = {"fixed_ips": [{"ip_address": "172.20.3.50"}], "allowed_address_pairs": [{"ip_address": "10.9.9.9"}]}
    sh("ip route add 10.9.9.9 via 172.20.3.50", guest.ns)
    for turn, host in enumerate(("h1", "h2", "h0", "h1", "h0")):
        other = lab.open_vm("red", network, host, **more)
        sh("ip addr add 10.9.9.9/32 dev lo", other.ns)
        if turn < 3:
            judge(244, f"a neighbour's address on {host}", len(passes(guest, other, count=10)), 10)
        else:
            judge(244, f"a next hop's on {host}", len(passes(guest, other, "10.9.9.9", count=10)), 9, 10)
        lab.delete(other)


@part(247)
def queries(lab):
    network = lab.network("red", "172.20.4.0/24", lab.router("red"))
    guest, peer, third = (lab.open_vm("red", network, it) for it in ("h0", "h1", "h0"))
    kept, going = [udp(guest.ns) for _ in range(30)], [True]
    for sock in kept:
        for port in range(1000, 1100):
            sock.sendto(b"x", (peer.ip, port))
        time.sleep(0.02)

    def churn():
        while going:
            with udp(guest.ns) as sock, udp(third.ns) as other:
                for port in range(2000, 2020):
                    sock.sendto(b"own", (peer.ip, port))
                    other.sendto(b"foreign", (peer.ip, port))
            time.sleep(0.01)

    spawn(churn)
    for when in ("", ", after a restart", ", after a move"):
        flows = json.loads(lab.run(f"flows {guest.port} --json --limit 100000").stdout)["flows"]
        print(len(flows), flows[:1])
        mine = [str({k: v for k, v in it.items() if isinstance(v, str) and ":" in v}) for it in flows]
        mine = [it for it in mine if any(f"{peer.ip}:10{n:02}'" in it for n in range(100))]
        judge(247, f"3,000 flows beside new ones{when}", [len(mine), len(set(mine))], [3000, 3000])
        if "move" in when:
            break
        lab.guests.move(guest, "h2", "prepared") if when else lab.restart("h0")
        time.sleep(1)
    lab.guests.move(third, "h2", "prepared")
    lab.run(f"capture {guest.port} --seconds 2 --write /run/capture")
    going.clear()
    captured = open("/run/capture", "rb").read()
    judge(247, "a capture's own and foreign frames", [b"own" in captured, b"foreign" in captured], [True, False])


@part(248, 315)
def held_packets(lab):
    network, group = lab.network("red", "172.20.5.0/24"), lab.api.create("red", "security_group", name="held")
    for rule in group["security_group_rules"]:
        lab.api.must("DELETE", f"/security-group-rules/{rule['id']}")
    guest = lab.vm("red", network, "h0", security_groups=[group["id"]])
    lab.open_vm("red", network, "h1")
    for turn in range(8):
        rule = lab.api.create(
            "red", "security_group_rule", security_group_id=group["id"], direction="egress", protocol="udp"
        )
        lab.applied()
        fault = lab.cloud.pause("h0")
        if turn:
            lab.api.must("DELETE", f"/security-group-rules/{rule['id']}")
        new = lab.vm("red", network, "h1", security_groups=[lab.groups["red"]])
        with udp(new.ns, "0.0.0.0", 7000) as sink:
            inject(guest, *[frame(new.mac, guest.mac, udp_packet(guest.ip, 5000, new.ip, 7000, b"x"))] * 3)
            fault.end()
            time.sleep(1.2)
            judge(
                248,
                f"packets for a new port, {'after' if turn else 'without'} the deletion",
                len(drain(sink)),
                0 if turn else 3,
            )
        lab.api.insist("DELETE", f"/security-group-rules/{rule['id']}")
    time.sleep(2)
    for kind, limit in (("security_group_rule", 0.1), ("port", 0.3)):
        times = []
        for n in range(30):
            body = {"security_group_id": group["id"], "direction": "ingress", "protocol": n + 140}
            if kind == "port":
                body = {"network_id": network.id, "binding:host_id": "h1"}
            write, began = lab.api.insist("POST", f"/{kind.replace('_', '-')}s", {kind: body}), now()
            wait_for(lambda: lab.guests.has_applied("h0", write), 3, 0.005)
            times.append(round(now() - began, 3))
            time.sleep(0.07)
        judge(315, f"the slowest three of 30 of {kind}", sorted(times)[-3:], lambda it: it[0] < limit and it[-1] < 1)


@part(261)
def broadcasts(lab):
    network = lab.network("green", "172.20.6.0/24")
    sender, *cast = (lab.open_vm("green", network, it) for it in ("h0", "h0", "h1", "h2"))

    def heard(to, port, count, pause=0):
        sinks = [sniffer(it.ns, "eth0") for it in cast]
        with udp(sender.ns) as sock:
            for n in range(count):
                sock.sendto(b"cast" + struct.pack("!I", n), (to, port))
                time.sleep(pause)
        time.sleep(1)
        return [sorted(it[46:50] for it, _ in drain(sink) if it[42:46] == b"cast") for sink in sinks]

    judge(261, "1,000 within the limit", [len(it) for it in heard("172.20.6.255", 9, 1000, 0.001)], [1000] * 3)
    judge(261, "mDNS for three", [len(it) for it in heard("224.0.0.251", 5353, 3)], [3] * 3)
    idle = {"network_id": network.id, "binding:host_id": "h1", "security_groups": [lab.groups["green"]]}
    lab.api.must("POST", "/ports", {"ports": [idle | {"project_id": "green"}] * 240})
    lab.applied()
    got = heard("172.20.6.255", 9, 2000, 0.0002)
    judge(
        261,
        "over the budget each reaches all or none",
        [got[0] == got[1] == got[2], 0 < len(got[0]) < 2000],
        [True, True],
    )
    big = lab.network("green", "172.20.64.0/24", network=network.id)
    lab.api.must(
        "POST", "/ports", {"ports": [idle | {"fixed_ips": [{"subnet_id": big.subnet}], "project_id": "green"}] * 30}
    )
    lab.applied()
    judge(261, "mDNS for 273", [len(it) for it in heard("224.0.0.251", 5353, 3)], [0] * 3)


@part(264, 305)
def posers(lab):
    flat, shared = lab.flat("blue", "172.20.7.0/24"), lab.network("green", "172.20.8.0/24")
    lab.share("green", shared, "blue")
    for name, network, project in (("a provider network", flat, "blue"), ("a shared network", shared, "green")):
        member, target = lab.vm("blue", network, "h1"), lab.vm("blue", network, "h2")
        judge(264, f"the member itself on {name}", len(passes(member, target)), 3)
        for host in lab.cloud.hosts:
            poser = lab.vm(project, network, host, port_security_enabled=False)
            lab.applied()
            with udp(target.ns, "0.0.0.0", 7000) as sink:
                inject(
                    poser,
                    *(
                        frame(to, mac, udp_packet(member.ip, 5, address, 7000, b"x"))
                        for mac in (poser.mac, member.mac)
                        for to, address in ((target.mac, target.ip), ("ff:ff:ff:ff:ff:ff", "255.255.255.255"))
                    ),
                )
                judge(264, f"a poser on {host} on {name}", len(drain(sink)), 0)
    machine = lab.machine("machine", "172.20.7.200")
    one, two = lab.open_vm("blue", flat, "h0"), lab.open_vm("blue", flat, "h1")
    free = lab.vm("blue", flat, "h2", port_security_enabled=False)
    wires = [sniffer("hubs", f"to-{it}") for it in lab.cloud.hosts]

    def on_wire(mark):
        return sum(mark in it for wire in wires for it, _ in drain(wire))

    judge(305, "to a machine: arrived, on the wire", [len(passes(one, machine)), on_wire(b"\x1bX\0\x09")], [3, 3])
    for host in ("h2", "h1"):
        judge(305, "between VMs: arrived, on the wire", [len(passes(one, two)), on_wire(b"\x1bX\0\x09")], [3, 0])
        lab.guests.move(two, host, "prepared")
    inject(
        free,
        frame("ff:ff:ff:ff:ff:ff", free.mac, b"\0\x05\x08\0marked" + bytes(50), b"\x81\0"),
        frame("ff:ff:ff:ff:ff:ff", free.mac, b"\0\x05\x08\0marked" + bytes(50), b"\x88\xa8"),
        frame("01:80:c2:00:00:00", free.mac, b"\x42\x42\x03marked" + bytes(40), b"\0\x26"),
        frame("01:80:c2:00:00:0e", free.mac, b"marked" + bytes(50), b"\x88\xcc"),
        frame("01:80:c2:00:00:02", free.mac, b"marked" + bytes(50), b"\x88\x09"),
    )
    judge(305, "tags, spanning tree, LLDP and LACP on the wire", on_wire(b"marked"), 0)
    inject(machine, arp("02:00:00:00:07:07", two.ip))
    judge(305, "after ARP from the wire for a VM's address", [len(passes(it, two)) for it in (one, free)], [3, 3])
    vlan = {"provider:network_type": "vlan", "provider:physical_network": "cable", "provider:segmentation_id": 77}
    got = []
    threads = [
        spawn(
            lambda it=it: got.append(lab.api.insist("POST", "/networks", {"network": vlan | {"project_id": it}}).status)
        )
        for it in ("red", "green", "blue", "spare") * 2
    ]
    for it in threads:
        it.join()
    judge(305, "eight race for a VLAN", sorted(got), [201] + [409] * 7)


@part(265, 266)
def virtual_ips(lab):
    network, address, mac = lab.network("red", "172.20.9.0/24", lab.router("red")), "172.20.9.100", "00:00:5e:00:01:07"
    port = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": address}])
    pairs = [{"ip_address": address}, {"ip_address": address, "mac_address": mac}]
    old, new = (lab.open_vm("red", network, it, allowed_address_pairs=pairs) for it in ("h0", "h1"))
    client, public = lab.open_vm("red", network, "h2"), lab.floating("red")
    forward = {
        "protocol": "udp",
        "external_port": 7000,
        "internal_port": 7000,
        "internal_port_id": port["id"],
        "internal_ip_address": address,
    }
    lab.api.must("POST", f"/floatingips/{public['id']}/port_forwardings", {"port_forwarding": forward}, "red")
    lab.applied()

    def who(source=client, to=address):
        wires = [sniffer(it.ns, "eth0") for it in (old, new)]
        with udp(source.ns) as sock:
            sock.sendto(b"whose", (to, 7000))
        time.sleep(0.25)
        return [sum(it.endswith(b"whose") and it[23] == 17 for it, _ in drain(wire)) for wire in wires]

    judge(265, "with no announcement", who(), [1, 0])
    for with_store in (True, False):
        fault = None if with_store else lab.cloud.kill("s0")
        when = "" if with_store else ", without the store"
        for guest in old, new:
            sh(f"ip addr replace {address}/24 dev eth0", guest.ns)
            inject(guest, arp(guest.mac, address))
            wanted = [int(guest is old), int(guest is new)]
            judge(266, f"a forwarding follows{when}", who(OUTSIDE, public["floating_ip_address"]), wanted)
        time.sleep(1)
        sh(f"ip addr del {address}/24 dev eth0", new.ns)
        time.sleep(1.6)
        judge(265, f"its holder gives it up{when}", [who(), who(OUTSIDE, public["floating_ip_address"])], [[1, 0]] * 2)
        sh(f"ip addr add {address}/24 dev eth0", new.ns)
        inject(new, arp(new.mac, address))
        time.sleep(1)
        sh(f"ip link set {new.legs[new.host]} nomaster", "hubs")
        time.sleep(1.6)
        judge(265, f"its holder is paused{when}", who(), [1, 0])
        sh(f"ip link set {new.legs[new.host]} master {new.hub}", "hubs")
        time.sleep(0.7)
        judge(265, f"and returns{when}", who(), [0, 1])
        if fault:
            fault.end()
    lab.well(*lab.cloud.control)
    sh(f"ip neigh replace {address} lladdr {mac} dev eth0", client.ns)
    for guest in old, new:
        sh(f"ip addr flush dev eth0 to {address}", (new if guest is old else old).ns)
        sh(f"ip addr replace {address}/24 dev eth0", guest.ns)
        inject(guest, arp(mac, address))
        judge(266, "the virtual MAC follows", who(), [int(guest is old), int(guest is new)])


@part(278, 279)
def limits(lab):
    router = lab.router("red")
    network = lab.network("red", "172.20.10.0/24", router)
    guest, peer = lab.open_vm("red", network, "h0"), lab.open_vm("red", network, "h1")
    small, large = (
        policy(lab, bandwidth_limit={"max_kbps": k}, dscp_marking={"dscp_mark": m})
        for k, m in ((4000, 10), (12000, 20))
    )

    def give(kind, id, to):
        lab.edit(kind, id, "red", qos_policy_id=to)
        lab.applied()

    give("network", network.id, small)
    judge(278, "the network's policy", rate(guest, peer), near(500))
    give("port", guest.port, large)
    judge(278, "the port's own", rate(guest, peer), near(1500))
    give("network", network.id, None)
    give("port", guest.port, policy(lab, packet_rate_limit={"max_kpps": 1}))
    judge(278, "a packet rate counts segments", rate(guest, peer, segments=10), near(1000))
    give("port", guest.port, None)
    group = lab.api.create("red", "security_group", name="one")["id"]
    lab.api.create(
        "red",
        "security_group_rule",
        security_group_id=group,
        direction="ingress",
        protocol="udp",
        port_range_min=7000,
        port_range_max=7000,
    )
    picky = lab.vm("red", network, "h1", security_groups=[group])
    give("port", picky.port, policy(lab, bandwidth_limit={"max_kbps": 8000, "direction": "ingress"}))
    judge(278, "refused packets do not count", rate(guest, picky, noise=7001), near(1000))
    lab.edit("router", router["id"], "red", external_gateway_info={"network_id": lab.public, "qos_policy_id": small})
    lab.applied()
    judge(279, "the router's", rate(guest, OUTSIDE), near(500))
    public = lab.floating("red", guest.port, qos_policy_id=large)
    lab.applied()
    judge(279, "a floating IP's replaces it", rate(guest, OUTSIDE), near(1500))
    give("port", guest.port, small)
    judge(279, "the port's holds as well", rate(guest, OUTSIDE), near(500))
    judge(279, "marks outside and on the underlay", marks(guest, OUTSIDE), ({20}, {0}))
    judge(279, "marks inside and on the underlay", marks(guest, peer), ({10}, {0}))
    give("port", guest.port, None)
    lab.edit("floatingip", public["id"], "red", port_id=None)
    give("floatingip", public["id"], policy(lab, bandwidth_limit={"max_kbps": 8000, "direction": "ingress"}))
    forward = {
        "protocol": "udp",
        "external_port": 7000,
        "internal_port": 7000,
        "internal_port_id": peer.port,
        "internal_ip_address": peer.ip,
    }
    lab.api.must("POST", f"/floatingips/{public['id']}/port_forwardings", {"port_forwarding": forward}, "red")
    lab.applied()
    judge(279, "a forwarding's", rate(OUTSIDE, peer, public["floating_ip_address"]), near(1000))


@part(277)
def trunks(lab):
    front, back = lab.network("red", "172.20.11.0/24"), lab.network("red", "172.20.12.0/24")
    peer, parent = lab.open_vm("red", back, "h1"), lab.vm("red", front, "h0", security_groups=[])
    port = lab.api.create("red", "port", network_id=back.id, security_groups=[lab.groups["red"]])

    def tagged(id, vlan=100):
        return {"port_id": id, "segmentation_type": "vlan", "segmentation_id": vlan}

    trunk = lab.api.create("red", "trunk", port_id=parent.port, sub_ports=[tagged(port["id"])])["id"]

    def turns(status):
        return wait_for(lambda: lab.show("trunk", trunk)["status"] == status, 4)

    judge(277, "ACTIVE", turns("ACTIVE"), True)
    inner = types.SimpleNamespace(ns="inner", ip=port["fixed_ips"][0]["ip_address"])
    sh("ip netns add inner")
    sh("ip link set eth0 promisc on", parent.ns)
    access_port("inner", 100, (parent.ns, "eth0"))
    sh(
        f"""{NO_IPV6}; ip link set eth0 address {port["mac_address"]} mtu 1370 up; ip addr add {inner.ip}/24 dev eth0
        ip route add 169.254.169.254 dev eth0""",
        "inner",
    )
    judge(277, "the parent's groups", [len(passes(inner, peer)), len(passes(peer, inner))], [3, 3])
    judge(277, "metadata", curl(inner), f"{parent.server} red 200")
    lab.edit("port", parent.port, "red", qos_policy_id=policy(lab, bandwidth_limit={"max_kbps": 1000}))
    lab.applied()
    judge(277, "the parent's policy", rate(inner, peer), lambda it: it > 1000)
    lab.edit("port", parent.port, "red", admin_state_up=False)
    lab.applied()
    judge(277, "the parent is down", [turns("DOWN"), len(passes(inner, peer))], [True, 3])
    lab.edit("port", parent.port, "red", admin_state_up=True)
    lab.guests.move(parent, "h2", "prepared")
    judge(
        277,
        "after a move",
        [turns("ACTIVE"), len(passes(inner, peer)), curl(inner)],
        [True, 3, f"{parent.server} red 200"],
    )
    big = lab.network("red", "172.20.128.0/22")
    many = lab.api.must("POST", "/ports", {"ports": [{"network_id": big.id}] * 256}, "red")["ports"]
    listed, add = [tagged(it["id"], n + 200) for n, it in enumerate(many)], f"/trunks/{trunk}/add_subports"
    foreign = lab.api.create("admin", "port", network_id=back.id, project_id="green")["id"]
    judge(
        277,
        "refusals",
        [
            lab.status_of("PUT", add, {"sub_ports": listed}),
            lab.status_of("PUT", add, {"sub_ports": [tagged(foreign, 7)]}, "admin"),
            lab.status_of("PUT", add, {"sub_ports": [tagged(peer.port, 7)]}),
            lab.status_of("PUT", f"/ports/{port['id']}", {"port": {"binding:host_id": "h1"}}, "admin"),
            lab.status_of("DELETE", f"/ports/{port['id']}"),
            lab.status_of("DELETE", f"/ports/{parent.port}"),
            lab.status_of("PUT", add, {"sub_ports": listed[:255]}),
            turns("ACTIVE"),
        ],
        [400, 400, 409, 409, 409, 409, 200, True],
    )


@part(312)
def runs(lab):
    network = lab.network("red", "172.20.13.0/24", lab.router("red"))
    guest = lab.open_vm("red", network, "h0")
    with open_socket("outside", socket.SOCK_STREAM) as listener, open_socket(guest.ns, socket.SOCK_STREAM) as sock:
        listener.bind((OTHER_SERVER, 7100))
        listener.listen()
        sock.settimeout(5)
        sock.connect((OTHER_SERVER, 7100))
        far = listener.accept()[0]
        far.settimeout(8)

        def goes_on():
            sock.sendall(b"x")
            try:
                return far.recv(9) == b"x"
            except OSError:
                return False

        lab.restart("h0")
        judge(312, "a report of a boot is not believed again after a restart", goes_on(), True)
        sh(f"ip link set {guest.legs['h0']} nomaster", "hubs")
        lab.restart("h0")
        time.sleep(3)
        sh(f"ip link set {guest.legs['h0']} master {guest.hub}", "hubs")
        judge(312, "a paused guest", goes_on(), True)
        for host in ("h0", "h1"):
            lab.guests._remove_device(guest, guest.host)
            time.sleep(4)
            lab.guests.bind(guest, host)
            lab.guests.resume_on(guest, host)
            judge(312, f"a saved guest resumes on {host}", goes_on(), True)
        fault, node = lab.cloud.kill("h1"), lab.cloud.nodes["h1"]
        older = Run(node.reports, "h1", node.booted, f"tap{guest.port[:11]}")
        time.sleep(0.1)
        lab.guests._remove_device(guest, "h1")
        lab.guests.resume_on(guest, "h1")
        fault.end()
        judge(312, "of a boot's report and a newer one of a saved guest, the newer counts", goes_on(), True)
        older.end()


play(lambda: Lab(hosts=3, proxy=True, cable=True))
