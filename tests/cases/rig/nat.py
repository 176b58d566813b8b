"""A small cloud with one tenant, an outside that says whom it sees, and a stand-in for Nova, libvirt and QEMU.

A guest is a network namespace. Each NIC reaches a TAP on its host, which is held and pumped as QEMU does it. Each run is
a process with a report in the form of docs/operating/hypervisors.md, as the hook writes it.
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
import sys
import threading
import time
import uuid

import rig

from cloud import CALLER, NO_IPV6, OTHER_SERVER, POOL, SERVER  # noqa: F401
from guests import PROMPT_TCP
from linux import Incomplete, inside, mac_bytes, now, open_socket, sh, spawn, wait_for  # noqa: F401

ECHO = 7000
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


def serve(ns, address, port=ECHO, seen=None):
    """Answers each datagram or line with that text and the address that it came from."""

    def datagrams(sock):
        while True:
            with contextlib.suppress(OSError):
                data, peer = sock.recvfrom(65536)
                if seen is not None:
                    seen.append((now(), data, peer))
                sock.sendto(data + f" {peer[0]}:{peer[1]}".encode(), peer)

    def lines(connection, peer):
        with connection, contextlib.suppress(OSError):
            for line in connection.makefile("rb"):
                connection.sendall(line.strip() + f" {peer[0]}:{peer[1]}\n".encode())

    def accept(sock):
        while True:
            spawn(lines, *sock.accept())

    udp, tcp = open_socket(ns), open_socket(ns, socket.SOCK_STREAM)
    udp.bind((address, port))
    tcp.bind((address, port))
    tcp.listen(1024)
    spawn(datagrams, udp)
    spawn(accept, tcp)
    return udp


class Talk:
    """One socket. `ask` gives the address from which its peer sees it, or None."""

    def __init__(self, ns, protocol, to=(SERVER, ECHO), source=("", 0)):
        self.protocol, self.to, self.id, self.count, self.buffer, self.error = protocol, to, next(_serial), 0, b"", None
        self.sock = open_socket(ns, socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM)
        self.sock.bind(source)
        self.sock.setblocking(False)
        if protocol == "tcp":
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sock.connect_ex(to)

    def ask(self, limit=3.0, to=None):
        self.count += 1
        word, end, sent = f"{self.id}.{self.count}".encode(), now() + limit, False
        while now() < end:
            try:
                if self.protocol == "udp":
                    self.sock.sendto(word, to or self.to)
                elif not sent and self._is_ready(select.POLLOUT):
                    sent = self.sock.send(word + b"\n")
                while (sent or self.protocol == "udp") and self._is_ready(select.POLLIN):
                    if not (data := self.sock.recv(65536)):
                        raise ConnectionResetError
                    *answers, self.buffer = (self.buffer + data + b"\n" * (self.protocol == "udp")).split(b"\n")
                    for answer in answers:
                        if answer.split()[0] == word:
                            return answer.split()[-1].decode()
            except OSError as error:
                self.error = error
                if self.protocol == "tcp":
                    return None
                time.sleep(0.2)
        return None

    def _is_ready(self, event):
        poll = select.poll()
        poll.register(self.sock, event)
        return poll.poll(200)

    def close(self):
        self.sock.close()


def compare(talks, before, may_end=False):
    """A case's verdict on connections that were seen from the addresses `before`."""
    after = [talk.ask(5) for talk in talks]
    ended = [talk.protocol for talk, seen in zip(talks, after, strict=False) if not seen]
    changed = [f"{a} became {b}" for a, b in zip(before, after, strict=False) if b and a != b]
    return changed or ended and not may_end, f"of {len(talks)} connections {len(ended)} ended {ended}, and {len(changed)} got a second translation {changed[:2]}"


