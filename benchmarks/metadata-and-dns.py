#!/usr/bin/env python3
"""Times metadata and DNS for Linux guests on one host, in a network with the ports of HOSTS hosts.

Run it as root from the project's root, after `make build`. It needs dnsmasq and dnsperf, and runs in a
sandbox that has no link to the machine's network. The stand-in for Nova takes --nova-ms for each request.
"""

import argparse
import concurrent.futures
import json
import os
import pathlib
import random
import re
import resource
import socket
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from collections.abc import Callable
from typing import Any

sys.dont_write_bytecode = True
sys.path += ["tests", "tests/contract"]

import guest_services as services  # type: ignore[import-not-found]  # noqa: E402
from linux import open_socket, sh, wait_for  # type: ignore[import-not-found]  # noqa: E402

PORTS_PER_HOST = 22.5
REQUESTS_PER_BOOT = 20
WORK = pathlib.Path("/run/cloud")
Port = dict[str, Any]


class Cloud:
    def __init__(self) -> None:
        WORK.mkdir()
        (WORK / "nova").write_text(services.SECRET)
        flags = "--hosts 2 --gateways 1 --store-replicas 1 --no-tls --taps --dns-forwarders 127.0.0.53"
        nova = f"--nova-metadata-url http://127.0.0.1:8775 --nova-metadata-secret {WORK}/nova"
        sh(f"bin/meshgate up --dir {WORK} --detach {flags} {nova}")
        self.manifest = json.loads((WORK / "cluster.json").read_text())
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call(self, method: str, path: str, body: object = None) -> Any:
        headers = {"X-Auth-Token": self.manifest["tokens"]["admin"], "Content-Type": "application/json"}
        data = json.dumps(body).encode() if body else None
        request = urllib.request.Request(self.manifest["api"][0] + path, data, headers, method=method)
        return json.load(self.opener.open(request))

    def network(self, project: str) -> dict[str, str]:
        self.call("PUT", f"/v2.0/quotas/{project}", {"quota": {"port": -1}})
        made = self.call("POST", "/v2.0/networks", {"network": {"project_id": project}})
        network = {"project_id": project, "network_id": made["network"]["id"]}
        self.call("POST", "/v2.0/subnets", {"subnet": {**network, "cidr": "10.0.0.0/14", "ip_version": 4}})
        return network

    def ports(self, network: dict[str, str], places: list[tuple[str, str]]) -> list[Port]:
        """One for each name and host."""
        made = []
        for first in range(0, len(places), 500):
            ports = [
                network | {"dns_name": name, "binding:host_id": host, "device_id": str(uuid.uuid4())}
                for name, host in places[first : first + 500]
            ]
            made += self.call("POST", "/v2.0/ports", {"ports": ports})["ports"]
        return made

    def boot(self, ports: list[Port]) -> None:
        for port in ports:
            name, peer = port["dns_name"], f"address {port['mac_address']} mtu 1370"
            sh(f"""ip netns add {name}; ip link add tap{port["id"][:11]} up type veth peer eth0 netns {name} {peer}
                ip -n {name} link set eth0 up; ip -n {name} address add {address(port)}/14 dev eth0
                ip -n {name} route add default via 10.0.0.1
                ip -n {name} neighbour add 10.0.0.1 dev eth0 lladdr fa:16:3e:00:00:01""")
        for port in ports:
            path = f"/v2.0/ports/{port['id']}"
            assert wait_for(lambda path=path: self.call("GET", path)["port"]["status"] == "ACTIVE", 120)

    def memory(self, name: str) -> str:
        pid = next(it["pid"] for it in self.manifest["processes"] + self.manifest["proxies"] if it["name"] == name)
        kib = pathlib.Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]
        return f"{int(kib) / 1024:.1f} MiB"


def address(port: Port) -> str:
    return str(port["fixed_ips"][0]["ip_address"])


def timed(what: str, is_right: Callable[[], object], count: int, pause: float = 0.002) -> None:
    times, wrong = [], 0
    for _ in range(count):
        began = time.perf_counter()
        wrong += not is_right()
        times.append(1000 * (time.perf_counter() - began))
        time.sleep(pause)
    times.sort()
    print(f"{what}: p50 {times[count // 2]:.2f} ms, p99 {times[count * 99 // 100]:.2f} ms, {wrong} of {count} failed")


def resolves(guest: Port, name: str, expected: str) -> object:
    return services.resolve(open_socket(guest["dns_name"]), name, 2) == expected


