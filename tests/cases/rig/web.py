"""A cloud that takes proxies, members that say what they have read, and clients that keep a record."""

import contextlib
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any

import rig
from rig import clients

import webs
from linux import now, open_socket, spawn

OWNER, LBAAS, CONTROL = clients.OWNER, clients.LBAAS, rig.CONTROL
FORWARDED = {"X-Forwarded-For": "true"}
UPGRADED = b"HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n"
Json = dict[str, Any]


def serve(ns: str, name: str, port: int = 8080) -> None:
    """Answers `NAME sees PEER` and the request, over both IP versions. It takes N seconds for /slow/N, and echoes on a WebSocket."""
    listener = open_socket(ns, socket.SOCK_STREAM, socket.AF_INET6)
    listener.bind(("::", port))
    listener.listen(1024)

    def talk(connection: socket.socket, peer: tuple[str, int]) -> None:
        with connection, contextlib.suppress(OSError):
            read = b""
            while more := connection.recv(65536):
                if b"\r\n\r\n" not in (read := read + more):
                    continue
                if b"websocket" in read:
                    connection.sendall(UPGRADED)
                    while more := connection.recv(65536):
                        connection.sendall(more)
                    return
                time.sleep(float(read.split()[1][6:]) if read.startswith(b"GET /slow/") else 0)
                body, read = f"{name} sees {peer[0].removeprefix('::ffff:')}\n".encode() + read, b""
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def accept() -> None:
        while True:
            spawn(talk, *listener.accept())

    spawn(accept)


def pool(*members: Any, **more: Any) -> Json:
    listed = [{"address": it if isinstance(it, str) else it.ip, "protocol_port": 8080} for it in members]
    return {"name": "pages", "protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "members": listed} | more


def http(default_pool: Json, port: int = 80, **more: Any) -> Json:
    return {"protocol": "HTTP", "protocol_port": port, "insert_headers": FORWARDED, "default_pool": default_pool} | more


def https(default_pool: Json, certificate: webs.Certificate, **more: Any) -> Json:
    return http(default_pool, 443, protocol="TERMINATED_HTTPS", default_tls_container_ref=certificate.reference, **more)


class Site(clients.Site):
    """h0 has the guests' first home, and every host takes proxies unless `marked` names some."""

    def __init__(self, hosts: int = 3, marked: str = "") -> None:
        super().__init__(hosts=hosts, flags={"api": f"--barbican-url {webs.BARBICAN}"})
        self.barbican, self.wrong = webs.Barbican(), list[str]()
        if others := [it for it in self.cloud.hosts if marked and it not in marked.split()]:
            self.cloud.command(f"proxies 0 {' '.join(others)}")

    def member(self, network: Any, host: str, name: str, **more: Any) -> Any:
        guest = self.guest(network, host, **more)
        serve(guest.ns, name)
        return guest

    def tree(self, network: Any, *listeners: Json, **more: Any) -> Json:
        made = self.balancer(network, listeners=listeners, **more)
        self.settle(made)
        return made

    def settle(self, balancer: Json) -> None:
        self.applied()
        webs.await_active(self.api, balancer["id"])

    def edit(self, balancer: Json, method: str, path: str, who: str = OWNER, **body: Any) -> Any:
        """Returns once that is ACTIVE."""
        reply = self.api.must(method, f"{LBAAS}/{path}", body or None, who)
        self.settle(balancer)
        return next(iter(reply.values())) if reply else None

    def proxies(self, balancer: Json) -> list[Json]:
        return self.api.must("GET", f"/ports?device_owner=Octavia:proxy&device_id=lb-{balancer['id']}")["ports"]

    def check(self, what: str, holds: object, saw: object = "") -> None:
        print(f"{now():7.2f} {'ok   ' if holds else 'WRONG'} {what}: {str(saw)[:400]}", flush=True)
        self.wrong += [f"{what}: {str(saw)[:160]}"] * (not holds)

    def verdict(self, good: str) -> tuple[bool, str]:
        return bool(self.wrong), "; ".join(self.wrong) or good


class Crowd:
    """Clients that ask all the time. `take` gives what they got since it was last called, as (start, seconds, answer)."""

    def __init__(self, ns: str, address: str, trust: ssl.SSLContext | None = None, keeps: tuple[bool, ...] = (False, False, True, True)) -> None:
        self.record, self.is_over, self.open = list[tuple[float, float, webs.Answer]](), False, dict[int, float]()
        for number, keep in enumerate(keeps):
            spawn(self.repeat, number, webs.Browser(ns, address, trust), keep)

    def repeat(self, number: int, browser: webs.Browser, keep: bool) -> None:
        while not self.is_over:
            self.open[number] = began = now()
            answer = browser.get("/", keep)
            self.record.append((began, now() - began, answer))
            time.sleep(0.05)

    def take(self) -> list[tuple[float, float, webs.Answer]]:
        since = now()
        clients.wait_for(lambda: min(self.open.values(), default=0) > since, 60)
        taken, self.record = self.record, []
        return taken

    def failures(self) -> list[str]:
        return [f"at {began:.1f} after {took:.1f} s: {it.status} {it.body[:40]!r}" for began, took, it in self.take() if it.status != 200]


def play(*cases: Callable[[], tuple[bool, str]]) -> None:
    clients.play(*cases)