class Nic:
    def __init__(self, vm, port):
        """If the port has a key "bridge", the guest has its address on a bridge with that MAC."""
        self.port, self.name, self.ip = port["id"], f"eth{next(_serial)}", port["fixed_ips"][0]["ip_address"]
        self.mac, self.device, self.vm = port["mac_address"], f"tap{port['id'][:11]}", vm
        self.guest_side, self.host_side, self.lock = open_tap(self.name, vm.ns), None, threading.Lock()
        subnet, upper = self.ip.split(".")[2], self.name
        sh(f"ip link set {self.name} address {self.mac} mtu 1370 up", vm.ns)
        if "bridge" in port:
            upper = f"br{self.name}"
            sh(f"ip link add {upper} address {port['bridge']} mtu 1370 up type bridge; ip link set {self.name} master {upper}", vm.ns)
        sh(f"""ip addr add {self.ip}/24 dev {upper}
            sysctl -qw net.ipv4.neigh.{upper}.retrans_time_ms=200 net.ipv4.neigh.{upper}.mcast_solicit=100
            ip route add default via 192.168.{subnet}.1 metric 1{subnet}
            ip route add default via 192.168.{subnet}.1 table 1{subnet}; ip rule add from {self.ip} table 1{subnet} || true""", vm.ns)
        spawn(self._pump)

    def _pump(self):
        while self.guest_side is not None:
            poll = select.poll()
            for file in filter(None, (self.guest_side, self.host_side)):
                poll.register(file, select.POLLIN)
            poll.poll(20)
            with self.lock:
                for source, target in ((self.guest_side, self.host_side), (self.host_side, self.guest_side)):
                    with contextlib.suppress(OSError):
                        while source and (frame := os.read(source, 65536)):
                            if target:
                                os.write(target, frame)

    def connect(self, file, announce=False):
        with self.lock:
            self.host_side = file
        if announce:
            self._announce(file, (0,))
            spawn(self._announce, file, (0.05, 0.15, 0.25, 0.35))

    def _announce(self, file, pauses):
        mac = mac_bytes(self.mac)
        for pause in pauses:
            time.sleep(pause)
            with self.lock, contextlib.suppress(OSError):
                if self.host_side == file:
                    os.write(file, b"\xff" * 6 + mac + bytes.fromhex("80350001080006040003") + mac + bytes(4) + mac + bytes(22))

    def remove(self):
        with self.lock:
            os.close(self.guest_side)
            self.guest_side = self.host_side = None


class Run:
    """One QEMU process, with its TAPs."""

    def __init__(self, vm, host, parent=None):
        node, self.host, self.taps = vm.cloud.nodes[host], host, {}
        self.life = parent.life if parent else random.randrange(2, (1 << 24) - 1)
        self.name = f"{host}.{self.life:06x}.{random.getrandbits(64):016x}"
        self.process = subprocess.Popen(["sleep", "infinity"])
        ticks = int(pathlib.Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()[19])
        report = {
            "run": self.name,
            "start": {"from": parent.name} if parent else "booted",
            "process": {"pid": self.process.pid, "start": ticks - node.booted * os.sysconf("SC_CLK_TCK")},
            "devices": [{"name": nic.device, "ifindex": self.add(nic)} for nic in vm.nics],
            "server": vm.uuid,
        }
        draft = pathlib.Path(node.reports, f"{self.name}.draft")
        draft.write_text(json.dumps(report))
        draft.rename(draft.with_suffix(".json"))

    def add(self, nic):
        self.taps[nic] = open_tap(nic.device, self.host)
        sh(f"ip link set {nic.device} address fe{nic.mac[2:]} up", self.host)
        with inside(self.host):
            return socket.if_nametoindex(nic.device)

    def drop(self, nic):
        if nic.host_side == self.taps[nic]:
            nic.connect(None)
        os.close(self.taps.pop(nic))
        wait_for(lambda: not sh(f"ip link show {nic.device}", self.host, check=False), 5, 0.02)

    def end(self):
        for nic in list(self.taps):
            self.drop(nic)
        self.process.kill()
        self.process.wait()


