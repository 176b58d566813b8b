#!/usr/bin/env python3
"""Guests on every kind of network talk while nodes fail, guests move and tenants make edits that do not concern those talks.

    soak.py SEED SECONDS [restores] [harsh] [calm] [still]

`harsh` fails all nodes of a role at once. `calm` leaves the faults out, and `still` the moves.
It does not excuse a direct call that has the same port as one through the `ovn` balancer, nor UDP that leaves a member which fails its monitor.

It is a search, not a case. Each complaint is printed at once.
"""

import collections
import contextlib
import itertools
import os
import random
import selectors
import socket
import threading
import time

from rig.networks import ARGUMENTS, FLAT, Lab, in_vlan, now, open_socket, rig, sh, spawn, wait_for

from cloud import SERVER
from linux import children

ECHO, GATE, CLOSED = 7700, 7701, 7702
LBAAS = "/load-balancer/v2/lbaas"
counts, complaints, selector, lock = (
    collections.Counter(),
    collections.Counter(),
    selectors.DefaultSelector(),
    threading.RLock(),
)
talks, numbers, arrived, gates, marks = {}, itertools.count(), {}, {}, {}
quiet_since = [0.0]


def complain(kind, *details):
    complaints[kind] += 1
    if complaints[kind] < 40:
        print(f"{now():7.2f} COMPLAINT {kind}:", *details, flush=True)


def serve(end, ip="0.0.0.0"):
    def answer(data, peer, tos=-1):
        return data.strip() + f" {end.name} {peer[0]}:{peer[1]} {tos}\n".encode()

    def datagram(sock):
        data, notes, _, peer = sock.recvmsg(65536, 64)
        if not data:
            return
        number, step, sent = data.split()[:3]
        talk, port = talks.get(int(number)), sock.getsockname()[1]
        counts["datagrams"] += 1
        if (number, step) in arrived:
            complain("twice", talk, end.name, arrived[number, step], step)
        arrived[number, step] = end.name, now()
        if talk and end.name not in talk.names:
            complain("wrong receiver", talk, end.name)
        if now() - float(sent) > 5:
            complain("late", talk, now() - float(sent))
        if port == CLOSED or (port == GATE and float(sent) > max(gates[end.project]["shut"], quiet_since[0]) + 3):
            complain("passed without a rule", talk)
        sock.sendto(answer(data, peer, notes[0][2][0] >> 2), peer)

    def accept(listener):
        sock, peer = listener.accept()
        sock.setblocking(False)

        def read(sock):
            try:
                data = sock.recv(65536)
            except OSError:
                data = b""
            if data:
                sock.send(answer(data, peer))
            else:
                selector.unregister(sock)
                sock.close()

        selector.register(sock, 1, read)

    for port in (ECHO, GATE, CLOSED):
        sock = open_socket(end.ns)
        sock.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        sock.bind((ip, port))
        sock.setblocking(False)
        selector.register(sock, 1, datagram)
    sock = open_socket(end.ns, socket.SOCK_STREAM)
    sock.bind((ip, ECHO))
    sock.listen(256)
    sock.setblocking(False)
    selector.register(sock, 1, accept)


