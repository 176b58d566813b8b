#!/usr/bin/env python3
"""Usage, whois and firewall logs; and the gateways' announcements and drains."""

import ipaddress
import itertools
import json
import os
import pathlib
import signal
import socket
import subprocess
import time

from rig.episodes import OUTSIDE, Lab, judge, part, passes, play
from rig.services import dig, drain, now, open_socket, rig, send, sh, spawn, udp, wait_for


@part(300, 301, 303)
def usage(lab):
    router = lab.router("red")
    front, back = (lab.network("red", f"172.20.{n}.0/24", router) for n in (1, 2))
    guest, peer, closed = (
        lab.open_vm("red", front, "h0"),
        lab.open_vm("red", back, "h1"),
        lab.vm("red", front, "h1", security_groups=[]),
    )
    public = lab.floating("red", peer.port)["floating_ip_address"]
    lab.applied()
    send(guest, count=50)
    send(guest, (peer.ns, peer.ip), count=30)
    passes(guest, closed, count=4)
    passes(guest, peer, public, count=5)
    passes(guest, closed, "172.20.1.255", count=6)
    dig(guest, "nobody")
    wanted = {guest.port: [50145, 0, 30290, 0], peer.port: [0, 145, 0, 30000], closed.port: [0, 0, 0, 0]}
    for port, bill in wanted.items():
        judge(
            300,
            "outside, inside, dropped, turned round and unheard",
            lab.bill(port),
            bill,
            [*bill[:2], bill[2] - 174, bill[3]],
        )
    rows = lab.usage(f"by=address&address={public}")["rows"]
    judge(300, "by address", [it["outside"]["received_packets"] for it in rows], [5])
    total = lab.bill(guest.port)[0]

    def silent():
        fault = lab.cloud.cut(guest.host, lab.cloud.control)
        time.sleep(2)
        lab.usage()
        fault.end()
        time.sleep(3)

    def clean_reboot():
        node = lab.cloud.nodes[guest.host]
        with lab.cloud.lock:
            node.process.terminate()
            node.process.wait()
            sh(f"cp {node.memory}/runtime/meters.table {node.disk}/data/meters-1.table")  # as the unit does
            fault = lab.cloud.reboot(guest.host)
        fault.end()
        lab.well(guest.host)
        lab.guests.wait_until_active(guest)
        time.sleep(2)

    def retire():
        old = guest.host
        lab.guests.move(guest, "h1", "prepared")
        lab.cloud.retire(old)

    steps = {
        "a killed agent": lambda: lab.restart(guest.host),
        "a silent host": silent,
        "a killed server": lambda: lab.restart("a0"),
        "a move": lambda: lab.guests.move(guest, "h2", "prepared"),
        "a clean reboot": clean_reboot,
        "a retirement": retire,
    }
    for name, step in steps.items():
        total += send(guest, count=20)[0]
        step()
        time.sleep(1)
        judge(301, f"both ledgers after {name}", [lab.bill(guest.port, it)[0] for it in lab.cloud.apis], [total] * 2)
    folder = pathlib.Path(lab.cloud.nodes["a1"].disk, "data")
    for file in folder.glob("usage.sqlite*"):
        file.rename(f"/run/{file.name}")
    send(guest, count=20)
    is_new = wait_for(
        lambda: lab.api.call("GET", "/meshgate/v1/usage", server="a1").ok and (folder / "usage.sqlite").exists(),
        15,
        0.5,
    )
    judge(303, "a ledger that is moved away is made anew", is_new, True)
    fault = lab.cloud.kill("a1")
    sh(f"mount -t tmpfs -o size=4k none {folder}; cat /dev/zero > {folder}/filler || true")
    fault.end()
    lab.well("a1")
    with lab.only("a1"):
        began = now()
        made = lab.open_vm("red", front, "h0")
        judge(
            303,
            "a VM boots by a server whose ledger is full",
            [len(passes(made, OUTSIDE)), now() - began < 4],
            [3, True],
        )
    fault = lab.cloud.kill("a1")
    sh(f"umount {folder}")
    fault.end()
    lab.well("a1")


