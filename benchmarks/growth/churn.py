"""Changes the largest tenant at a steady rate, with the mix of `workloads/region.toml`, and counts what that costs.

A boot is three calls: the deletion of an earlier boot's port, the creation of its own, and one read of that port's status.
Each change starts when it is due, whatever has become of the others.
"""

import asyncio
import collections
import json
import random
import time
import uuid
from typing import Any

from cluster import Cluster, Json, cpu_s
from tenants import Grown, vm

CONNECTIONS = 1024
# So many of its own ports and rules stand before it deletes any.
STANDING_PORTS, STANDING_RULES = 200, 10


class Caller:
    """An admin with many connections."""

    def __init__(self, cluster: Cluster) -> None:
        manifest, self.grown = cluster.manifest(), Grown.load(cluster)
        self.address, self.token = manifest["api"][0].removeprefix("http://"), manifest["tokens"]["admin"]
        self.tenant = self.grown.tenants[0]
        self.places = asyncio.Semaphore(CONNECTIONS)
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.ports: collections.deque[str] = collections.deque()
        self.rules: collections.deque[str] = collections.deque()
        self.write_ms: list[float] = []
        self.read_ms: list[float] = []
        self.failed: collections.Counter[int] = collections.Counter()

    async def call(self, method: str, path: str, body: Json | None = None) -> Any:
        """The reply's body, or None if it failed."""
        began, text = time.monotonic(), json.dumps(body) if body else ""
        key = "" if method == "GET" else f"Idempotency-Key: {uuid.uuid4()}\r\n"
        head = f"{method} /v2.0/{path} HTTP/1.1\r\nHost: api\r\nX-Auth-Token: {self.token}\r\n{key}"
        async with self.places:
            reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(*self.address.split(":"))
            writer.write(f"{head}Content-Length: {len(text)}\r\n\r\n{text}".encode())
            answer = await reader.readuntil(b"\r\n\r\n")
            length = answer.partition(b"Content-Length: ")[2].partition(b"\r")[0]
            status, reply = int(answer.split()[1]), await reader.readexactly(int(length or 0))
            self.idle.append((reader, writer))
        (self.read_ms if method == "GET" else self.write_ms).append((time.monotonic() - began) * 1000)
        if status >= 300:
            self.failed[status] += 1
            return None
        return json.loads(reply or "{}")

    async def boot(self) -> None:
        if len(self.ports) > STANDING_PORTS:
            await self.call("DELETE", f"ports/{self.ports.popleft()}")
        host = f"h-{random.randrange(self.grown.hosts)}"
        port = vm(self.tenant.project, random.choice(self.tenant.networks), host)
        if made := await self.call("POST", "ports", {"port": port | {"security_groups": self.tenant.groups[:2]}}):
            await self.call("GET", f"ports/{made['port']['id']}?fields=status")
            self.ports.append(made["port"]["id"])

    async def edit_rule(self) -> None:
        if len(self.rules) > STANDING_RULES:
            await self.call("DELETE", f"security-group-rules/{self.rules.popleft()}")
            return
        first = random.randrange(2000, 30000)
        rule = {"project_id": self.tenant.project, "security_group_id": self.tenant.groups[1], "direction": "ingress"}
        rule |= {"protocol": "tcp", "remote_group_id": self.tenant.groups[0]}
        ports = {"port_range_min": first, "port_range_max": random.randrange(first, 65536)}
        if made := await self.call("POST", "security-group-rules", {"security_group_rule": rule | ports}):
            self.rules.append(made["security_group_rule"]["id"])

    async def edit_groups(self) -> None:
        if self.ports:
            # So that no boot deletes it meanwhile.
            port = self.ports.pop()
            await self.call("PUT", f"ports/{port}", {"port": {"security_groups": self.tenant.groups}})
            self.ports.append(port)

    async def edit_route(self) -> None:
        routes = [{"destination": f"192.168.{random.randrange(256)}.0/24", "nexthop": "10.0.0.9"}]
        await self.call("PUT", f"routers/{self.tenant.router}", {"router": {"routes": routes}})

    async def play(self, rate: int, seconds: float) -> None:
        kinds = [self.boot, self.edit_rule, self.edit_groups, self.edit_route]
        began = time.monotonic()
        async with asyncio.TaskGroup() as running:
            for nth, change in enumerate(random.choices(kinds, [850, 45, 45, 5], k=int(rate * seconds))):
                if (wait := began + nth / rate - time.monotonic()) > 0:
                    await asyncio.sleep(wait)
                running.create_task(change())

    async def tidy(self) -> None:
        made = [f"ports/{it}" for it in self.ports] + [f"security-group-rules/{it}" for it in self.rules]
        await asyncio.gather(*(self.call("DELETE", it) for it in made))


def spread(took: list[float]) -> str:
    took = sorted(took) or [0]
    return f"p50 {took[len(took) // 2]:.0f} ms, p99 {took[len(took) * 99 // 100]:.0f}"


async def run(cluster: Cluster, rate: int, seconds: float) -> bool:
    """Returns whether every call succeeded."""
    caller = Caller(cluster)
    pids = {name: [cluster.process(name)["pid"]] for name in ("api-0", "relay-0", "gateway-0", "host-0")}
    pids["the store's members"] = cluster.etcds()
    began, before = time.monotonic(), {name: cpu_s(*it) for name, it in pids.items()}
    await caller.play(rate, seconds)
    took, writes = time.monotonic() - began, len(caller.write_ms)
    costs = [f"{name} {(cpu_s(*it) - before[name]) / writes * 1e6:.0f}" for name, it in pids.items()]
    print(f"{rate} changes a second: {writes / took:.0f} writes a second; failed, by status: {dict(caller.failed)}")
    print(f"  a write: {spread(caller.write_ms)}; a read: {spread(caller.read_ms)}")
    print(f"  µs of CPU for a write: {', '.join(costs)}")
    has_held = not caller.failed
    await caller.tidy()
    return has_held