def gets_metadata(guest: Port) -> object:
    """Within cloud-init's 10 s."""
    answer = services.fetch(open_socket(guest["dns_name"], socket.SOCK_STREAM), 10)
    return answer == f"{guest['device_id']} {guest['project_id']}"


def dnsperf(guest: Port, names: list[str], seconds: int) -> subprocess.Popen[str]:
    file = WORK / f"{guest['dns_name']}.queries"
    file.write_text("".join(f"{name} A\n" for name in names))
    flags = f"-s {services.RESOLVER[0]} -d {file} -l {seconds} -Q 12000 -q 20000 -t 1"
    line = f"ip netns exec {guest['dns_name']} dnsperf {flags} 2>&1 | grep NOERROR"
    return subprocess.Popen(line, shell=True, stdout=subprocess.PIPE, text=True)


def answered(flood: subprocess.Popen[str], seconds: int) -> int:
    return int(re.findall(r"NOERROR (\d+)", flood.communicate()[0])[0]) // seconds


def boot_storm(guests: list[Port], peer: Port) -> None:
    start = threading.Barrier(len(guests) + 1)

    def boot(guest: Port) -> int:
        start.wait()
        failed = sum(not gets_metadata(guest) for _ in range(REQUESTS_PER_BOOT))
        return failed + (not resolves(guest, peer["dns_name"], address(peer)))

    with concurrent.futures.ThreadPoolExecutor(len(guests)) as pool:
        results = pool.map(boot, guests)
        start.wait()
        began, failed = time.monotonic(), sum(results)
    took = time.monotonic() - began
    print(f"{len(guests)} guests at once, {REQUESTS_PER_BOOT} requests each: {took:.1f} s, {failed} failed")


def main(options: argparse.Namespace) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; ip link set lo up")
    services.require_sandbox()
    if not os.fork():
        services.play_nova(("127.0.0.1", 8775), options.nova_ms / 1000)
        threading.Event().wait()
    services.play_name_server("127.0.0.53")
    cloud = Cloud()
    network = cloud.network("large")
    hosts = [{"name": f"far-{n}", "tunnel": f"127.0.0.9:{20000 + n}", "role": "host"} for n in range(options.hosts)]
    for first in range(0, len(hosts), 500):
        cloud.call("POST", "/meshgate/v1/hosts", {"hosts": hosts[first : first + 500]})
    numbers = range(int(options.hosts * PORTS_PER_HOST))
    far = cloud.ports(network, [(f"server-{n}", f"far-{n % options.hosts}") for n in numbers])
    guests = cloud.ports(network, [(f"guest-{n}", "host-0") for n in range(options.guests)])
    others = [cloud.ports(cloud.network(f"other-{n}"), [(f"other-{n}", "host-0")])[0] for n in range(5)]
    guest = guests[0]
    cloud.boot([guest, *others])
    services.require_sandbox()
    print(f"{len(far)} ports on {options.hosts} hosts; agent {cloud.memory('host-0')}, proxy {cloud.memory('proxy-0')}")

    def resolves_any() -> object:
        port = random.choice(far)
        return resolves(guest, f"{port['dns_name']}.openstacklocal", address(port))

    for name in "", "named":
        timed(f"creating a port with dns_name {name!r}", lambda: cloud.ports(network, [(name, "host-1")]), 100)  # noqa: B023
    timed("a port's name", resolves_any, 500)
    timed("a name that nobody has", lambda: resolves(guest, "nobody.openstacklocal", ""), 500)
    timed("an outside name", lambda: resolves(guest, "a.example", services.OUTSIDE_ADDRESS), 500)
    timed("metadata", lambda: gets_metadata(guest), 100)
    floods = [dnsperf(other, [other["dns_name"], "a.example"], 5) for other in others]
    time.sleep(0.5)
    timed("a port's name, beside five floods", resolves_any, 500)
    timed("metadata, beside five floods", lambda: gets_metadata(guest), 100)
    print("answers a second to each flood of 12,000:", [answered(flood, 5) for flood in floods])
    cloud.boot(guests[1:])
    boot_storm(guests, far[0])
    print(f"then: agent {cloud.memory('host-0')}, proxy {cloud.memory('proxy-0')}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=int, metavar="HOSTS")
    parser.add_argument("--guests", type=int, default=1000)
    parser.add_argument("--nova-ms", type=float, default=10)
    arguments = parser.parse_args()
    if os.getpid() != 1 or "IN_SANDBOX" not in os.environ:
        sandbox = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvpe("unshare", [*sandbox, sys.executable, "-u", *sys.argv], os.environ | {"IN_SANDBOX": "1"})
    main(arguments)
