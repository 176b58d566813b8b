#!/usr/bin/env python3
"""Times a broadcast and a virtual IP's failover on a network with one emulated VM on each host, and what a storm costs
another tenant. Every host is a real agent on this machine's loopback. Run it as root, after `make programs`:

    benchmarks/segments.py 10 4000
"""

import collections
import json
import multiprocessing
import pathlib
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


class Cloud:
    def __init__(self, folder: str) -> None:
        self.manifest = json.loads(pathlib.Path(folder, "cluster.json").read_text())
        self.processes = {process["name"]: process for process in self.manifest["processes"]}

    def call(self, method: str, path: str, body: Any = None) -> Any:
        headers = {"X-Auth-Token": self.manifest["tokens"]["admin"], "Content-Type": "application/json"}
        request = urllib.request.Request(self.manifest["api"][0] + path, body and json.dumps(body).encode(), headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return json.load(reply)

    def vm_socket(self, host: str) -> tuple[str, int]:
        command = self.processes[host]["command"]
        address, port = command[command.index("--vm-listen") + 1].rsplit(":", 1)
        return address, int(port)

    def cpu_ms(self, host: str) -> float:
        return 1000 * time.clock_gettime(~self.processes[host]["pid"] << 3 | 2)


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
            while not cloud.call("GET", "/meshgate/v1/wait?timeout_ms=1000")["done"]:
                pass
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        for number in range(hosts):
            self.send(number, b"")
        self.arrivals(1)

    def send(self, number: int, frame: bytes) -> None:
        self.socket.sendto(uuid.UUID(self.ports[number]["id"]).bytes + frame, self.cloud.vm_socket(f"host-{number}"))

    def mac(self, number: int) -> bytes:
        return bytes.fromhex(self.ports[number]["mac_address"].replace(":", ""))

    def address(self, number: int) -> bytes:
        return socket.inet_aton(self.ports[number]["fixed_ips"][0]["ip_address"])

    def datagram(self, mac: bytes, address: bytes) -> bytes:
        """From the first VM."""
        header = struct.pack("!BBHIBBH", 0x45, 0, 128, 0x4000, 64, socket.IPPROTO_UDP, 0) + self.address(0) + address
        checksum = struct.pack("!H", 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF)
        return mac + self.mac(0) + b"\x08\x00" + header[:10] + checksum + header[12:] + struct.pack("!4H100x", 9, 9, 108, 0)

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

    def time_frames(self, what: str, frames: list[tuple[int, bytes]], pause: float) -> None:
        """Each must reach every other VM once. Hosts repeat an announcement to their VMs once they follow it."""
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


def measure(cloud: Cloud, hosts: int) -> None:
    network, bystander = Network(cloud, "large", hosts), Network(cloud, "bystander", 2)
    broadcast = (0, network.datagram(EVERYONE, b"\xff" * 4))
    print(f"{hosts} hosts", flush=True)
    network.time_frames("the first broadcast", [broadcast], 0.3)
    network.time_frames("a later broadcast", [broadcast] * 8, 0.3)
    network.time_frames("a failover", [(n % 2, network.announcement(n % 2)) for n in range(1, 7)], 2.5)
    bystander.time_unicast("without a storm")
    storm = multiprocessing.get_context("fork").Process(target=network.storm, daemon=True)
    storm.start()
    bystander.time_unicast("while their host is offered about 17,000 broadcasts a second")
    storm.terminate()


def main() -> None:
    for hosts in map(int, sys.argv[1:] or ["10"]):
        with tempfile.TemporaryDirectory() as folder:
            up = [str(MESHGATE), "up", "--hosts", str(hosts), "--no-tls", "--detach", "--dir", folder]
            try:
                subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
                measure(Cloud(folder), hosts)
            finally:
                subprocess.run([MESHGATE, "down", "--dir", folder], check=False, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
