#!/usr/bin/env python3
"""Times new load balancers, from the POST of a whole tree to a client's SYN-ACK, as the cloud fills up with them.

Then it times edits of pools of 10 and of 1,000 members. The hosts are emulated, and carry no other traffic.
"""

import argparse
import http.client
import json
import pathlib
import select
import socket
import statistics
import struct
import subprocess
import tempfile
import time
import uuid
from typing import Any

BIN = pathlib.Path(__file__).resolve().parents[2] / "bin"
SYN, SYN_ACK = 0x02, 0x12
# What precedes an emulated VM's frame, after its port's id: its run, and whether that has just booted.
RUNNING, BOOTED = (bytes(7) + struct.pack("!BI", flags, 1) for flags in (0, 1))
Json = dict[str, Any]


class Cloud:
    def __init__(self, folder: str) -> None:
        manifest = json.loads((pathlib.Path(folder) / "cluster.json").read_text())
        self.api = http.client.HTTPConnection(manifest["api"][0].removeprefix("http://"))
        self.headers = {"X-Auth-Token": manifest["tokens"]["admin"]}
        self.hosts = {it["name"]: it["addresses"]["vm"] for it in manifest["processes"] if it["role"] == "host"}

    def call(self, method: str, path: str, body: Json | None = None) -> Any:
        self.api.request(method, f"/v2.0/{path}", json.dumps(body) if body else None, self.headers)
        reply = self.api.getresponse()
        text = reply.read()
        assert reply.status < 300, text
        return json.loads(text or "null")

    def tenant(self, project: str, hosts: list[str]) -> tuple[str, list[Json]]:
        """Its subnet, and a port on each of these hosts."""
        network = self.call("POST", "networks", {"network": {"project_id": project, "port_security_enabled": False}})
        common = {"network_id": network["network"]["id"]}
        subnet = self.call("POST", "subnets", {"subnet": common | {"cidr": "10.0.0.0/16", "ip_version": 4}})
        ports = self.call("POST", "ports", {"ports": [common | {"binding:host_id": host} for host in hosts]})
        return subnet["subnet"]["id"], ports["ports"]

    def tree(self, subnet: str, members: list[Json]) -> Any:
        monitor = {"type": "TCP", "delay": 5, "timeout": 3, "max_retries": 1}
        pool = {"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": members, "healthmonitor": monitor}
        listener = {"protocol": "TCP", "protocol_port": 80, "default_pool": pool}
        body = {"loadbalancer": {"vip_subnet_id": subnet, "listeners": [listener]}}
        return self.call("POST", "lbaas/loadbalancers", body)["loadbalancer"]


def checksum(data: bytes) -> bytes:
    return struct.pack("!H", 0xFFFF - sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF)


class Vm(socket.socket):
    def __init__(self, cloud: Cloud, port: Json) -> None:
        super().__init__(type=socket.SOCK_DGRAM)
        self.id, self.mac = uuid.UUID(port["id"]).bytes, bytes.fromhex(port["mac_address"].replace(":", ""))
        self.address = socket.inet_aton(member(port)["address"])
        host, number = cloud.hosts[port["binding:host_id"]].split(":")
        self.settimeout(30)
        self.connect((host, int(number)))
        self.send(self.id + BOOTED)
        self.recv(2000)

    def segment(self, mac: bytes, to: bytes, ports: bytes, flags: int, acknowledged: int) -> None:
        addresses = self.address + to
        tcp = ports + struct.pack("!IIBBH", 1, acknowledged % 2**32, 0x50, flags, 0xFFFF)
        ip = struct.pack("!BxH4xBB", 0x45, 40, 64, 6)
        packet = ip + checksum(ip + addresses) + addresses + tcp + checksum(addresses + b"\0\6\0\x14" + tcp) + bytes(2)
        self.send(self.id + RUNNING + mac + self.mac + b"\x08\0" + packet)

    def answer(self) -> bytes | None:
        """Accepts a SYN. Gives the source of a SYN-ACK."""
        frame = self.recv(2000)[16:]
        flags = frame[47] if frame[12:14] == b"\x08\0" else None
        if flags == SYN:
            self.segment(frame[6:12], frame[26:30], frame[36:38] + frame[34:36], SYN_ACK, int.from_bytes(frame[38:42]) + 1)
        return frame[26:30] if flags == SYN_ACK else None


def member(port: Json, number: int = 30000) -> Json:
    return {"address": port["fixed_ips"][0]["ip_address"], "protocol_port": number}


def time_tree(cloud: Cloud, subnet: str, members: list[Json], vms: list[Vm]) -> float:
    """The first VM calls, and repeats its SYN after 2 ms of silence."""
    start = time.monotonic()
    balancer = cloud.tree(subnet, members)
    vip = socket.inet_aton(balancer["vip_address"])
    mac = bytes.fromhex(cloud.call("GET", f"ports/{balancer['vip_port_id']}")["port"]["mac_address"].replace(":", ""))
    while time.monotonic() < start + 10:
        vms[0].segment(mac, vip, struct.pack("!2H", 40000, 80), SYN, 0)
        while ready := select.select(vms, [], [], 0.002)[0]:
            if vip in [vm.answer() for vm in ready]:
                return time.monotonic() - start
    raise TimeoutError(f"{balancer['id']} carries nothing")


def report(what: str, seconds: list[float]) -> None:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    print(f"{what}: p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms, most {max(seconds) * 1e3:.1f} ms", flush=True)


def measure_trees(cloud: Cloud, count: int) -> None:
    """Each tenant has a client and 5 members, on 6 hosts, and 5 balancers."""
    hosts, times = list(cloud.hosts), []
    for tenant in range(count // 5):
        subnet, ports = cloud.tenant(f"p{tenant}", [hosts[(6 * tenant + n) % len(hosts)] for n in range(6)])
        vms = [Vm(cloud, port) for port in ports]
        times += [time_tree(cloud, subnet, [member(it, 30000 + n) for it in ports[1:]], vms) for n in range(5)]
        for vm in vms:
            vm.close()
    report(f"all {len(times)} trees", times)
    report("the first tenth", times[: count // 10])
    report("the last tenth", times[-count // 10 :])


def measure_edits(cloud: Cloud, size: int) -> None:
    hosts = list(cloud.hosts)[:100]
    subnet, ports = cloud.tenant(f"size-{size}", [hosts[n % len(hosts)] for n in range(1000)])
    start = time.monotonic()
    path = f"lbaas/pools/{cloud.tree(subnet, [member(it) for it in ports[:size]])['pools'][0]['id']}/members"
    print(f"the POST of a tree of {size} members: {(time.monotonic() - start) * 1e3:.1f} ms")
    times = []
    for number in range(1, 101):
        time.sleep(0.02)
        start = time.monotonic()
        added = cloud.call("POST", path, {"member": member(ports[0], number)})
        times.append(time.monotonic() - start)
        cloud.call("DELETE", f"{path}/{added['member']['id']}")
    report(f"one more member beside {size}", times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--balancers", type=int, default=5000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        up = ["up", "--hosts", str(args.hosts), "--no-tls", "--detach", "--dir", folder]
        subprocess.run([BIN / "meshgate", *up], check=True, stdout=subprocess.DEVNULL)
        try:
            cloud = Cloud(folder)
            measure_trees(cloud, args.balancers)
            for size in (10, 1000):
                measure_edits(cloud, size)
        finally:
            subprocess.run([BIN / "meshgate", "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