class Vm:
    def __init__(self, lab, host, *ports):
        self.lab, self.cloud, self.api, self.uuid = lab, lab.cloud, lab.api, str(uuid.uuid4())
        self.ports, self.nics, self.run, self.paused, self.host = list(ports), [], None, False, host
        for port in ports:
            self.claim(port)
        self.boot()

    def claim(self, port):
        self.lab.edit_port(port, device_id=self.uuid, device_owner="compute:nova", **{"binding:host_id": self.host})

    def disown(self, port):
        self.lab.edit_port(port, device_id="", device_owner="", **{"binding:host_id": ""})

    def rebind(self, host):
        """A resize, an evacuation or an unshelve; with "" a shelve."""
        self.host = host
        for port in self.ports:
            self.lab.edit_port(port, **{"binding:host_id": host})

    def boot(self):
        self.stop()
        self.ns, self.paused = f"vm{next(_serial)}", False
        sh(f"ip netns add {self.ns}")
        sh(f"{NO_IPV6}; {PROMPT_TCP}; sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0; ip link set lo up", self.ns)
        self.nics = [Nic(self, port) for port in self.ports]
        self._run_in(Run(self, self.host), announce=False)

    def stop(self):
        if self.run:
            self.run.end()
        for nic in self.nics:
            nic.remove()
        self.run, self.nics = None, []

    def delete(self):
        self.stop()
        for port in self.ports:
            self.disown(port)

    def _run_in(self, run, announce=True):
        self.run, self.host = run, run.host
        for nic in self.nics:
            nic.connect(None if self.paused else run.taps[nic], announce and not self.paused)

    def _hold(self):
        for nic in self.nics:
            nic.connect(None)

    def pause(self):
        self.paused = True
        self._hold()

    def unpause(self):
        self.paused = False
        self._run_in(self.run)

    def save(self):
        self.run.end()

    def resume(self):
        self._run_in(Run(self, self.host, self.run))

    def prepare(self, host):
        for port in self.ports:
            write = self.api.insist("POST", f"/ports/{port['id']}/bindings", {"binding": {"host": host}})
            need(write.ok, f"preparing a move got {write.status}: {write.body}")
        run = Run(self, host, self.run)
        time.sleep(1.3)
        return run

    def switch(self, run):
        self._hold()
        time.sleep(0.03)
        self._run_in(run)

    def activate(self, old):
        for port in self.ports:
            self.api.must("PUT", f"/ports/{port['id']}/bindings/{self.host}/activate")
            self.api.insist("DELETE", f"/ports/{port['id']}/bindings/{old}")

    def call_off(self, host):
        for port in self.ports:
            self.api.insist("DELETE", f"/ports/{port['id']}/bindings/{host}")

    def migrate(self, host):
        """As Nova does it. QEMU sends nothing for a guest that is paused."""
        old = self.run
        self.switch(self.prepare(host))
        old.end()
        time.sleep(0.2)
        self.activate(old.host)

    def plug(self, port):
        self.claim(port)
        self.ports.append(port)
        nic = Nic(self, port)
        self.nics.append(nic)
        self.run.add(nic)
        nic.connect(None if self.paused else self.run.taps[nic])
        return nic

    def unplug(self, port):
        nic = self.nics.pop(self.ports.index(port))
        self.ports.remove(port)
        self.run.drop(nic)
        nic.remove()
        self.disown(port)

    def talk(self, protocol, to=(SERVER, ECHO), nic=0, port=0):
        return Talk(self.ns, protocol, to, (self.nics[nic].ip, port))

    def seen_as(self, protocol, limit=3.0, **more):
        with contextlib.closing(self.talk(protocol, **more)) as talk:
            return talk.ask(limit)

    def wait_until_active(self):
        for port in self.ports:
            need(wait_for(lambda: self.lab.status_of(port) == "ACTIVE", 30), "a port did not turn ACTIVE")
        return self