@part(300)
def kinds_of_traffic(lab):
    router = lab.router("spare")
    net, flat = lab.network("spare", "172.20.7.0/24", router), lab.flat("spare", "172.20.8.0/24")
    one, two, near = (lab.open_vm("spare", net, it) for it in ("h0", "h1", "h0"))
    free = lab.vm("spare", net, "h1", port_security_enabled=False)
    left, right = (lab.open_vm("spare", flat, it) for it in ("h0", "h1"))
    machine, public = lab.machine("machine", "172.20.8.200"), lab.floating("spare", two.port)["floating_ip_address"]
    pool = {"protocol": "UDP", "lb_algorithm": "ROUND_ROBIN", "members": [{"address": near.ip, "protocol_port": 7000}]}
    tree = {
        "vip_subnet_id": net.subnet,
        "listeners": [{"protocol": "UDP", "protocol_port": 7000, "default_pool": pool}],
    }
    balancer = lab.api.must("POST", "/load-balancer/v2/lbaas/loadbalancers", {"loadbalancer": tree}, "spare")[
        "loadbalancer"
    ]
    front = lab.floating("spare", balancer["vip_port_id"])["floating_ip_address"]
    lab.applied()
    for end, other in (left, machine), (machine, left):  # ARP is judged by billed_frames.py
        mac = sh("ip -br link show eth0", other.ns).split()[2]
        sh(f"ip neigh replace {other.ip} lladdr {mac} dev eth0", end.ns)
    time.sleep(1)
    ways = [
        ("inside", one, two, two.ip),
        ("inside", one, near, near.ip),
        ("inside", free, one, one.ip),
        ("inside", one, free, free.ip),
        ("outside", one, OUTSIDE, OUTSIDE.ip),
        ("outside", OUTSIDE, two, public),
        ("outside", one, two, public),
        ("outside", OUTSIDE, near, front),
        ("inside", two, near, balancer["vip_address"]),
        ("inside", one, near, balancer["vip_address"]),
        ("inside", left, right, right.ip),
        ("outside", left, machine, machine.ip),
        ("outside", machine, left, left.ip),
        ("inside", one, two, "172.20.7.255"),
        ("inside", left, right, "172.20.8.255"),
    ]
    for (side, source, target, address), size in itertools.product(ways, (1, 4000)):
        guests = [it for it in (source, target) if hasattr(it, "port")]
        before, wires = (
            [lab.bill(it.port) for it in guests],
            [open_socket(it.ns, socket.SOCK_RAW, socket.AF_PACKET, socket.htons(3)) for it in guests],
        )
        with udp(target.ns, OUTSIDE.ip if target is OUTSIDE else "0.0.0.0", 7000) as sink, udp(source.ns) as sock:
            for _ in range(3):
                sock.sendto(bytes(size), (address, 7000))
                time.sleep(0.1)
            for data, peer in (got := drain(sink)) * (not address.endswith(".255")):
                sink.sendto(data, peer)
            time.sleep(0.2)
        for guest, wire, old in zip(guests, wires, before, strict=True):
            frames = [
                (about[2] == socket.PACKET_OUTGOING, int.from_bytes(it[16:18]))
                for it, about in drain(wire)
                if it[12:14] == b"\x08\0" and about[0] == "eth0"
            ]
            seen = [sum(length for is_sent, length in frames if is_sent == it) for it in (True, False)]
            billed = [new - it for new, it in zip(lab.bill(guest.port), old, strict=True)]
            wanted = [seen + [0, 0] if side == "outside" else [0, 0] + seen]
            wanted += [[seen[0], seen[0], 0, 0]] * (
                OUTSIDE in (source, target)
            )  # before its host cut the fragments again
            judge(300, f"{len(got)} of {size} bytes from {source.ip} to {address}, at {guest.ip}", billed, *wanted)
            wire.close()


