#!/usr/bin/env python3
"""Times a broadcast and a virtual IP's failover on a network with one emulated VM on each host, and what a storm costs
another tenant. Every host is a real agent on this machine's loopback. Run it as root, after `make programs`:

    benchmarks/segments.py 10 4000

It exits with 1 if a frame is missed or doubled, or if any failover takes over 100 ms, with the store up or down.
"""

import collections
import json
import math
import multiprocessing
import os
import pathlib
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from typing import Any

MESHGATE = pathlib.Path(__file__).resolve().parents[1] / "bin/meshgate"
VIP, EVERYONE = socket.inet_aton("10.0.255.1"), b"\xff" * 6
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35
OUTSIDE = socket.inet_aton("203.0.113.5")
FAILOVER_TARGET_MS = 100
# A VM names its run in each datagram, or it gets no NAT. As it attaches, it adds that it has booted.
RUNNING, JUST_BOOTED = (bytes(7) + struct.pack("!BI", flags, 1) for flags in (0, 1))


def udp(source: bytes, destination: bytes, source_port: int = 9) -> bytes:
    header = struct.pack("!BBHIBBH", 0x45, 0, 128, 0x4000, 64, socket.IPPROTO_UDP, 0) + source + destination
    checksum = struct.pack("!H", 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF)
    return header[:10] + checksum + header[12:] + struct.pack("!4H100x", source_port, 9, 108, 0)


