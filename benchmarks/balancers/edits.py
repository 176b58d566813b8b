#!/usr/bin/env python3
"""Times edits of pools of 10 and of 1,000 members. The hosts are emulated, and carry no traffic."""

import argparse
import http.client
import json
import pathlib
import statistics
import subprocess
import tempfile
import time
from typing import Any

BIN = pathlib.Path(__file__).resolve().parents[2] / "bin"
Json = dict[str, Any]


class Cloud:
    def __init__(self, folder: str) -> None:
        manifest = json.loads((pathlib.Path(folder) / "cluster.json").read_text())
        self.api = http.client.HTTPConnection(manifest["api"][0].removeprefix("http://"))
        self.headers = {"X-Auth-Token": manifest["tokens"]["admin"]}
        self.hosts = [it["name"] for it in manifest["processes"] if it["role"] == "host"]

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


def member(port: Json, number: int = 30000) -> Json:
    return {"address": port["fixed_ips"][0]["ip_address"], "protocol_port": number}


def report(what: str, seconds: list[float]) -> None:
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    print(f"{what}: p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms, most {max(seconds) * 1e3:.1f} ms", flush=True)


def measure_edits(cloud: Cloud, size: int) -> None:
    hosts = cloud.hosts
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
    argparse.ArgumentParser(description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as folder:
        up = ["up", "--hosts", "100", "--no-tls", "--detach", "--dir", folder]
        subprocess.run([BIN / "meshgate", *up], check=True, stdout=subprocess.DEVNULL)
        try:
            cloud = Cloud(folder)
            for size in (10, 1000):
                measure_edits(cloud, size)
        finally:
            subprocess.run([BIN / "meshgate", "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
