#!/usr/bin/env python3
"""Web load balancers between Linux guests, in the sandbox of tests/cases. See docs/operating/web-proxies.md.

    sudo benchmarks/balancers/web.py start|rate|edits|zone

Run it from the project's root, after `make programs`. It needs haproxy, nginx and wrk.
"""

import concurrent.futures
import pathlib
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "tests/cases"))
import rig  # type: ignore[import-not-found]
import rig.clients as lab  # type: ignore[import-not-found]
import webs  # type: ignore[import-not-found]

TENANT, LBAAS, PAGE = "spare", lab.LBAAS, "x" * 1000


class Shop:
    """The client is on h0, and two servers are on h1. The proxies are on the other hosts, each in a zone of its own."""

    def __init__(self, proxy_hosts: int) -> None:
        self.site = site = lab.Lab(hosts=2 + proxy_hosts, flags={"api": f"--barbican-url {webs.BARBICAN}"})
        site.cloud.command("proxies 0 h0 h1")
        for host in site.cloud.hosts[2:]:
            site.cloud.command(f"zone {host} {host}")
        self.api, self.certificate = site.api, webs.Barbican().certify("shop.example")
        self.trust = webs.trusting(self.certificate)
        self.network, group = site.network(TENANT, "10.7.0.0/16"), site.group(TENANT)
        self.client, *self.servers = [
            site.vm(TENANT, self.network, host, security_groups=[group], fixed_ips=[{"ip_address": f"10.7.0.{last}"}])
            for last, host in ((10, "h0"), (11, "h1"), (12, "h1"))
        ]
        for guest in [self.client, *self.servers]:
            lab.sh("ip route add 10.7.0.0/16 dev eth0", guest.ns)
        for server in self.servers:
            serve(server.ns, [8080])

    def post(self, members: int = 2) -> dict[str, Any]:
        body = webs.tree(self.network.subnet, [it.ip for it in self.servers[:members]], self.certificate)
        for listener in body["loadbalancer"]["listeners"]:
            listener["default_pool"]["healthmonitor"] = {"type": "HTTP", "delay": 5, "timeout": 3, "max_retries": 1}
        made: dict[str, Any] = self.api.must("POST", f"{LBAAS}/loadbalancers", body, TENANT)["loadbalancer"]
        return made

    def balancer(self, members: int = 2) -> dict[str, Any]:
        made = self.post(members)
        webs.await_active(self.api, made["id"])
        time.sleep(3)
        return made


def serve(ns: str, ports: list[int]) -> None:
    listens = " ".join(f"listen {it} backlog=4096;" for it in ports)
    pathlib.Path(f"/run/{ns}.conf").write_text(f"""pid /run/{ns}.pid; events {{ worker_connections 8192; }}
        http {{ access_log off; keepalive_requests 100000000; server {{ {listens} return 200 {PAGE}; }} }}""")
    lab.sh(f"nginx -e /run/{ns}.log -c /run/{ns}.conf >/dev/null 2>&1", ns)


def wrk(ns: str, line: str, seconds: int) -> subprocess.Popen[str]:
    command = f"exec nsenter --net=/run/netns/{ns} wrk --threads 1 --timeout 10s --duration {seconds} {line}"
    return subprocess.Popen(command, shell=True, stdout=subprocess.PIPE, text=True)


def outcome(load: subprocess.Popen[str]) -> tuple[int, int]:
    """How many requests were answered, and how many failed."""
    text = load.communicate()[0]
    errors = re.findall(r"(?:connect|read|write|timeout|responses:) (\d+)\b", text.partition("requests in")[2])
    return int(re.findall(r"(\d+) requests in", text)[0]), sum(map(int, errors))


def spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    p50, p99 = (1000 * ordered[int(share * len(ordered))] for share in (0.5, 0.99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, of {len(ordered)}"


def start() -> str:
    """From the POST of a tree to the first answer over TLS."""
    shop = Shop(3)

    def first_answer(_: int) -> tuple[float, str]:
        began, made = time.monotonic(), shop.post()
        # Each try is a new connection, since TCP would repeat a SYN only after a second.
        while True:
            waited = time.monotonic() - began
            probe = lab.connect(shop.client.ns, made["vip_address"], 443, limit=max(0.01, waited / 10))
            try:
                probe.settimeout(30)
                probe.getpeername()
                with shop.trust.wrap_socket(probe, server_hostname="shop.example") as secure:
                    secure.sendall(b"GET / HTTP/1.0\r\n\r\n")
                    if b" 200 " in secure.recv(100):
                        return time.monotonic() - began, made["id"]
            except OSError:
                probe.close()
            time.sleep(0.002)

    def remove(balancer: str) -> None:
        shop.api.must("DELETE", f"{LBAAS}/loadbalancers/{balancer}?cascade=true", who=TENANT)

    alone = []
    for number in range(100):
        took, balancer = first_answer(number)
        alone.append(took)
        remove(balancer)
    with concurrent.futures.ThreadPoolExecutor(100) as pool:
        together = [took for took, _ in pool.map(first_answer, range(100))]
    time.sleep(5)
    sizes = [pathlib.Path(f"/proc/{it}/smaps_rollup").read_text() for it in shop.site.web.pids("h2")]
    memory = sum(int(re.findall(r"Pss: +(\d+)", it)[0]) for it in sizes) / len(sizes) / 1024
    return f"one at a time: {spread(alone)}; at once: {spread(together)}; {memory:.1f} MiB for each idle proxy"


def rate() -> str:
    """One proxy, against HAProxy with the same files between three namespaces on a bridge."""
    shop = Shop(1)
    vip, [jail] = shop.balancer(1)["vip_address"], shop.site.web.jails("h2")
    config = (jail / "config/haproxy.cfg").read_text()
    own = re.findall(r"bind ipv4@([\d.]+)", config)[0]
    config = re.sub(r".*stats socket.*\n", "", config).replace(" /config/", f" {jail}/config/")
    lists = "".join(path.read_text() for path in jail.glob("config/*.certificates"))
    pathlib.Path("/run/list").write_text(lists.replace("/secrets/", f"{jail}/secrets/"))
    pathlib.Path("/run/haproxy.cfg").write_text(re.sub(r"crt-list \S+", "crt-list /run/list", config))
    lab.sh("ip netns add switch; ip -n switch link add bridge up type bridge")
    for name, address in ("near", shop.client.ip), ("proxy", own), ("far", vip):
        lab.sh(f"""ip netns add {name}; ip -n switch link add to-{name} up master bridge type veth peer eth0 netns {name}
            ip -n {name} link set eth0 mtu 1370 up; ip -n {name} addr add {address}/16 dev eth0""")
    serve("far", sorted({int(it) for it in re.findall(r"server \S+ ipv4@[\d.]+:(\d+)", config)}))
    lab.sh("haproxy -D -m 1024 -f /run/haproxy.cfg >/dev/null 2>&1", "proxy")
    lines = []
    for what, line in ("HTTP", "http://"), ("HTTPS", "https://"), ("HTTPS, a connection each", "-H Connection:\\ close https://"):
        pairs = []
        for _ in range(3):
            ways = (shop.client.ns, vip), ("near", own)
            (ours, failed), (bridge, _) = [outcome(wrk(ns, f"--connections 64 {line}{to}/", 4)) for ns, to in ways]
            pairs.append(f"{ours // 4} / {bridge // 4} = {ours / bridge:.2f}" + f" ({failed} failed)" * bool(failed))
        lines.append(f"{what}: {', '.join(pairs)}")
    return "\n".join(lines)


def edits() -> str:
    """From an edit's request until ACTIVE, beside clients that never pause."""
    shop = Shop(3)
    made, api = shop.balancer(1), shop.api
    listener, pool = (api.must("GET", f"{LBAAS}/{it}?name=https", who=TENANT)[it][0]["id"] for it in ("listeners", "pools"))

    def set_timeout(number: int) -> None:
        api.must("PUT", f"{LBAAS}/listeners/{listener}", {"listener": {"timeout_client_data": 60_000 + number}}, TENANT)

    def set_members(number: int) -> None:
        members = [{"address": it.ip, "protocol_port": 8080} for it in shop.servers[: 2 - number % 2]]
        api.must("PUT", f"{LBAAS}/pools/{pool}/members", {"members": members}, TENANT)

    def swap_member(number: int) -> None:
        members = [{"address": shop.servers[1 - number % 2].ip, "protocol_port": 8080}]
        api.must("PUT", f"{LBAAS}/pools/{pool}/members", {"members": members}, TENANT)

    lines = []
    kinds: dict[str, Callable[[int], None]] = {"a listener": set_timeout, "a member comes or goes": set_members, "the only member is replaced": swap_member}
    for what, edit in kinds.items():
        url, times = f"https://{made['vip_address']}/", []
        loads = [wrk(shop.client.ns, f"--connections {it} {url}", 600) for it in ("8", "1 -H Connection:\\ close")]
        for number in range(50):
            time.sleep(0.2)
            began = time.monotonic()
            edit(number)
            webs.await_active(api, made["id"])
            times.append(time.monotonic() - began)
        # A request that hangs counts once it has timed out.
        time.sleep(12)
        for load in loads:
            load.send_signal(signal.SIGINT)
        answered, failed = map(sum, zip(*map(outcome, loads), strict=True))
        lines.append(f"{what}: {spread(times)}; {failed} of {answered} requests failed")
    return "\n".join(lines)


def zone() -> str:
    """A hundred new connections a second, while the host of one proxy in three is cut off."""
    shop = Shop(3)
    vip, lines = shop.balancer()["vip_address"], []

    def visit() -> tuple[float, float, bool]:
        began = time.monotonic()
        is_answered = webs.Browser(shop.client.ns, vip, shop.trust, limit=10).get().status == 200
        return began, time.monotonic(), is_answered

    def lose(host: str) -> tuple[Any, float]:
        time.sleep(2)
        return shop.site.cloud.cut(host), time.monotonic()

    for host in shop.site.cloud.hosts[2:]:
        with concurrent.futures.ThreadPoolExecutor(1000) as pool:
            loss, visits = pool.submit(lose, host), []
            for _ in range(800):
                visits.append(pool.submit(visit))
                time.sleep(0.01)
        fault, lost = loss.result()
        fault.end()
        results = [it.result() for it in visits]
        before, after = (sum(not ok for began, _, ok in results if (began < lost) == it) for it in (True, False))
        slow = [end - began for began, end, ok in results if ok and end - began > 0.9]
        lines.append(f"{host}: of {len(results)}, {before} open ones and {after} later ones failed; {len(slow)} took 1 to {max(slow, default=0):.1f} s")
        time.sleep(25)
    return "\n".join(lines)


rig.main(lambda: (False, "\n" + {it.__name__: it for it in (start, rate, edits, zone)}[sys.argv[1]]()))
