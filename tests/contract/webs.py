"""What web load balancers need in a sandbox: hosts that run proxies, a stand-in for Barbican, web servers and a browser."""

import contextlib
import http.client
import http.server
import json
import os
import pathlib
import signal
import socket
import ssl
import subprocess
import uuid
from collections.abc import Iterable
from typing import Any, NamedTuple

from api import Api
from cloud import WORK, Cloud
from linux import Incomplete, open_socket, sh, spawn, wait_for

LBAAS = "/load-balancer/v2/lbaas"
SWITCH, BARBICAN_PORT, METADATA_PORT = "10.0.0.254", 9311, 9698
BARBICAN = f"http://{SWITCH}:{BARBICAN_PORT}"


class Certificate(NamedTuple):
    reference: str
    pem: str  # the file that a browser trusts
    key: str  # the file of its key


class Barbican:
    """It lets anybody read any secret."""

    def __init__(self) -> None:
        self.secrets = secrets = dict[str, bytes]()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                secret = secrets.get((self.path.split("/") + [""] * 3)[3], b"")
                about = {"status": "ACTIVE", "secret_type": "opaque", "content_types": {"default": "application/octet-stream"}}
                body = secret if self.path.endswith("/payload") or not secret else json.dumps(about).encode()
                self.send_response(200 if secret else 404)
                self.send_header("Content-Length", str(len(body)))
                with contextlib.suppress(OSError):
                    self.end_headers()
                    self.wfile.write(body)

            def log_message(self, *_: object) -> None:
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

        spawn(Server((SWITCH, BARBICAN_PORT), Handler).serve_forever)

    def put(self, payload: bytes) -> str:
        """Returns its reference."""
        name = str(uuid.uuid4())
        self.secrets[name] = payload
        return f"{BARBICAN}/v1/secrets/{name}"

    def certify(self, name: str) -> Certificate:
        """Stores a new certificate for that name, as PKCS #12."""
        path = f"/run/{uuid.uuid4()}"
        sh(f"""openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -addext subjectAltName=DNS:{name} -keyout {path}.key -out {path}.pem
            openssl pkcs12 -export -inkey {path}.key -in {path}.pem -passout pass: -out {path}.p12""")
        return Certificate(self.put(pathlib.Path(f"{path}.p12").read_bytes()), f"{path}.pem", f"{path}.key")


def give_flags(cloud: Cloud, hosts: Iterable[str]) -> None:
    """They count from each node's next start. The API servers need `--barbican-url` too."""
    for name in cloud.apis:
        cloud.nodes[name].flags += f" --metadata-listen {cloud.nodes[name].ip}:{METADATA_PORT}"
    for name in hosts:
        cloud.nodes[name].flags = f"--proxy-socket {cloud.nodes[name].home}/proxy"