class Lab:
    """The project red has a router with two subnets. Its group lets everything out, and ports 5000 to 7000 in."""

    def __init__(self, **layout):
        self.world = rig.World(tenants=False, **{"hosts": 2, "gateways": 2, "hold_down": 1200, **layout})
        self.cloud, self.api, self.seen = self.world.cloud, self.world.api, []
        api, self.networks = self.api, []
        sh(PROMPT_TCP, "outside")
        self.servers = {address: serve("outside", address, seen=self.seen) for address in (SERVER, OTHER_SERVER)}
        self.public = api.create("admin", "network", name="public", **{"router:external": True})["id"]
        api.create("admin", "subnet", network_id=self.public, cidr=POOL, ip_version=4, enable_dhcp=False)
        router = api.create("red", "router", external_gateway_info={"network_id": self.public})
        self.router, self.router_address = router["id"], router["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
        for subnet in range(2):
            self.networks.append(api.create("red", "network")["id"])
            made = api.create("red", "subnet", network_id=self.networks[-1], cidr=f"192.168.{subnet}.0/24", ip_version=4)
            api.must("PUT", f"/routers/{self.router}/add_router_interface", {"subnet_id": made["id"]}, "red")
        self.group = api.create("red", "security_group", name="guests")["id"]
        for protocol in ("tcp", "udp"):
            api.create("red", "security_group_rule", security_group_id=self.group, direction="ingress", protocol=protocol,
                       port_range_min=5000, port_range_max=7000)

    def add_inner_network(self):
        """A third subnet, behind a router that has only a static route to the first. Returns its number."""
        api = self.api
        inner = api.create("red", "router")["id"]
        self.networks.append(api.create("red", "network")["id"])
        subnet = api.create("red", "subnet", network_id=self.networks[2], cidr="192.168.2.0/24", ip_version=4)
        link = api.create("red", "port", network_id=self.networks[1], fixed_ips=[{"ip_address": "192.168.1.250"}])
        for interface in ({"subnet_id": subnet["id"]}, {"port_id": link["id"]}):
            api.must("PUT", f"/routers/{inner}/add_router_interface", interface, "red")
        for router, destination, hop in ((inner, "0.0.0.0/0", "192.168.1.1"), (self.router, "192.168.2.0/24", "192.168.1.250")):
            api.must("PUT", f"/routers/{router}", {"router": {"routes": [{"destination": destination, "nexthop": hop}]}}, "red")
        return 2

    def port(self, subnet=0, **more):
        return self.api.create("red", "port", **{"network_id": self.networks[subnet], "security_groups": [self.group], **more})

    def edit_port(self, port, **attributes):
        return self.api.must("PUT", f"/ports/{port['id']}", {"port": attributes})

    def status_of(self, port):
        return self.api.must("GET", f"/ports/{port['id']}")["port"]["status"]

    def vm(self, host, *ports):
        return Vm(self, host, *(ports or [self.port()])).wait_until_active()

    def floating_ip(self, port=None):
        return self.api.create("red", "floatingip", floating_network_id=self.public, port_id=port and port["id"])

    def associate(self, floating, port):
        self.api.must("PUT", f"/floatingips/{floating['id']}", {"floatingip": {"port_id": port and port["id"]}}, "red")

    def reboot(self, host, disk="intact"):
        fault = self.cloud.reboot(host, disk)
        sh(f"rm -f {self.cloud.nodes[host].reports}/*")
        return fault

    def metrics(self, node, *words):
        """Those that are not zero, and have one of the words in their name."""
        lines = (it.rsplit(" ", 1) for it in self.cloud.health(node, 2, "/metrics")[1].splitlines() if it and it[0] != "#")
        return {name.removeprefix("meshgate_agent_"): float(value) for name, value in lines if float(value) and any(it in name for it in words)}

    def drops(self, *nodes):
        total = {}
        for node in nodes:
            for name, value in self.metrics(node, "reason=").items():
                reason = name.split('reason="')[1].split('"')[0]
                total[reason] = total.get(reason, 0) + int(value)
        return total


def make_lab(**layout):
    """With the word `previous`, all nodes run MG_LAST. With `old=h1,g0`, only those agents do."""
    if "previous" in sys.argv:
        layout["programs"] = os.environ["MG_LAST"]
    old = [name for word in sys.argv if word.startswith("old=") for name in word[4:].split(",")]
    lab = Lab(**layout)
    for name in old:
        lab.cloud.nodes[name].bin = os.environ["MG_LAST"]
        lab.cloud.kill(name).end()
        need(wait_for(lambda name=name: lab.cloud.healthy(name), 20), f"{name} did not start")
    return lab


def carrier(lab, talk):
    """The gateway by which that socket's datagrams leave."""

    def counts():
        return {it: int(sh("grep meshgate0 /proc/net/dev", it).split()[2]) for it in lab.cloud.gateways}

    before = counts()
    for _ in range(20):
        talk.ask()
    after = counts()
    return max(after, key=lambda it: after[it] - before[it])


def watch(talk, until, history):
    """Keeps a socket sending, and notes each change in how it is seen."""
    while now() < until:
        seen = talk.ask(1)
        if not history or history[-1][1] != seen:
            history.append((round(now()), seen))
            say(f"seen as {seen}")
        time.sleep(0.2)
