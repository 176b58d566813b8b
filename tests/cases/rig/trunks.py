"""A cloud with a shared network, and a stand-in for Nova and QEMU whose guests have trunks.

Each port's interface is a TAP in a namespace of its own. A VM joins them to one TAP on its host, and tags the frames.
"""

import contextlib
import fcntl
import itertools
import json
import os
import pathlib
import random
import select
import socket
import struct
import subprocess
import threading
import time
import uuid

import rig

from cloud import CALLER, NO_IPV6, OTHER_SERVER, POOL, SERVER  # noqa: F401
from guests import PROMPT_TCP
from linux import Incomplete, inside, mac_bytes, now, open_socket, sh, spawn, wait_for

ECHO, LBAAS = 7000, "/load-balancer/v2/lbaas"
_serial = itertools.count(1)


def say(text):
    print(f"{now():7.2f} {text}", flush=True)


def need(condition, why):
    if not condition:
        raise Incomplete(why)
    return condition


def open_tap(name, ns):
    with inside(ns):
        file = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(file, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x1002))
    return file


def serve(ns, name, address="0.0.0.0", port=ECHO, seen=None):
    """Answers each datagram or line with that text, its own name, and the address that it came from."""

    def answer(data, peer):
        if seen is not None:
            seen.append((now(), name, data.split()[0].decode(), peer))
        return data.strip() + f" {name} {peer[0]}:{peer[1]}\n".encode()

    def datagrams():
        while True:
            with contextlib.suppress(OSError):
                data, peer = udp.recvfrom(65536)
                if data:
                    udp.sendto(answer(data, peer), peer)

    def lines(connection, peer):
        with connection, contextlib.suppress(OSError):
            for line in connection.makefile("rb"):
                connection.sendall(answer(line, peer))

    def accept():
        while True:
            spawn(lines, *tcp.accept())

    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    udp, tcp = (open_socket(ns, kind, family) for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM))
    udp.bind((address, port))
    tcp.bind((address, port))
    tcp.listen(1024)
    spawn(datagrams)
    spawn(accept)


class Talk:
    """One socket. `ask` gives the name of who answers, and the address from which that sees it, or None."""

    def __init__(self, ns, protocol, to=(SERVER, ECHO), source=("", 0)):
        self.protocol, self.id, self.count, self.buffer, self.error = protocol, next(_serial), 0, b"", None
        family = socket.AF_INET6 if ":" in to[0] else socket.AF_INET
        self.sock = open_socket(ns, socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM, family)
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.sock.bind(source)
        self.sock.setblocking(False)
        self.sock.connect_ex(to)

    def ask(self, limit=3.0, size=0):
        end, words = now() + limit, []
        while now() < end:
            try:
                if self.protocol == "udp" or not words and self._is_ready(select.POLLOUT):
                    self.count += 1
                    words.append(f"{self.id}.{self.count}".encode())
                    self.sock.send(words[-1] + b" " + b"x" * size + b"\n")
                while words and self._is_ready(select.POLLIN):
                    if not (data := self.sock.recv(65536)):
                        raise ConnectionResetError
                    *answers, self.buffer = (self.buffer + data).split(b"\n")
                    for answer in answers:
                        if not answer.startswith(f"{self.id}.".encode()):
                            self.error = f"another socket's answer {answer[:20]}"
                        if answer.split()[0] in words:
                            return tuple(answer.decode().split()[-2:])
            except OSError as error:
                if self.protocol == "tcp":
                    self.error = self.error or repr(error)
                    return None
                time.sleep(0.2)
        return None

    def _is_ready(self, event):
        poll = select.poll()
        poll.register(self.sock, event)
        return poll.poll(250)

    def close(self):
        self.sock.close()


def call(ns, protocol, to=(SERVER, ECHO), source=("", 0), limit=3.0, size=0):
    with contextlib.closing(Talk(ns, protocol, to, source)) as talk:
        return talk.ask(limit, size)


class Nic:
    """A port, and the guest's interface for it."""

    def __init__(self, lab, name, subnet=0, project="red", **more):
        more.setdefault("security_groups", [lab.groups[project]])
        port = lab.api.create(project, "port", network_id=lab.networks[subnet], **more)
        self.name, self.ns, self.project, self.id = name, name, project, port["id"]
        self.ip, self.mac = port["fixed_ips"][0]["ip_address"], port["mac_address"]
        sh(f"ip netns add {name}")
        sh(f"{NO_IPV6}; {PROMPT_TCP}; ip link set lo up", name)
        self.file = open_tap("eth0", name)
        sh(f"""ip link set eth0 address {self.mac} mtu 1370 up; ip addr add {self.ip}/24 dev eth0
            sysctl -qw net.ipv4.neigh.eth0.retrans_time_ms=200 net.ipv4.neigh.eth0.mcast_solicit=200
            sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth0.rp_filter=0 net.ipv4.tcp_retries2=200
            ip route add default via 192.168.{subnet}.1""", name)
        serve(name, name, seen=lab.seen)