class Talk:
    def __init__(self, path, kind, port=None):
        self.path, self.kind, self.number, self.step = path, kind, next(numbers), 0
        self.source, self.address, targets, self.port, self.seen_as = path
        self.port, self.names = port or self.port, [it.name for it in targets]
        self.first, self.answered, self.waits, self.dead, self.began, self.last, self.tos = (
            None,
            -1,
            False,
            None,
            now(),
            set(),
            None,
        )
        self.sock = open_socket(self.source.ns, socket.SOCK_STREAM if kind == "tcp" else socket.SOCK_DGRAM)
        self.sock.setblocking(False)
        self.sock.connect_ex((self.address, self.port))
        self.local = self.sock.getsockname()[1]
        with lock:
            talks[self.number] = self
            selector.register(self.sock, 1, self.read)

    def __repr__(self):
        return f"<{self.kind} {self.source.name}:{self.local}>{self.address}:{self.port}={'|'.join(self.names)} of {self.began:.0f} {self.first}>"

    def fail(self, error):
        if self.kind == "tcp" and not self.dead and not isinstance(error, BlockingIOError):
            self.dead = repr(error)
            selector.unregister(self.sock)
            if self.first or isinstance(error, ConnectionError):
                complain("TCP ended", self, error)

    def send(self):
        if not self.waits and not self.dead:
            self.step += 1
            try:
                self.sock.send(
                    f"{self.number} {self.step} {now()} {'x' * (2500 if self.kind == 'big' else 1)}\n".encode()
                )
                self.waits = self.kind == "tcp"
            except OSError as error:
                self.fail(error)

    def read(self, sock):
        try:
            data = sock.recv(65536)
        except OSError as error:
            return self.fail(error)
        if not data:
            return self.fail(EOFError())
        number, step, sent, _, name, seen, tos = data.decode().split()
        counts["answers"] += 1
        if int(number) != self.number:
            return complain("another's answer", self, data[:30], name, seen)
        if name not in self.names or (self.seen_as and seen.split(":")[0] not in self.seen_as):
            complain("wrong answer", self, name, seen, self.seen_as)
        if step in self.last:
            complain("answer twice", self, step)
        self.last.add(step)
        self.last.discard(str(int(step) - 100))
        if self.first and self.first != (name, seen):
            complain("translation or member changed", self, name, seen)
        self.first, self.answered, self.waits, self.tos = (name, seen), float(sent), False, int(tos)

    def close(self):
        with lock:
            del talks[self.number]
            if not self.dead:
                selector.unregister(self.sock)
            self.sock.close()


def pump():
    for turn in itertools.count():
        end = now() + 0.02
        with lock:
            for talk in list(talks.values()):
                if talk.number % 12 == turn % 12:
                    talk.send()
            if turn % 1000 == 0:
                for key in [key for key, (_, at) in arrived.items() if at < now() - 30]:
                    del arrived[key]
        while now() < end:
            for key, _ in selector.select(0.01):
                with lock, contextlib.suppress(OSError):
                    if key.fileobj.fileno() >= 0:
                        key.data(key.fileobj)