@part(302)
def whois(lab):
    net = lab.network("green", "172.20.3.0/24", lab.router("green"))
    one, two = lab.open_vm("green", net, "h0"), lab.open_vm("green", net, "h1")

    def holders(words):
        answer = lab.whois(f"{words} --within 0")
        return answer["certain"], {it.get("assignment", it)["id"] for it in answer["holders"]}

    for guest in one, two:
        source = send(guest, count=2)[1]
        judge(302, "source NAT", holders(f"{source[0]}:{source[1]}"), (True, {guest.port}))
    public, times = lab.floating("green", one.port), []
    fault = lab.cloud.cut("a0", lab.cloud.stores)
    with lab.only("a1"):
        for guest in two, one, two, one:
            lab.edit("floatingip", public["id"], port_id=guest.port)
            time.sleep(2.2)
            times.append((int(time.time()), guest.port))
            time.sleep(1.2)
    for when in ("cut off", "back"):
        for at, port in times:
            judge(
                302,
                "a floating IP, by both servers",
                holders(f"{public['floating_ip_address']} --at {at}"),
                (True, {port}),
            )
            path = f"/meshgate/v1/whois?address={public['floating_ip_address']}&at={at}&within_s=0"
            reply = lab.api.call("GET", path, server="a0")
            saw = (
                reply.body["certain"] and {it.get("assignment", it)["id"] for it in reply.body["holders"]}
                if reply.ok
                else reply.status
            )
            judge(302, f"by the one that is {when}", saw, False, {port}, 503)
        fault.end()
        lab.well("a0")
    idle = lab.floating("green")
    forward = {
        "protocol": "tcp",
        "external_port": 80,
        "internal_port": 80,
        "internal_port_id": two.port,
        "internal_ip_address": two.ip,
    }
    lab.api.must("POST", f"/floatingips/{idle['id']}/port_forwardings", {"port_forwarding": forward}, "green")
    time.sleep(2)
    judge(302, "a forwarding", holders(f"{idle['floating_ip_address']}:80"), (True, {two.port}))


@part(304)
def logs(lab):
    net, group = lab.network("blue", "172.20.4.0/24"), lab.api.create("blue", "security_group", name="logged")["id"]
    lab.api.create(
        "blue",
        "security_group_rule",
        security_group_id=group,
        direction="ingress",
        protocol="udp",
        port_range_min=7000,
        port_range_max=7000,
    )
    sender, guest = lab.open_vm("blue", net, "h0"), lab.vm("blue", net, "h1", security_groups=[group])
    made = [
        lab.api.must("POST", "/log/logs", {"log": {"resource_type": "security_group", "project_id": "blue", **it}})[
            "log"
        ]["id"]
        for it in ({"resource_id": group}, {"target_id": guest.port})
    ]
    lab.applied()

    def lines(port):
        text = "".join(pathlib.Path(rig.LOGS, f"{it}.log").read_text() for it in ("h0", "h1"))
        return [it for it in text.splitlines() if "firewall" in it and f"destination_port={port}" in it]

    for port in (7000, 7000, 7001):
        passes(sender, guest, port=port, count=5)
    judge(304, "lines for two connections and five drops", [len(lines(7000)), len(lines(7001))], [2, 5])
    with udp(sender.ns) as sock:
        rule = {"security_group_id": group, "direction": "ingress", "protocol": "tcp"}
        for step in (
            lambda: lab.api.create("blue", "security_group_rule", **rule),
            lambda: lab.restart("h1"),
            lambda: lab.guests.move(sender, "h1", "prepared"),
            lambda: lab.guests.move(guest, "h0", "prepared"),
            lambda: lab.guests.move(guest, "h1", "bound first"),
            lambda: lab.guests.move(sender, "h0", "prepared"),
            lab.applied,
        ):
            sock.sendto(bytes(3000), (guest.ip, 7000))
            time.sleep(0.3)
            step()
            time.sleep(0.7)
        judge(
            304, "lines for one more connection of fragments, through an edit, a restart and moves", len(lines(7000)), 3
        )
        for pause in [0.001] * 500 + [2, 0.5]:
            time.sleep(pause)
            sock.sendto(b"x", (guest.ip, 7002))
    time.sleep(0.5)
    judge(304, "lines and skipped ones", sum(1 + int(it.split("skipped=")[1].split()[0]) for it in lines(7002)), 502)
    reply = lab.api.judged("GET", "/log/logs", who="blue")
    judge(304, "a tenant's view", reply.body["logs"] if reply.ok else [], [])
    lab.delete(guest)
    lab.api.must("DELETE", f"/security-groups/{group}")
    judge(
        304,
        "logs go with their group and port",
        [lab.status_of("GET", f"/log/logs/{it}", who="admin") for it in made],
        [404] * 2,
    )