class Run:
    """One QEMU process, with its TAP."""

    def __init__(self, vm, host, parent=None):
        node, self.host, self.device = vm.lab.cloud.nodes[host], host, f"tap{vm.parent.id[:11]}"
        self.life = parent.life if parent else random.randrange(2, (1 << 24) - 1)
        self.name = f"{host}.{self.life:06x}.{random.getrandbits(64):016x}"
        self.process = subprocess.Popen(["sleep", "infinity"])
        ticks = int(pathlib.Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()[19])
        self.file = open_tap(self.device, host)
        sh(f"ip link set {self.device} address fe{vm.parent.mac[2:]} up", host)
        with inside(host):
            index = socket.if_nametoindex(self.device)
        report = {
            "run": self.name,
            "start": {"from": parent.name} if parent else "booted",
            "process": {"pid": self.process.pid, "start": ticks - node.booted * os.sysconf("SC_CLK_TCK")},
            "devices": [{"name": self.device, "ifindex": index}],
            "server": vm.uuid,
        }
        draft = pathlib.Path(node.reports, f"{self.name}.draft")
        draft.write_text(json.dumps(report))
        draft.rename(draft.with_suffix(".json"))

    def end(self):
        os.close(self.file)
        wait_for(lambda: not sh(f"ip link show {self.device}", self.host, check=False), 5, 0.02)
        self.process.kill()
        self.process.wait()


class Vm:
    def __init__(self, lab, host, parent, *subports):
        self.lab, self.api, self.uuid, self.parent = lab, lab.api, str(uuid.uuid4()), parent
        self.nics, self.lock, self.file, self.trunk = {0: parent}, threading.Lock(), None, None
        self.path = f"/ports/{parent.id}"
        for subport in subports:
            self.add(subport)
        self.edit(device_id=self.uuid, device_owner="compute:nova", **{"binding:host_id": host})
        self.run = Run(self, host)
        self.file = self.run.file
        spawn(self._pump)

    def edit(self, **attributes):
        self.api.must("PUT", self.path, {"port": attributes})

    def add(self, nic):
        self.trunk = self.trunk or self.api.create(nic.project, "trunk", port_id=self.parent.id)["id"]
        entry = {"port_id": nic.id, "segmentation_type": "vlan", "segmentation_id": max(self.nics) + 1}
        self.api.must("PUT", f"/trunks/{self.trunk}/add_subports", {"sub_ports": [entry]}, nic.project)
        self.nics = self.nics | {entry["segmentation_id"]: nic}

    def _pump(self):
        while True:
            poll = select.poll()
            for file in filter(None, (self.file, *(nic.file for nic in self.nics.values()))):
                poll.register(file, select.POLLIN)
            ready = dict(poll.poll(20))
            with self.lock:
                for vlan, nic in self.nics.items():
                    tag = struct.pack("!HH", 0x8100, vlan) if vlan else b""
                    with contextlib.suppress(OSError):
                        while nic.file in ready and (frame := os.read(nic.file, 65536)):
                            if self.file:
                                os.write(self.file, frame[:12] + tag + frame[12:])
                with contextlib.suppress(OSError, KeyError):
                    while self.file in ready and (frame := os.read(self.file, 65536)):
                        if frame[12:14] == b"\x81\x00":
                            os.write(self.nics[int.from_bytes(frame[14:16]) & 0xFFF].file, frame[:12] + frame[16:])
                        else:
                            os.write(self.parent.file, frame)

    def hold(self):
        with self.lock:
            self.file = None

    def switch(self, run):
        """The guest goes on in that process, which announces it. Returns the one that it has left."""
        self.hold()
        time.sleep(0.03)
        old, self.run = self.run, run
        self._announce(run, (0,))
        self.file = run.file
        spawn(self._announce, run, (0.05, 0.15, 0.25, 0.35))
        return old

    def _announce(self, run, pauses):
        mac = mac_bytes(self.parent.mac)
        rarp = b"\xff" * 6 + mac + bytes.fromhex("80350001080006040003") + mac + bytes(4) + mac + bytes(22)
        for pause in pauses:
            time.sleep(pause)
            with self.lock, contextlib.suppress(OSError):
                if self.run is run and (self.file or not pause):
                    os.write(run.file, rarp)

    def prepare(self, host):
        self.api.must("POST", f"{self.path}/bindings", {"binding": {"host": host}})
        run = Run(self, host, self.run)
        time.sleep(1.3)
        return run

    def activate(self, old):
        self.api.must("PUT", f"{self.path}/bindings/{self.run.host}/activate")
        self.unbind(old)

    def unbind(self, host):
        self.api.must("DELETE", f"{self.path}/bindings/{host}")

    def migrate(self, host):
        old = self.switch(self.prepare(host))
        old.end()
        time.sleep(0.2)
        self.activate(old.host)

    def statuses(self):
        found = [self.api.must("GET", f"/ports/{nic.id}")["port"]["status"] for nic in self.nics.values()]
        return found + ([self.api.must("GET", f"/trunks/{self.trunk}")["trunk"]["status"]] if self.trunk else [])

    def wait_until_active(self):
        need(wait_for(lambda: set(self.statuses()) == {"ACTIVE"}, 30), "a port did not turn ACTIVE")
        return self


