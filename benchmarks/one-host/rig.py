"""A cluster in namespaces of its own, and the pieces that the measurements build on."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import time
import urllib.request
import uuid
from pathlib import Path

# An emulated VM's report that it has booted, in its first run.
BOOTED = bytes(7) + b"\x01" + struct.pack("!I", 1)
HERE = Path(__file__).resolve().parent


def until(holds, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"still waiting until {what}")
        time.sleep(0.01)


class Agent:
    """A running agent, whose command line says where to find it."""

    def __init__(self, command, pid):
        self.command, self.pid = command, pid

    def flag(self, name):
        return self.command[self.command.index(name) + 1]

    def edge(self):
        flag = "--vm-listen" if "--vm-listen" in self.command else "--outside-listen"
        address, port = self.flag(flag).rsplit(":", 1)
        return address, int(port)

    def cpu_seconds(self):
        """User and kernel time, from the process's CPU clock (clock_getcpuclockid)."""
        return time.clock_gettime(~self.pid << 3 | 2)

    def pss_mib(self):
        lines = Path(f"/proc/{self.pid}/smaps_rollup").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) / 1024

    def figures(self):
        with socket.socket(socket.AF_UNIX) as admin:
            admin.connect(self.flag("--admin-socket"))
            admin.sendall(b'{"query":"counters"}\n')
            answer = json.loads(admin.makefile().readline())
        drops = {reason: count for reason, count in answer["drops"].items() if count}
        return answer["counters"] | answer["gauges"] | {"drops": drops}


class Rig(contextlib.ExitStack):
    """Ends all that it started."""

    def start(self, programs, folder, flags):
        self.programs, self.folder = programs, folder
        self.load = folder / "load"
        subprocess.run(["cc", "-O2", "-pthread", HERE / "load.c", "-o", self.load], check=True)
        self.shell("ip link set lo up")
        up = f"up {flags} --no-tls --dir {folder}".split()
        self.spawn([programs / "meshgate", *up], stop="terminate")
        until((folder / "cluster.json").exists, "the cluster is up")
        self.manifest = json.loads((folder / "cluster.json").read_text())
        self.agents = {p["name"]: Agent(p["command"], p["pid"]) for p in self.manifest["processes"]}

    def namespace(self, name):
        name = f"one-host-{os.getpid()}-{name}"
        self.shell(f"ip netns add {name}")
        self.callback(self.shell, f"ip netns delete {name}")
        return name

    def shell(self, script, namespace=None):
        command = self.inside(namespace) + ["sh", "-ec", script]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def spawn(self, command, namespace=None, stop="kill"):
        with open(self.folder / "spawned.log", "a") as log:
            child = subprocess.Popen(self.inside(namespace) + command, stdout=log, stderr=log)
        self.callback(child.wait)
        self.callback(getattr(child, stop))
        return child

    @staticmethod
    def inside(namespace):
        return ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []

    def api(self, method, path, body=None):
        headers = {"X-Auth-Token": self.manifest["tokens"]["admin"], "Content-Type": "application/json"}
        data = body and json.dumps(body).encode()
        request = urllib.request.Request(self.manifest["api"][0] + path, data, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return json.load(reply)

    def settle(self):
        until(lambda: self.api("GET", "/meshgate/v1/wait?timeout_ms=1000")["done"], "hosts are current")


class Tenant:
    """Two networks, 10.1.0.0/16 and 10.2.0.0/16, on one router, and one security group."""

    def __init__(self, rig, project, outside=False):
        self.rig, self.project, self.networks = rig, project, []
        gateway = {"external_gateway_info": {"network_id": rig.manifest["public_network"]}}
        router = self.create("router", gateway if outside else {})
        self.router, interfaces = router["id"], []
        for number in (1, 2):
            network = self.create("network", {})["id"]
            cidr = f"10.{number}.0.0/16"
            subnet = self.create("subnet", {"network_id": network, "cidr": cidr, "ip_version": 4})
            interface = f"/v2.0/routers/{router['id']}/add_router_interface"
            interfaces.append(rig.api("PUT", interface, {"subnet_id": subnet["id"]})["port_id"])
            self.networks.append(network)
        self.router_mac = rig.api("GET", f"/v2.0/ports/{interfaces[0]}")["port"]["mac_address"]
        self.group = self.create("security_group", {"name": "bench"})["id"]
        self.allow([{"protocol": "icmp"}])
        self.allow({"protocol": p, "port_range_min": 5000, "port_range_max": 5999} for p in ("tcp", "udp"))

    def create(self, kind, body):
        return self.post(kind, kind, body | {"project_id": self.project})

    def create_all(self, kind, bodies):
        bodies = [body | {"project_id": self.project} for body in bodies]
        bulks = (bodies[at : at + 1000] for at in range(0, len(bodies), 1000))
        return [made for bulk in bulks for made in self.post(kind, kind + "s", bulk)]

    def post(self, kind, key, value):
        return self.rig.api("POST", f"/v2.0/{kind.replace('_', '-')}s", {key: value})[key]

    def allow(self, rules):
        common = {"security_group_id": self.group, "direction": "ingress"}
        self.create_all("security_group_rule", [common | rule for rule in rules])

    def ports(self, network, hosts):
        common = {"network_id": self.networks[network - 1], "security_groups": [self.group]}
        return self.create_all("port", [common | {"binding:host_id": host} for host in hosts])

    def datagram(self, source, destination, source_port, destination_port=5000, data=18):
        """For a VM socket: a UDP frame from a port on network 1, through the router."""
        macs = bytes.fromhex((self.router_mac + source["mac_address"]).replace(":", ""))
        packet = udp(address_of(source), address_of(destination), source_port, destination_port, data)
        return tag_of(source) + macs + b"\x08\x00" + packet


def address_of(port):
    return port["fixed_ips"][0]["ip_address"]


def tag_of(port):
    return uuid.UUID(port["id"]).bytes


def ip_header(source, destination, protocol, payload):
    addresses = socket.inet_aton(source) + socket.inet_aton(destination)
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + payload, 0x4000, 64, protocol, 0) + addresses
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    return header[:10] + struct.pack("!H", checksum) + addresses


def udp(source, destination, source_port, destination_port, data):
    header = ip_header(source, destination, socket.IPPROTO_UDP, 8 + data)
    return header + struct.pack("!4H", source_port, destination_port, 8 + data, 0) + bytes(data)


def attach(agent, ports):
    """A socket that stands for these emulated VMs."""
    vms = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    vms.settimeout(10)
    for port in ports:
        vms.sendto(tag_of(port) + BOOTED, agent.edge())
        vms.recv(16)
    return vms
