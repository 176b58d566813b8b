"""A cloud without the rig's sniffers, and crowds of flows that check their own answers."""

import json
import os
import pathlib
import random
import resource
import socket
import subprocess
import sys
import time

import rig

from cloud import SERVER
from guests import Guests
from linux import Incomplete, sh, wait_for  # noqa: F401

HERE = pathlib.Path(__file__).resolve().parent
PORT, PORTS = 7000, 16


class NoTraffic:
    def __getattr__(self, _name):
        return lambda *_, **__: []


def world(**layout):
    it = rig.World(tenants=False, **{"stores": 1, "flags": {"host": "--workers 2", "gateway": "--workers 2"}} | layout)
    it.guests = Guests(it.cloud, it.api, NoTraffic(), random.Random())
    it.red, it.green, it.blue = it.guests.tenants
    for tenant in it.guests.tenants:
        for direction in ("ingress", "egress"):
            it.api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction=direction, ethertype="IPv4")
    sh(f"cc -O2 -o /run/flows {HERE}/flows.c")
    return it


def flows(ns, *arguments):
    command = ["nsenter", f"--net=/run/netns/{ns}", "/run/flows", *map(str, arguments)]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def plain_tcp(*namespaces):
    """Linux's own backing off, in place of the rig's quick retries."""
    for ns in namespaces:
        sh("sysctl -qw net.ipv4.tcp_thin_linear_timeouts=0; sysctl -qw net.ipv4.tcp_rto_max_ms=120000", ns, check=False)


def threads(cloud, name):
    """The CPU seconds of each of a process's threads that has had a tenth of one."""
    stats = [it.read_text() for it in pathlib.Path(f"/proc/{cloud.nodes[name].process.pid}/task").glob("*/stat")]
    times = {it.rpartition(")")[0]: sum(map(int, it.rpartition(")")[2].split()[11:13])) / 100 for it in stats}
    return {name: seconds for name, seconds in times.items() if seconds > 0.1}


def most_files():
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] - 200


def serve(ns, connections=0, port=PORT, ports=PORTS):
    sh("sysctl -qw net.core.somaxconn=65535 net.ipv4.tcp_max_syn_backlog=65535", ns)
    return [flows(ns, "serve", port, ports) for _ in range(1 + int(connections * 1.3) // most_files())]


class Crowd:
    """So many sockets, each of which asks once in `gap_ms`."""

    def __init__(self, ns, protocol, count, gap_ms, ip=SERVER, per_s=5000, port=PORT, ports=PORTS):
        sh("sysctl -qw net.ipv4.ip_local_port_range='1024 65535'", ns)
        parts = -(-count // most_files())
        self.count = count // parts * parts
        self.callers = [flows(ns, "call", protocol, ip, port, ports, count // parts, max(1, per_s // parts), gap_ms) for _ in range(parts)]

    def tell(self, order):
        for caller in self.callers:
            caller.stdin.write(order)
            caller.stdin.flush()

    def look(self):
        """The counts since the last look."""
        self.tell("\n")
        lines = [json.loads(caller.stdout.readline()) for caller in self.callers]
        return {key: (max if key in ("s", "longest_ms") else sum)(line[key] for line in lines) for key in lines[0]}

    def settle(self, limit=60):
        """Waits until every socket has been answered."""
        end = time.monotonic() + limit
        while (seen := self.look())["ever"] < self.count or seen["silent"]:
            if time.monotonic() > end:
                raise Incomplete(f"the flows did not open: {seen}")
            time.sleep(0.5)
        return self

    def stop(self):
        for caller in self.callers:
            caller.kill()


def metrics(cloud, name):
    pairs = (line.rsplit(" ", 1) for line in cloud.health(name, 5, "/metrics")[1].splitlines() if line and line[0] != "#")
    short = lambda key: key.split('"')[1] if "drop" in key and '"' in key else key.removeprefix("meshgate_agent_").removesuffix("_total")  # noqa: E731
    return {short(key): float(value) for key, value in pairs}


class Counters:
    """What has changed in some processes' metrics."""

    def __init__(self, cloud, *names):
        self.cloud, self.last = cloud, {name: metrics(cloud, name) for name in names}

    def news(self, skip=("bytes", "seconds", "revision", "cache", "process")):
        before, self.last = self.last, {name: metrics(self.cloud, name) for name in self.last}
        return {
            name: {key: round(value - before[name].get(key, 0)) for key, value in now.items() if value != before[name].get(key, 0) and not any(word in key for word in skip)}
            for name, now in self.last.items()
        }


def usage(cloud, name):
    """A process's CPU seconds and resident MiB."""
    fields = pathlib.Path(f"/proc/{cloud.nodes[name].process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) // 256


def delay(it, milliseconds, *names):
    """All that these agents send each other leaves so much later. They need --allow-faults."""
    for name in names:
        with socket.socket(socket.AF_UNIX) as sock:
            sock.connect(f"{it.cloud.nodes[name].home}/admin")
            sock.sendall(json.dumps({"query": "delay", "ms": [milliseconds] * 2}).encode() + b"\n")
            if "error" in (answer := sock.makefile().readline()):
                raise Incomplete(answer)


def exits(it):
    return [(event["node"], event["status"]) for event in it.record.events if event["e"] == "exit"]


def option(name, default):
    return next((type(default)(word.split("=")[1]) for word in sys.argv[1:] if word.startswith(f"{name}=")), default)