class Lab:
    """Red has a router with three subnets, and shares the first two networks with green."""

    def __init__(self, **layout):
        self.world = rig.World(tenants=False, **{"hosts": 3, "gateways": 2, "hold_down": 1200, **layout})
        self.cloud, self.api, self.seen, self.networks, self.subnets = self.world.cloud, self.world.api, [], [], []
        api = self.api
        sh(f"{PROMPT_TCP}; sysctl -qw net.ipv4.tcp_retries2=200", "outside")
        serve("outside", "outside", SERVER, seen=self.seen)
        self.public = api.create("admin", "network", name="public", **{"router:external": True})["id"]
        api.create("admin", "subnet", network_id=self.public, cidr=POOL, ip_version=4, enable_dhcp=False)
        router = api.create("red", "router", external_gateway_info={"network_id": self.public})
        self.router = router["id"]
        self.router_address = router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
        for number in range(3):
            self.networks.append(api.create("red", "network")["id"])
            made = api.create("red", "subnet", network_id=self.networks[-1], cidr=f"192.168.{number}.0/24", ip_version=4)
            self.subnets.append(made["id"])
            api.must("PUT", f"/routers/{self.router}/add_router_interface", {"subnet_id": made["id"]}, "red")
        for network in self.networks[:2]:
            api.must("POST", "/rbac-policies", {"rbac_policy": {
                "object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": "green",
            }}, "red")
        self.groups = {project: self.group(project) for project in ("red", "green")}

    def group(self, project, stateful=True):
        """It lets everything out. A stateful one lets ports 5000 to 7000 in, and a stateless one all but 7001."""
        group = self.api.create(project, "security_group", stateful=stateful)["id"]
        for protocol in ("tcp", "udp"):
            for low, high in [(5000, 7000)] if stateful else [(1, 7000), (7002, 65535)]:
                self.api.create(project, "security_group_rule", security_group_id=group, direction="ingress",
                                protocol=protocol, port_range_min=low, port_range_max=high)
        return group

    def vm(self, host, *nics):
        return Vm(self, host, *nics).wait_until_active()

    def floating_ip(self, port=None, project="red"):
        return self.api.create(project, "floatingip", floating_network_id=self.public, port_id=port)

    def lbaas(self, project, path, **attributes):
        kind = path.split("/")[-1][:-1]
        return self.api.must("POST", f"{LBAAS}/{path}", {kind: attributes}, project)[kind]

    def balancer(self, project, members, provider="amphora", protocols=("TCP", "UDP"), subnet=0, **pool_has):
        """Returns it, with its floating IP as "public" and its pools' ids as "pools"."""
        made = self.lbaas(project, "loadbalancers", vip_subnet_id=self.subnets[subnet], provider=provider)
        for protocol in protocols:
            listener = self.lbaas(project, "listeners", loadbalancer_id=made["id"], protocol=protocol, protocol_port=80)
            wanted = {"protocol": protocol, "lb_algorithm": "ROUND_ROBIN", **pool_has}
            pool = self.lbaas(project, "pools", listener_id=listener["id"], **wanted)["id"]
            made["pools"].append(pool)
            made["listeners"].append(listener["id"])
            for nic in members:
                self.lbaas(project, f"pools/{pool}/members", address=nic.ip, protocol_port=ECHO)
        return made | {"public": self.floating_ip(made["vip_port_id"], project)["floating_ip_address"]}

    def drops(self, *nodes):
        total = {}
        for node in nodes or self.cloud.agents:
            for line in self.cloud.health(node, 2, "/metrics")[1].splitlines():
                if 'reason="' in line and (count := int(float(line.split()[-1]))):
                    total[f"{node} " + line.split('reason="')[1].split('"')[0]] = count
        return total

    def drops_in(self, seconds):
        before = self.drops()
        time.sleep(seconds)
        return {key: count - before.get(key, 0) for key, count in self.drops().items() if count > before.get(key, 0)}