class Soak(Lab):
    def __init__(self, seed):
        super().__init__(cable=True, hosts=4, gateways=2, key_lifetime=90)
        self.dice, self.movers, self.paths, self.undo, self.epochs = (
            random.Random(seed),
            [],
            [],
            [],
            itertools.count(1000),
        )
        api, public, self.groups, self.ends = self.api, self.guests.public, {}, {}
        for project in ("red", "green"):
            self.groups[project] = [api.create(project, "security_group")["id"] for _ in range(3)]
            for group, protocol in itertools.product(self.groups[project][:2], ("tcp", "udp")):
                self.rule(project, group, protocol, ECHO)
            gates[project] = {"shut": 0, "rule": None}
        self.policies = {}
        for mark in (10, 20):
            policy = api.must("POST", "/qos/policies", {"policy": {"shared": True}})["policy"]["id"]
            api.must("POST", f"/qos/policies/{policy}/dscp_marking_rules", {"dscp_marking_rule": {"dscp_mark": mark}})
            for way in ("egress", "ingress"):
                api.must(
                    "POST",
                    f"/qos/policies/{policy}/bandwidth_limit_rules",
                    {"bandwidth_limit_rule": {"max_kbps": mark * 500, "direction": way}},
                )
            self.policies[mark] = policy
        front, back = self.red.networks
        api.must("PUT", f"/networks/{back}", {"network": {"shared": True}})
        flat = self.network("red", "192.168.5.0/24", shared=True, **FLAT)
        vlan = self.network(
            "red", "192.168.5.0/24", **FLAT | {"provider:network_type": "vlan", "provider:segmentation_id": 100}
        )
        self.nets = [front, back, flat, vlan]

        def end(name, project, network, host=None, parent=None, tag=None, ip=None):
            more = dict(security_groups=self.groups[project][1:], ip=ip, by="admin")
            guest = self.vm(project, network, host, **more) if host else self.port(project, network, **more)
            guest.name, self.ends[name] = name, guest
            if parent:
                entry = {"port_id": guest.port, "segmentation_type": "vlan", "segmentation_id": tag}
                api.must("PUT", f"/trunks/{self.trunk}/add_subports", {"sub_ports": [entry]})
                in_vlan(guest, parent.ns, tag)
                sh(f"ip route add default via {guest.router_ip}", guest.ns)
            else:
                self.movers.append(guest)
            self.prompt(guest)
            serve(guest)
            return guest

        def floating(project, port=None):
            return api.create(project, "floatingip", floating_network_id=public, port_id=port)

        def path(source, target, address=None, seen=None, port=ECHO):
            targets = target if isinstance(target, list) else [target]
            self.paths.append((source, address or target.ip, targets, port, seen))

        def both(a, b):
            path(a, b, seen=[a.ip])
            path(b, a, seen=[b.ip])

        a, b, m = (
            end("a", "red", front, "h0", ip="192.168.0.10"),
            end("b", "red", back, "h1"),
            end("m", "red", front, "h2"),
        )
        twin, guest = (
            end("twin", "green", self.green.networks[0], "h0", ip="192.168.0.10"),
            end("guest", "green", back, "h3"),
        )
        pub, pub2 = end("pub", "red", public, "h1"), end("pub2", "green", public, "h2")
        f1, f2 = end("f1", "red", flat, "h0", ip="192.168.5.10"), end("f2", "green", flat, "h1", ip="192.168.5.11")
        v1, parent = end("v1", "red", vlan, "h2", ip="192.168.5.10"), end("parent", "red", front, "h3")
        self.trunk = api.create("red", "trunk", port_id=parent.port)["id"]
        sub, subv = (
            end("sub", "red", back, parent=parent, tag=7),
            end("subv", "red", vlan, parent=parent, tag=8, ip="192.168.5.11"),
        )
        metal, outside = self.machine("metal", "192.168.5.200"), self.guests.outside
        tagged = self.machine("trunked", "192.168.99.1")
        tagged.name, tagged.ip = "tagged", "192.168.5.200"
        in_vlan(tagged, "trunked", 100)
        for it in (metal, tagged):
            self.prompt(it)
            serve(it)
        serve(outside, SERVER)
        for pair in (
            (a, b),
            (a, m),
            (a, guest),
            (b, guest),
            (pub, pub2),
            (f1, f2),
            (f1, metal),
            (f2, metal),
            (v1, tagged),
            (subv, tagged),
            (subv, v1),
        ):
            both(*pair)
        for pair in ((sub, a), (sub, guest), (sub, parent), (pub, outside), (pub2, outside)):
            both(*pair)
        for tenant, sources in ((self.red, (a, m, sub, parent)), (self.green, (twin,))):
            info = api.must("GET", f"/routers/{tenant.router}")["router"]["external_gateway_info"]
            for source in sources:
                path(source, outside, seen=[info["external_fixed_ips"][0]["ip_address"]])
        path(a, pub2)
        self.floating = []
        for owner in (b, guest):
            self.floating.append(made := floating(owner.project, owner.port))
            path(owner, outside, seen=[address := made["floating_ip_address"]])
            for source in (outside, twin, a):
                path(source, owner, address)
        made = floating("red")
        for protocol in ("tcp", "udp"):
            body = dict(
                external_port=2222,
                internal_port=ECHO,
                internal_port_id=sub.port,
                internal_ip_address=sub.ip,
                protocol=protocol,
            )
            api.must("POST", f"/floatingips/{made['id']}/port_forwardings", {"port_forwarding": body}, "red")
        path(outside, sub, made["floating_ip_address"], port=2222)
        self.pools = []
        for provider in ("amphora", "ovn"):
            subnet = api.must("GET", f"/subnets?network_id={front}")["subnets"][0]["id"]
            made = self.lbaas("loadbalancer", vip_subnet_id=subnet, provider=provider)
            for protocol in ("TCP", "UDP"):
                listener = self.lbaas(
                    "listener", loadbalancer_id=made["id"], protocol=protocol, protocol_port=80, connection_limit=5000
                )["id"]
                self.pools.append(
                    pool := self.lbaas("pool", listener_id=listener, protocol=protocol, lb_algorithm="ROUND_ROBIN")[
                        "id"
                    ]
                )
                if "harsh" in ARGUMENTS:
                    self.lbaas(
                        "healthmonitor",
                        pool_id=pool,
                        type=protocol.replace("UDP", "UDP-CONNECT"),
                        delay=2,
                        timeout=1,
                        max_retries=1,
                        max_retries_down=10,
                    )
                for member in (m, b, sub) if "harsh" in ARGUMENTS else (m, b):
                    self.lbaas("member", f"pools/{pool}/", address=member.ip, protocol_port=ECHO)
            for source in (a, sub, guest):
                path(source, [m, b, sub], made["vip_address"], port=80)
            path(outside, [m, b, sub], floating("red", made["vip_port_id"])["floating_ip_address"], port=80)
        self.settle()

    def prompt(self, end):
        sh(
            "sysctl -qw net.ipv4.tcp_thin_linear_timeouts=1 net.ipv4.neigh.eth0.mcast_solicit=60 net.ipv4.tcp_rto_max_ms=1000",
            end.ns,
            check=False,
        )

    def lbaas(self, kind, under="", **body):
        return self.api.must("POST", f"{LBAAS}/{under}{kind}s", {kind: body}, "red")[kind]

    def rule(self, project, group, protocol, port):
        body = dict(
            security_group_id=group, direction="ingress", protocol=protocol, port_range_min=port, port_range_max=port
        )
        return self.api.create(project, "security_group_rule", **body)["id"]

    def edit_something(self):
        api, dice, n = self.api, self.dice, next(self.serial) % 200 + 20
        end = dice.choice(list(self.ends.values()))
        kinds = [
            "gate",
            "group",
            "qos",
            "pair",
            "route",
            "port",
            "subport",
            "member",
            "interface",
            "floating",
            "address",
        ]
        kind = dice.choice(kinds + ["undo"] * len(self.undo))
        print(f"{now():7.2f} edit {kind} {end.name}", flush=True)
        counts["edits"] += 1
        router = f"/routers/{self.red.router}"
        if kind == "gate":
            gate = gates[end.project]
            if gate["rule"]:
                api.must("DELETE", f"/security-group-rules/{gate['rule']}")
                gate.update(rule=None, shut=now())
            else:
                gate["shut"] = float("inf")
                gate["rule"] = self.rule(end.project, self.groups[end.project][2], "udp", GATE)
        elif kind == "group":
            groups = self.groups[end.project]
            self.edit(end, security_groups=[dice.choice(groups[:2]), groups[2]])
        elif kind == "qos":
            marks[end.name] = dice.choice([0, 10, 20])
            self.edit(end, qos_policy_id=self.policies.get(marks[end.name]))
        elif kind == "pair" and not end.name.startswith("pub"):
            self.edit(end, "admin", allowed_address_pairs=dice.choice([[], [{"ip_address": f"10.77.0.{n}"}]]))
        elif kind == "address" and not end.name.startswith("pub"):
            held = api.must("GET", f"/ports/{end.port}")["port"]["fixed_ips"]
            own = [it for it in held if it["ip_address"] == end.ip]
            self.edit(end, "admin", fixed_ips=own + [{"subnet_id": own[0]["subnet_id"]}] * (len(held) == 1))
        elif kind == "route":
            body = {
                "router": {"routes": [{"destination": f"10.8.{n}.0/24", "nexthop": self.ends[dice.choice("abm")].ip}]}
            }
            api.must("PUT", f"{router}/add_extraroutes", body)
            self.undo.append([("PUT", f"{router}/remove_extraroutes", body)])
        elif kind == "port":
            body = {
                "network_id": dice.choice([*self.nets, self.guests.public]),
                "project_id": end.project,
                "binding:host_id": dice.choice(self.cloud.hosts),
            }
            self.undo.append([("DELETE", "/ports/" + api.create("admin", "port", **body)["id"])])
        elif kind == "subport":
            port = api.create("red", "port", network_id=dice.choice(self.nets))["id"]
            body = {"sub_ports": [{"port_id": port, "segmentation_type": "vlan", "segmentation_id": n}]}
            api.must("PUT", f"/trunks/{self.trunk}/add_subports", body)
            self.undo.append([("PUT", f"/trunks/{self.trunk}/remove_subports", body), ("DELETE", f"/ports/{port}")])
        elif kind == "member":
            pool = dice.choice(self.pools)
            member = self.lbaas("member", f"pools/{pool}/", address=self.ends["parent"].ip, protocol_port=n, weight=0)[
                "id"
            ]
            self.undo.append([("DELETE", f"{LBAAS}/pools/{pool}/members/{member}")])
        elif kind == "interface":
            network = self.network("red", f"10.99.{n}.0/24")
            api.must("PUT", f"{router}/add_router_interface", body := {"subnet_id": self.subnet})
            self.undo.append([("PUT", f"{router}/remove_router_interface", body), ("DELETE", f"/networks/{network}")])
        elif kind == "floating":
            body = {"floatingip": {"qos_policy_id": self.policies.get(dice.choice([0, 10, 20]))}}
            api.must("PUT", f"/floatingips/{dice.choice(self.floating)['id']}", body)
        elif kind == "undo":
            for call in self.undo.pop(dice.randrange(len(self.undo))):
                print("        ", *call[:2], flush=True)
                api.must(*call)

    def fail(self, node):
        cloud, dice = self.cloud, self.dice
        how = dice.choice(
            ["kill", "pause", "cut", "half"] + ["reboot"] * (node in cloud.control) + ["deaf"] * (node in cloud.agents)
        )
        counts["faults"] += 1
        if how == "half":
            return cloud.cut(node, dice.sample(list(cloud.nodes), 5), dice.choice(["in", "out", "both"]))
        if how == "deaf":
            return cloud.cut(node, cloud.relays)
        return cloud.reboot(node, dice.choice(["intact", "empty"])) if how == "reboot" else getattr(cloud, how)(node)

    def disturb(self):
        cloud, dice = self.cloud, self.dice

        def guarded(work, *arguments):
            try:
                time.sleep(dice.random())
                work(*arguments)
            except Exception as error:
                complain("a step failed", repr(error)[:400])

        def edits():
            for _ in range(dice.randrange(6)):
                guarded(self.edit_something)

        roles = [cloud.relays, cloud.apis, cloud.hosts, cloud.hosts, cloud.gateways] + [cloud.stores] * all(
            map(cloud.healthy, cloud.stores)
        )
        threads = [spawn(edits)]
        for guest in dice.sample(self.movers, 0 if "still" in ARGUMENTS else dice.randrange(4)):
            host, how = (
                dice.choice([it for it in cloud.hosts if it != guest.host]),
                dice.choice(["prepared"] * 3 + ["called off", "bound first", "resumed first"]),
            )
            print(f"{now():7.2f} move {guest.name} {guest.host}>{host} {how}", flush=True)
            counts["moves"] += 1
            threads.append(spawn(guarded, self.guests.move, guest, host, how))
        for node in {dice.choice(it) for it in dice.sample(roles, 0 if "calm" in ARGUMENTS else dice.randrange(4))}:
            time.sleep(dice.random() * 0.8)
            self.fail(node)
        if "harsh" in ARGUMENTS:
            healthy = [
                it
                for it in dice.choice([cloud.stores, cloud.relays, cloud.apis, cloud.gateways, cloud.hosts])
                if cloud.healthy(it, 0.2)
            ]
            for node in healthy:
                (cloud.reboot if node == "g1" else dice.choice([cloud.kill, cloud.pause, cloud.cut]))(node)
        time.sleep(dice.choice([0.2, 1, 2, 4] + [8] * ("harsh" in ARGUMENTS)))
        cloud.heal()
        for thread in threads:
            thread.join()

    def restore(self):
        self.cloud.backup()
        undo, old_gates, old_marks = list(self.undo), {key: dict(it) for key, it in gates.items()}, dict(marks)
        self.disturb()
        time.sleep(self.dice.choice([1, 3]))
        for gate in gates.values():
            gate["shut"] = float("inf")
        if "calm" not in ARGUMENTS and self.dice.random() < 0.5:
            self.fail(self.dice.choice(self.cloud.hosts))
        if not wait_for(lambda: self.cloud.restore(next(self.epochs), check=False) == 0, 30, 1):
            complain("no restore")
        time.sleep(1)
        self.cloud.heal()
        self.undo = undo
        marks.clear()
        marks.update(old_marks)
        for project, gate in old_gates.items():
            gates[project] = gate | ({} if gate["rule"] else {"shut": now()})
        for guest in self.movers:
            self.guests.bind(guest, guest.host)

    def measure(self):
        sizes = {}
        for name, node in self.cloud.nodes.items():
            for pid in [node.process.pid, *children(node.process.pid)]:
                with contextlib.suppress(OSError), open(f"/proc/{pid}/statm") as file:
                    sizes.setdefault(name, []).append(
                        (int(file.read().split()[1]) // 256, len(os.listdir(f"/proc/{pid}/fd")))
                    )
            with open(f"{rig.LOGS}/{name}.{now():05.0f}.metrics", "w") as file:
                file.write(self.cloud.health(name, path="/metrics")[1])
        print(f"{now():7.2f} SIZES", sizes, sh("cd /run/cloud; du -sk */", check=False).split(), flush=True)

    def drops(self):
        lines = [
            (name, line.split())
            for name in self.cloud.agents
            for line in self.cloud.health(name, path="/metrics")[1].splitlines()
        ]
        return collections.Counter(
            {
                (name, it[0].split('"')[1]): float(it[-1])
                for name, it in lines
                if it and "drop" in it[0] and '"' in it[0]
            }
        )

    def judge(self, lasting):
        quiet_since[0] = since = now()
        time.sleep(1)
        fresh = [Talk(path, kind) for path in self.paths for kind in ("tcp", "udp")]

        def stuck():
            return [it for it in lasting + fresh if it.answered < since + 1]

        if not wait_for(lambda: not stuck(), 8):
            before = self.drops()
            time.sleep(2)
            print(
                f"{now():7.2f} SLOW",
                len(stuck()),
                stuck()[:8],
                dict(self.drops() - before),
                {it.name: it.host for it in self.movers},
                flush=True,
            )
            if not wait_for(lambda: not stuck(), 12):
                complain("stuck", len(stuck()), stuck()[:12])
                print(self.cloud.command("status", check=False).stdout[-600:])
        took = now() - since

        def unmarked():
            inside = [it for it in lasting if it.kind == "udp" and it.address.startswith("192") and it.answered > since]
            return [(it, it.tos) for it in inside if it.tos != marks.get(it.source.name, 0)]

        def down():
            ports = {it["id"]: it for it in self.api.must("GET", "/ports")["ports"]}
            wrong = [it.name for it in self.movers if ports[it.port]["binding:host_id"] != it.host]
            return wrong + [name for name, it in self.ends.items() if ports[it.port]["status"] != "ACTIVE"]

        if not wait_for(lambda: not unmarked(), 4):
            complain("wrong mark", unmarked()[:4], marks)
        if not wait_for(lambda: not down(), 8, 0.5):
            complain("not ACTIVE", down())
        time.sleep(max(0, since + 3.6 - now()))
        for talk in [it for it in stuck() if it in lasting]:
            talk.close()
            lasting[lasting.index(talk)] = Talk(talk.path, talk.kind)
        for talk in fresh:
            talk.waits = True
        time.sleep(0.1)
        for talk in fresh:
            talk.close()
        print(f"{now():7.2f} ROUND took {took:.1f}", dict(counts), dict(complaints), flush=True)


def case():
    soak = Soak(int(ARGUMENTS[0]))
    spawn(pump)
    lasting = [Talk(path, kind) for path in soak.paths for kind in ("tcp", "udp", "big")]
    for path in soak.paths:
        if path[3] == ECHO and path[2][0].name in soak.ends:
            Talk(path, "udp", GATE)
            Talk(path, "udp", CLOSED)
    soak.judge(lasting)
    for turn in itertools.count():
        if turn % 10 == 0:
            soak.measure()
        if now() > int(ARGUMENTS[1]) or os.path.exists(f"{rig.LOGS}/stop"):
            break
        quiet_since[0] = float("inf")
        soak.restore() if "restores" in ARGUMENTS else soak.disturb()
        soak.judge(lasting)
        for event in [it for it in soak.record.events if it["e"] == "exit" and not it.get("told")]:
            event["told"] = True
            complain("a process ended", event)
    soak.measure()
    return complaints, f"{dict(counts)} {dict(complaints)}"


if __name__ == "__main__":
    rig.main(case)