@part(306, 307)
def gateways(lab):
    node = lab.cloud.nodes["g0"]
    subprocess.Popen(
        f"nsenter --net=/run/netns/g0 {node.bin}/meshgate-agent announce --admin-socket {node.home}/admin".split(),
        stderr=subprocess.DEVNULL,
    )

    def table():
        return [line.split() for line in sh("ip route show table 77", "g0", check=False).splitlines()]

    def meds():
        return {int(it[it.index("metric") + 1]) - 1000 for it in table()}

    def announced():
        return {one for it in table() for one in ipaddress.ip_network(next(word for word in it if word[0].isdigit()))}

    def pools():
        listed = [
            it
            for one in lab.api.must("GET", f"/subnets?network_id={lab.public}")["subnets"]
            for it in one["allocation_pools"]
        ]
        return {
            ipaddress.ip_address(n)
            for it in listed
            for n in range(int(ipaddress.ip_address(it["start"])), int(ipaddress.ip_address(it["end"])) + 1)
        }

    judge(306, "the pools", wait_for(lambda: announced() == pools() and meds() == {0}, 5), True)
    lab.network(
        "admin", "198.19.0.0/24", network=lab.public, allocation_pools=[{"start": "198.19.0.9", "end": "198.19.0.77"}]
    )
    owner = lab.open_vm("red", lab.network("red", "172.20.6.0/24", lab.router("red")), "h0")
    lab.floating("admin", owner.port, floating_ip_address="198.19.0.200", project_id="red")
    wanted = pools() | {ipaddress.ip_address("198.19.0.200")}
    wait_for(lambda: announced() == wanted, 3)
    judge(306, "wrong or missing after a new pool and an address beside it", announced() ^ wanted, set())
    for how in (lab.cloud.pause, lab.cloud.kill):
        fault = how("g0")
        judge(
            306,
            f"MED 400, then no route, after a {how.__name__}",
            [wait_for(lambda: meds() <= {400}, 0.6), wait_for(lambda: not meds(), 1.7)],
            [True] * 2,
        )
        fault.end()
        judge(306, "and back", wait_for(lambda: meds() == {0}, 10), True)
    net, going = lab.network("red", "172.20.5.0/24", lab.router("red")), [True]
    socks = [udp(lab.open_vm("red", net, "h0").ns) for _ in range(12)]

    def talk():
        while going:
            for sock in socks:
                sock.sendto(b"x", (OUTSIDE.ip, 7300))
            time.sleep(0.02)

    def carried():
        before = json.loads(sh("ip -j -s link show meshgate0", "g0"))[0]["stats64"]["rx"]["packets"]
        time.sleep(1)
        return json.loads(sh("ip -j -s link show meshgate0", "g0"))[0]["stats64"]["rx"]["packets"] - before

    lab.run("zone north g0 h0")  # or h0 would choose its gateway at random
    sink = udp("outside", OUTSIDE.ip, 7300)
    spawn(talk)
    time.sleep(1)
    judge(
        307,
        "packets before and after a drain",
        [wait_for(lambda: carried() > 30, 8), lab.run("drain g0").returncode, carried() < 15],
        [True, 0, True],
    )
    judge(306, "a drained one's MED", meds(), {25})
    lab.run("zone east g1 h0")
    before = lab.run("fleet").stdout
    lab.cloud.backup()
    lab.run("undrain g0")
    lab.run("zone west g1 h0")
    began = now()
    process = lab.cloud.nodes["g1"].process
    with lab.cloud.lock:
        lab.cloud.nodes["g1"].process = None
    os.kill(process.pid, signal.SIGTERM)
    process.wait()
    judge(307, "seconds of a stop", now() - began, lambda it: it < 10.5)
    lab.cloud.start("g1")
    lab.well("g1")
    lab.cloud.restore(1000)
    judge(
        307,
        "drains and zones after a restore",
        wait_for(lambda: lab.run("fleet").stdout == before and meds() == {25}, 15, 0.5),
        True,
    )
    going.clear()
    drain(sink)


play(lambda: Lab(hosts=3, gateways=2, proxy=True, cable=True))
