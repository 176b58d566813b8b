#!/usr/bin/env python3
"""What requests cost on one shared network, as it grows to 40,000 VMs of 2,000 projects.

At each size it times a member's requests one at a time (the median), and then has 32 callers add and delete rules of
different projects. `applied` is the longest time, under that load, from sending a rule's deletion until every agent has it.
Exits with 1 if that was over 3 s.

  benchmarks/shared-network.py [--bin FOLDER] [--hosts N] [VMS...]
"""

import argparse
import collections
import importlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Client = importlib.import_module("largest-edits").Client
Json = dict[str, Any]
VMS_PER_PROJECT, CALLERS, SECONDS, PROMISED_SECONDS = 20, 32, 5, 3
WAIT = "/meshgate/v1/wait?timeout_ms=60000"


class Network:
    def __init__(self, manifest: Json, hosts: int) -> None:
        self.manifest, self.hosts, self.admin = manifest, hosts, Client(manifest, "admin")
        [self.id] = self.admin.create("network", [{"shared": True}])
        self.admin.create("subnet", [{"network_id": self.id, "cidr": "10.0.0.0/15", "ip_version": 4}])
        self.groups: list[str] = []

    def grow(self, vms: int) -> None:
        for project in range(len(self.groups), vms // VMS_PER_PROJECT):
            numbers = range(project * VMS_PER_PROJECT, (project + 1) * VMS_PER_PROJECT)
            port = {"network_id": self.id, "project_id": f"p{project}"}
            ports = [port | {"binding:host_id": f"host-{n % self.hosts}"} for n in numbers]
            made = self.admin.must("POST", "ports?fields=security_groups", {"ports": ports})
            self.groups += made["ports"][0]["security_groups"]
        self.admin.must("GET", WAIT)

    def time_member(self) -> dict[str, float]:
        member, times = Client(self.manifest, "demo"), collections.defaultdict[str, list[float]](list)

        def timed(name: str, method: str, path: str, body: Json | None = None) -> Any:
            began = time.monotonic()
            reply = member.must(method, path, body)
            times[name].append(time.monotonic() - began)
            return next(iter(reply.values()), None)

        for _ in range(25):
            port = timed("new port", "POST", "ports", {"port": {"network_id": self.id}})
            timed("list ports", "GET", "ports")
            rule = timed("new rule", "POST", "security-group-rules", new_rule(port["security_groups"][0]))
            timed("delete rule", "DELETE", f"security-group-rules/{rule['id']}")
            timed("delete port", "DELETE", f"ports/{port['id']}")
        return {name: statistics.median(each) for name, each in times.items()}

    def edit_rules(self, caller: int, until: float) -> list[float]:
        """How long each deletion took. The first caller also waits for the agents."""
        client, took = Client(self.manifest, "admin", caller % 2), list[float]()
        groups = self.groups[caller::CALLERS]
        while time.monotonic() < until:
            rule = client.must("POST", "security-group-rules", new_rule(groups[len(took) % len(groups)]))
            began = time.monotonic()
            client.must("DELETE", f"security-group-rules/{rule['security_group_rule']['id']}")
            if caller == 0:
                client.must("GET", WAIT)
            took.append(time.monotonic() - began)
        return took

    def measure(self, vms: int) -> float:
        self.grow(vms)
        alone, until = self.time_member(), time.monotonic() + SECONDS
        with ThreadPoolExecutor(CALLERS) as pool:
            took = list(pool.map(lambda caller: self.edit_rules(caller, until), range(CALLERS)))
        times = ", ".join(f"{name} {seconds * 1000:.1f} ms" for name, seconds in alone.items())
        print(f"{vms} VMs: {times}; {2 * sum(map(len, took)) / SECONDS:.0f} rule changes/s, applied {max(took[0]):.2f} s", flush=True)
        return max(took[0])


def new_rule(group: str) -> Json:
    return {"security_group_rule": {"security_group_id": group, "direction": "ingress", "protocol": "tcp"}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parent.parent / "bin")
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("sizes", type=int, nargs="*", default=[1_000, 40_000], metavar="VMS")
    args = parser.parse_args()
    if min(args.sizes) < CALLERS * VMS_PER_PROJECT:
        parser.error(f"each caller needs a project, so give at least {CALLERS * VMS_PER_PROJECT} VMs")
    with tempfile.TemporaryDirectory() as folder:
        meshgate, flags = args.bin / "meshgate", ["--hosts", str(args.hosts), "--no-tls", "--detach"]
        subprocess.run([meshgate, "up", "--dir", folder, *flags], check=True, stdout=subprocess.DEVNULL)
        try:
            network = Network(json.loads(Path(folder, "cluster.json").read_text()), args.hosts)
            waits = [network.measure(vms) for vms in sorted(args.sizes)]
        finally:
            subprocess.run([meshgate, "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    sys.exit(max(waits) > PROMISED_SECONDS)


if __name__ == "__main__":
    main()