class Cloud:
    def __init__(self, folder: str) -> None:
        self.manifest = json.loads(pathlib.Path(folder, "cluster.json").read_text())
        self.processes = {process["name"]: process for process in self.manifest["processes"]}

    def call(self, method: str, path: str, body: Any = None) -> Any:
        headers = {"X-Auth-Token": self.manifest["tokens"]["admin"], "Content-Type": "application/json"}
        request = urllib.request.Request(self.manifest["api"][0] + path, body and json.dumps(body).encode(), headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return json.load(reply)

    def settle(self) -> None:
        while not self.call("GET", "/meshgate/v1/wait?timeout_ms=1000")["done"]:
            pass

    def vm_socket(self, host: str) -> tuple[str, int]:
        command = self.processes[host]["command"]
        address, port = command[command.index("--vm-listen") + 1].rsplit(":", 1)
        return address, int(port)

    def cpu_ms(self, host: str) -> float:
        return 1000 * time.clock_gettime(~self.processes[host]["pid"] << 3 | 2)

    def with_role(self, role: str) -> list[Any]:
        return [process for process in self.processes.values() if process["role"] == role]

    def kill_store(self) -> None:
        assert self.with_role("store")
        for member in self.with_role("store"):
            os.kill(member["pid"], signal.SIGKILL)


class Network:
    """One socket stands for all its VMs. The first two may use the virtual IP."""

    def __init__(self, cloud: Cloud, project: str, hosts: int) -> None:
        network = cloud.call("POST", "/v2.0/networks", {"network": {"project_id": project}})["network"]["id"]
        cloud.call("POST", "/v2.0/subnets", {"subnet": {"network_id": network, "cidr": "10.0.0.0/16", "ip_version": 4}})
        pairs = [{"ip_address": socket.inet_ntoa(VIP)}]
        wanted = [{"network_id": network, "binding:host_id": f"host-{n}", "allowed_address_pairs": pairs * (n < 2)} for n in range(hosts)]
        self.cloud, self.ports = cloud, []
        for at in range(0, hosts, 500):
            self.ports += cloud.call("POST", "/v2.0/ports", {"ports": wanted[at : at + 500]})["ports"]
            cloud.settle()
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        for number in range(hosts):
            self.send(number, b"")
        self.arrivals(1)

    def send(self, number: int, frame: bytes) -> None:
        tag = uuid.UUID(self.ports[number]["id"]).bytes + (RUNNING if frame else JUST_BOOTED)
        self.socket.sendto(tag + frame, self.cloud.vm_socket(f"host-{number}"))

    def mac(self, number: int) -> bytes:
        return bytes.fromhex(self.ports[number]["mac_address"].replace(":", ""))

    def address(self, number: int) -> bytes:
        return socket.inet_aton(self.ports[number]["fixed_ips"][0]["ip_address"])

    def datagram(self, mac: bytes, address: bytes) -> bytes:
        """From the first VM."""
        return mac + self.mac(0) + b"\x08\x00" + udp(self.address(0), address)

    def announcement(self, number: int) -> bytes:
        return EVERYONE + self.mac(number) + bytes.fromhex("08060001080006040001") + self.mac(number) + VIP + bytes(6) + VIP

    def arrivals(self, patience: float, most: int = sys.maxsize) -> list[tuple[bytes, bytes, float]]:
        """Each frame that comes before a silence, with its port and the time at which its agent sent it."""
        found: list[tuple[bytes, bytes, float]] = []
        self.socket.settimeout(patience)
        while len(found) < most:
            try:
                data, [(_, _, stamp)], _, _ = self.socket.recvmsg(2048, 64)
            except TimeoutError:
                break
            seconds, nanoseconds = struct.unpack("qq", stamp)
            found.append((data[:16], data[16:], seconds + nanoseconds / 1e9))
        return found

    def time_frames(self, what: str, frames: list[tuple[int, bytes]], pause: float, limit_ms: float = math.inf) -> bool:
        """Whether each reaches every other VM once, in time. Hosts repeat an announcement to their VMs once they follow it."""
        times, costs, wrong = [], [], 0
        for sender, frame in frames:
            cpu, began = self.cloud.cpu_ms(f"host-{sender}"), time.time()
            self.send(sender, frame)
            time.sleep(0.3)
            arrivals = [(port, at) for port, got, at in self.arrivals(pause) if got == frame]
            once = sum(count == 1 for count in collections.Counter(port for port, _ in arrivals).values())
            wrong += abs(len(self.ports) - 1 - once)
            times.append(1000 * (max(at for _, at in arrivals) - began))
            costs.append(self.cloud.cpu_ms(f"host-{sender}") - cpu)
        print(f"  {what}: the last VM has it after {statistics.median(times):.1f} ms (worst of {len(times)}: {max(times):.1f}),",
              f"the sender's agent uses {statistics.median(costs):.1f} ms of CPU, {wrong} missed or doubled", flush=True)  # fmt: skip
        return not wrong and max(times) <= limit_ms

    def add_floating_ip(self) -> bytes:
        """It leads to the virtual IP."""
        first, public = self.ports[0], self.cloud.manifest["public_network"]

        def create(kind: str, **fields: Any) -> Any:
            body = {kind: fields | {"project_id": first["project_id"]}}
            return self.cloud.call("POST", f"/v2.0/{kind.replace('_', '-')}s", body)[kind]

        router = create("router", external_gateway_info={"network_id": public, "enable_snat": False})
        self.cloud.call("PUT", f"/v2.0/routers/{router['id']}/add_router_interface", {"subnet_id": first["fixed_ips"][0]["subnet_id"]})
        create("security_group_rule", security_group_id=first["security_groups"][0], direction="ingress", protocol="udp")
        reserved = create("port", network_id=first["network_id"], fixed_ips=[{"ip_address": socket.inet_ntoa(VIP)}])
        floating = create("floatingip", floating_network_id=public, port_id=reserved["id"])
        self.cloud.settle()
        return socket.inet_aton(floating["floating_ip_address"])

    def time_floating_ip(self, what: str, address: bytes, frames: list[tuple[int, bytes]]) -> bool:
        """Whether it follows each announcement in time. For 1 s, each gateway is sent a packet about every millisecond."""
        gateways = [process["addresses"]["outside"].rsplit(":", 1) for process in self.cloud.with_role("gateway")]
        outside, times = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
        for holder, frame in frames:
            began = time.time()
            self.send(holder, frame)
            while time.time() < began + 1:
                for number, (host, port) in enumerate(gateways, 1):
                    outside.sendto(udp(OUTSIDE, address, number), (host, int(port)))
                time.sleep(0.001)
            # Since when each gateway's packets have reached only the new holder.
            since = [math.inf] * len(gateways)
            for vm, got, at in self.arrivals(2):
                if got[26:34] == OUTSIDE + VIP:
                    gateway, is_holder = got[35] - 1, vm == uuid.UUID(self.ports[holder]["id"]).bytes
                    since[gateway] = min(since[gateway], at) if is_holder else math.inf
            times.append(1000 * (max(since) - began))
        print(f"  {what}: the floating IP follows after {statistics.median(times):.1f} ms (worst of {len(times)}: {max(times):.1f})", flush=True)
        return max(times) <= FAILOVER_TARGET_MS

    def time_failovers(self, what: str, floating: bytes) -> bool:
        frames = [(n % 2, self.announcement(n % 2)) for n in range(1, 7)]
        return self.time_frames(what, frames, 2.5, FAILOVER_TARGET_MS) & self.time_floating_ip(what, floating, frames)

    def time_unicast(self, what: str) -> None:
        times = []
        for _ in range(1000):
            began = time.time()
            self.send(0, self.datagram(self.mac(1), self.address(1)))
            times += [1000 * (at - began) for _, _, at in self.arrivals(1, 1)]
            time.sleep(0.003)
        ranks = statistics.quantiles(times, n=100)
        print(f"  another tenant's packets {what}: median {ranks[49]:.2f} ms, p99 {ranks[98]:.2f} ms, {1000 - len(times)} of 1,000 lost", flush=True)

    def storm(self) -> None:
        frame = self.datagram(EVERYONE, b"\xff" * 4)
        while True:
            for _ in range(20):
                self.send(0, frame)
            time.sleep(0.001)


def measure(cloud: Cloud, hosts: int) -> bool:
    network, bystander = Network(cloud, "large", hosts), Network(cloud, "bystander", 2)
    broadcast = (0, network.datagram(EVERYONE, b"\xff" * 4))
    print(f"{hosts} hosts", flush=True)
    passes = network.time_frames("the first broadcast", [broadcast], 0.3)
    passes &= network.time_frames("a later broadcast", [broadcast] * 8, 0.3)
    floating = network.add_floating_ip()
    passes &= network.time_failovers("a failover", floating)
    cloud.kill_store()
    passes &= network.time_failovers("a failover with the store down", floating)
    bystander.time_unicast("without a storm")
    storm = multiprocessing.get_context("fork").Process(target=network.storm, daemon=True)
    storm.start()
    bystander.time_unicast("while their host is offered about 17,000 broadcasts a second")
    storm.terminate()
    print("  PASS" if passes else "  FAIL", flush=True)
    return passes


def main() -> int:
    passes = True
    for hosts in map(int, sys.argv[1:] or ["10"]):
        with tempfile.TemporaryDirectory() as folder:
            up = [str(MESHGATE), "up", "--hosts", str(hosts), "--no-tls", "--detach", "--dir", folder]
            try:
                subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
                passes &= measure(Cloud(folder), hosts)
            finally:
                subprocess.run([MESHGATE, "down", "--dir", folder], check=False, stdout=subprocess.DEVNULL)
    return 0 if passes else 1


if __name__ == "__main__":
    sys.exit(main())
