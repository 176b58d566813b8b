#!/usr/bin/env python3
"""What one project's edits cost the others, when each list that it edits is at its limit.

For each kind of edit, a member sends it as fast as both API servers take it. Meanwhile another
project adds a rule, and waits until every agent has applied it. The table gives that wait, and the
share of a core that the busiest process of each role used. Exits with 1 if a wait was over 3 s.

  benchmarks/largest-edits.py [--bin FOLDER] [KIND...]
"""

import argparse
import http.client
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SECONDS = 5
PROMISED_SECONDS = 3
ROLES = ("api", "relay", "host", "gateway")

Json = dict[str, Any]
Call = tuple[str, str, Json | None]


class Client:
    def __init__(self, manifest: Json, user: str, server: int = 0) -> None:
        self.connection = http.client.HTTPConnection(manifest["api"][server].removeprefix("http://"))
        self.headers = {"X-Auth-Token": manifest["tokens"][user], "Content-Type": "application/json"}

    def send(self, method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
        path = path if path.startswith("/") else f"/v2.0/{path}"
        self.connection.request(method, path, json.dumps(body) if body else None, self.headers)
        response = self.connection.getresponse()
        return response.status, json.loads(response.read() or "{}")

    def must(self, method: str, path: str, body: Json | None = None) -> Json:
        while (reply := self.send(method, path, body))[0] == 429:
            time.sleep(0.2)
        if reply[0] >= 300:
            sys.exit(f"{method} {path}: {reply}")
        return reply[1]

    def create(self, kind: str, items: list[Json], under: str = "") -> list[str]:
        made = self.must("POST", f"{under}{kind}s?fields=id", {f"{kind}s": items})
        return [each["id"] for each in made[f"{kind}s"]]


def update(kind: str, name: str, *versions: Json) -> list[Call]:
    return [("PUT", f"{kind}s/{name}?fields=id", {kind: fields}) for fields in versions]


class Project:
    """A routed network with one VM on a host. Each public method fills a list, and returns edits of it."""

    def __init__(self, manifest: Json, user: str) -> None:
        self.member, self.admin = Client(manifest, user), Client(manifest, "admin")
        self.public = manifest["public_network"]
        create = self.member.create
        [self.network] = create("network", [{}])
        [self.subnet] = create("subnet", [{"network_id": self.network, "cidr": "10.0.0.0/16", "ip_version": 4}])
        [self.router] = create("router", [{"external_gateway_info": {"network_id": self.public}}])
        self.member.must("PUT", f"routers/{self.router}/add_router_interface", {"subnet_id": self.subnet})
        [self.group] = create("security_group", [{}])
        [self.port] = self._boot(1)

    def _boot(self, count: int) -> list[str]:
        port = {"network_id": self.network, "security_groups": [self.group], "binding:host_id": "host-0"}
        return self.admin.create("port", [port] * count)

    def _toggle(self) -> list[Call]:
        return update("port", self.port, {"admin_state_up": False}, {"admin_state_up": True})

    def _route_edit(self, action: str, nexthop: str) -> Call:
        routes = [{"destination": "10.99.0.0/24", "nexthop": nexthop}]
        return "PUT", f"routers/{self.router}/{action}_extraroutes?fields=id", {"router": {"routes": routes}}

    def small_port(self) -> list[Call]:
        return self._toggle()

    def routes(self) -> list[Call]:
        numbers = random.Random(1).sample(range(4095), 4095)
        routes = [{"destination": f"10.{100 + n // 256}.{n % 256}.0/24", "nexthop": "10.0.0.9"} for n in numbers]
        self.member.must(*update("router", self.router, {"routes": routes})[0])
        return [self._route_edit(action, "10.0.0.9") for action in ("add", "remove")]

    def refused_routes(self) -> list[Call]:
        self.routes()
        return [self._route_edit("add", "192.0.2.1")]

    def forwardings(self) -> list[Call]:
        [floating] = self.member.create("floatingip", [{"floating_network_id": self.public}])
        all_ports = [{"internal_port_id": self.port, "external_port": n, "internal_port": n} for n in range(1, 1025)]
        for first in range(0, 1024, 128):
            self.member.create("port_forwarding", all_ports[first : first + 128], f"floatingips/{floating}/")
        return self._toggle()

    def port_lists(self) -> list[Call]:
        groups = self.member.create("security_group", [{}] * 128)
        versions = [
            {
                "security_groups": groups[half::2],
                "fixed_ips": [{"ip_address": f"10.0.{200 + half}.{n}"} for n in range(32)],
                "allowed_address_pairs": [{"ip_address": f"10.0.{210 + half}.{n}"} for n in range(32)],
            }
            for half in (0, 1)
        ]
        return update("port", self.port, *versions)

    def rules(self) -> list[Call]:
        rule = {"security_group_id": self.group, "direction": "ingress"}
        prefixes = [f"10.1.{n // 256}.{n % 256}/32" for n in range(9900)]
        self.member.create("security_group_rule", [{**rule, "remote_ip_prefix": it} for it in prefixes])
        one_more = {"security_group_rule": rule}
        return [("POST", "security_group_rules?fields=id", one_more), ("DELETE", "security_group_rules/MADE", None)]

    def nat_neighbours(self) -> list[Call]:
        for port in self._boot(1000)[::2]:
            self.admin.must(*update("port", port, {"binding:host_id": ""})[0])
        return self._toggle()

    def source_nat(self) -> list[Call]:
        self._boot(9000)
        ways = [{"network_id": self.public, "enable_snat": snat} for snat in (False, True)]
        return update("router", self.router, *({"external_gateway_info": way} for way in ways))

    def network_of_9000_ports(self) -> list[Call]:
        self._boot(9000)
        return update("network", self.network, {"admin_state_up": False}, {"admin_state_up": True})

    def interfaces(self) -> list[Call]:
        subnet = {"network_id": self.network, "ip_version": 4}
        cidrs = [f"10.{1 + n // 256}.{n % 256}.0/24" for n in range(999)]
        last, *others = self.member.create("subnet", [{**subnet, "cidr": cidr} for cidr in cidrs])
        path = f"routers/{self.router}/{{}}_router_interface"
        for other in others:
            self.member.must("PUT", path.format("add"), {"subnet_id": other})
        return [("PUT", path.format(action), {"subnet_id": last}) for action in ("add", "remove")]


KINDS: dict[str, Callable[[Project], list[Call]]] = {k: v for k, v in vars(Project).items() if k[0] != "_"}


def cpu_seconds(process: Json) -> float:
    return sum(map(int, Path(f"/proc/{process['pid']}/stat").read_text().split()[13:15])) / 100


def repeat(client: Client, calls: list[Call], until: float) -> list[int]:
    statuses, made = [], ""
    for method, path, body in itertools.takewhile(lambda _: time.monotonic() < until, itertools.cycle(calls)):
        status, reply = client.send(method, path.replace("MADE", made), body)
        made = next(iter(reply.values()))["id"] if status == 201 else made
        statuses.append(status)
        if status == 429:
            time.sleep(0.05)
    return statuses


def measure(manifest: Json, kind: str) -> float:
    calls, bystander = KINDS[kind](Project(manifest, "demo")), Project(manifest, "other")
    bystander.admin.must("GET", "/meshgate/v1/wait?timeout_ms=60000")
    before = [cpu_seconds(process) for process in manifest["processes"]]
    began, worst = time.monotonic(), 0.0
    with ThreadPoolExecutor() as pool:
        editors = [pool.submit(repeat, Client(manifest, "demo", n), calls, began + SECONDS) for n in (0, 1)]
        for protocol in itertools.takewhile(lambda _: time.monotonic() < began + SECONDS, range(1, 41)):
            sent = time.monotonic()
            rule = {"security_group_id": bystander.group, "direction": "ingress", "protocol": protocol}
            bystander.member.create("security_group_rule", [rule])
            bystander.admin.must("GET", "/meshgate/v1/wait?timeout_ms=60000")
            worst = max(worst, time.monotonic() - sent)
            time.sleep(0.1)
    statuses = [status for editor in editors for status in editor.result()]
    elapsed = time.monotonic() - began
    used = [(it["role"], cpu_seconds(it) - was) for it, was in zip(manifest["processes"], before, strict=True)]
    shares = "".join(f"{max(cpu for its, cpu in used if its == role) / elapsed:9.0%}" for role in ROLES)
    saved = sum(status < 300 for status in statuses)
    print(f"{kind:22}{saved:7}{len(statuses) - saved:9}{shares}{worst:8.2f} s", flush=True)
    return worst


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--bin", type=Path, default=Path(__file__).resolve().parent.parent / "bin")
    parser.add_argument("kinds", nargs="*", metavar="KIND", help=", ".join(KINDS))
    args = parser.parse_args()
    print(f"{'edit':22}{'saved':>7}{'refused':>9}{''.join(f'{role:>9}' for role in ROLES)}{'wait':>10}")
    waits = []
    for kind in args.kinds or KINDS:
        with tempfile.TemporaryDirectory() as folder:
            meshgate = args.bin / "meshgate"
            flags = ["--hosts", "1", "--gateways", "1", "--store-replicas", "1", "--no-tls", "--detach"]
            subprocess.run([meshgate, "up", "--dir", folder, *flags], check=True, stdout=subprocess.DEVNULL)
            try:
                waits.append(measure(json.loads(Path(folder, "cluster.json").read_text()), kind))
            finally:
                subprocess.run([meshgate, "down", "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    sys.exit(max(waits) > PROMISED_SECONDS)


if __name__ == "__main__":
    main()