class Supervisors:
    """`meshgate web` on each of those hosts, which it marks. Nothing restarts one, and no fault of `cloud` ends one."""

    def __init__(self, cloud: Cloud, hosts: list[str], capacity: int = 200) -> None:
        self.cloud, self.processes = cloud, dict[str, subprocess.Popen[bytes]]()
        for host in hosts:
            self.start(host)
        cloud.command(f"proxies {capacity} {' '.join(hosts)}")

        def ready_at(server: str) -> int:
            status = Api(cloud).call("GET", "/meshgate/v1/status", server=server)
            return sum(it["ready"] for it in status.body.get("proxies", [])) if status.ok else 0

        if not wait_for(lambda: all(ready_at(server) >= len(hosts) for server in cloud.apis), 60):
            raise Incomplete("the supervisors of web proxies did not start")

    def folder(self, host: str) -> pathlib.Path:
        return pathlib.Path(self.cloud.nodes[host].home, "web")

    def start(self, host: str) -> None:
        node = self.cloud.nodes[host]
        line = (
            f"nsenter --net=/run/netns/{host} {node.bin}/meshgate web --agent-socket {node.home}/proxy --runtime-dir {self.folder(host)} "
            f"--credentials {node.home}/keys/credentials --metadata-servers {self.cloud.addresses(self.cloud.apis, METADATA_PORT)} "
            f"--metrics-listen {node.ip}:9707"
        )
        with open(f"{self.cloud.logs}/{host}-web.log", "a") as log:
            self.processes[host] = subprocess.Popen(line.split(), stderr=log)

    def kill(self, host: str) -> None:
        """Its proxies go on."""
        process = self.processes.pop(host)
        process.kill()
        process.wait()

    def jails(self, host: str) -> list[pathlib.Path]:
        """One for each of its proxies. The config is in `config`, and the keys are in `secrets`."""
        return list(self.folder(host).glob("*/jail"))

    def pids(self, host: str) -> list[int]:
        """Those of its processes of HAProxy."""
        found = []
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                found += [int(process.name)] * any((process / "root").samefile(jail) for jail in self.jails(host))
        return found

    def crash_proxies(self, host: str) -> None:
        for pid in self.pids(host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def holders(self, key: str) -> list[str]:
        """The files of the cloud that have this key, as PEM or as DER."""
        pem = pathlib.Path(key).read_text()
        line = pem.splitlines()[12].encode()
        der = subprocess.run(["openssl", "base64", "-d"], input=line + b"\n", capture_output=True, check=True).stdout
        found = []
        for path in pathlib.Path(WORK).rglob("*"):
            with contextlib.suppress(OSError):
                if path.is_file() and path.stat().st_blocks and path.suffix != ".table":
                    content = path.read_bytes()
                    found += [str(path.relative_to(WORK))] * (line[8:40] in content.replace(b"\n", b"") or der in content)
        return found


def status(api: Api, balancer: str) -> str | None:
    reply = api.call("GET", f"{LBAAS}/loadbalancers/{balancer}")
    return reply.body["loadbalancer"]["provisioning_status"] if reply.ok else None


def await_active(api: Api, balancer: str, limit: float = 60) -> None:
    if not wait_for(lambda: status(api, balancer) == "ACTIVE", limit, 0.01):
        raise Incomplete(f"a load balancer is still {status(api, balancer)}")


def tree(subnet: str, members: list[str], certificate: Certificate, member_port: int = 8080, **more: Any) -> dict[str, Any]:
    """The body of a POST, for HTTPS on 443 and HTTP on 80."""
    pool = {"protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "members": [{"address": it, "protocol_port": member_port} for it in members]}
    shared = {"insert_headers": {"X-Forwarded-For": "true"}}
    secure = {"name": "https", "protocol": "TERMINATED_HTTPS", "protocol_port": 443, "default_tls_container_ref": certificate.reference}
    plain = {"name": "http", "protocol": "HTTP", "protocol_port": 80}
    listeners = [it | shared | {"default_pool": pool | {"name": it["name"]}} for it in (secure, plain)]
    return {"loadbalancer": {"vip_subnet_id": subnet, "listeners": listeners} | more}


def mirror(ns: str, name: str, port: int = 8080) -> None:
    """Answers each request with `served by NAME` and all that it has read. After an upgrade to a WebSocket, it echoes."""
    listener = open_socket(ns, socket.SOCK_STREAM)
    listener.bind(("", port))
    listener.listen(1024)

    def talk(connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            read = b""
            while more := connection.recv(65536):
                read += more
                if b"\r\n\r\n" not in read.partition(b"GET ")[2]:
                    continue
                if b"websocket" in read:
                    connection.sendall(b"HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")
                    while more := connection.recv(65536):
                        connection.sendall(more)
                    return
                body, read = f"served by {name}\n".encode() + read, b""
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def accept() -> None:
        while True:
            spawn(talk, listener.accept()[0])

    spawn(accept)


class Answer(NamedTuple):
    status: int
    location: str
    body: str


class Browser(http.client.HTTPConnection):
    """Keeps its connection for as long as the server lets it. With `trust`, it speaks TLS to port 443."""

    def __init__(self, ns: str, address: str, trust: ssl.SSLContext | None = None, port: int = 0, name: str = "shop.example", limit: float = 20) -> None:
        super().__init__(name, port or (443 if trust else 80))
        self.ns, self.address, self.trust, self.limit = ns, address, trust, limit

    def connect(self) -> None:
        self.sock = open_socket(self.ns, socket.SOCK_STREAM, socket.AF_INET6 if ":" in self.address else socket.AF_INET)
        self.sock.settimeout(self.limit)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock.connect((self.address, self.port))
        if self.trust:
            self.sock = self.trust.wrap_socket(self.sock, server_hostname=self.host)

    def get(self, path: str = "/", keep: bool = False, **headers: str) -> Answer:
        """Without an answer, the status is 0 and the body says why."""
        try:
            self.request("GET", path, headers=headers)
            reply = self.getresponse()
            return Answer(reply.status, reply.getheader("Location", ""), reply.read().decode("latin-1"))
        except (OSError, http.client.HTTPException) as error:
            keep = False
            return Answer(0, "", repr(error))
        finally:
            if not keep:
                self.close()

    def upgrade(self) -> "Browser":
        """To a WebSocket."""
        self.connect()
        self.sock.sendall(b"GET / HTTP/1.1\r\nHost: a\r\nConnection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
        if b" 101 " not in (answer := self.sock.recv(65536)):
            raise Incomplete(f"no WebSocket: {answer!r}")
        return self

    def echoes(self) -> str:
        """ "yes", "late" or "broken"."""
        try:
            self.sock.sendall(b"?")
            return "yes" if self.sock.recv(65536) else "broken"
        except OSError as error:
            return "late" if isinstance(error, TimeoutError) else "broken"


def trusting(certificate: Certificate) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=certificate.pem)
