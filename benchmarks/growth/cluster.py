"""A cluster that `meshgate up` started: its API, its processes, and further relays and API servers beside them."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# Above those that `meshgate up` uses.
SPARE_PORT = 17000
PATIENCE_S = 300


class Client:
    """An admin's connection to one API server."""

    def __init__(self, address: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(address, timeout=PATIENCE_S)
        self.headers = {"X-Auth-Token": token, "Content-Type": "application/json"}

    def call(self, method: str, path: str, body: Json | None = None, key: str = "") -> tuple[int, bytes]:
        path = path if path.startswith("/") else f"/v2.0/{path}"
        headers = self.headers | ({"Idempotency-Key": key} if key else {})
        self.connection.request(method, path, json.dumps(body) if body else None, headers)
        reply = self.connection.getresponse()
        return reply.status, reply.read()

    def must(self, method: str, path: str, body: Json | None = None) -> Any:
        """Asks again after a refusal that passes, or an unknown outcome."""
        deadline, key = time.monotonic() + PATIENCE_S, "" if method == "GET" else str(uuid.uuid4())
        status, text = self.call(method, path, body, key)
        while status in (429, 503, 504) and time.monotonic() < deadline:
            self.connection.close()
            time.sleep(0.2)
            status, text = self.call(method, path, body, key)
        if status >= 300:
            raise RuntimeError(f"{method} {path}: {status} {text[:400].decode()}")
        return json.loads(text or "{}")

    def create(self, kind: str, items: list[Json]) -> list[str]:
        name, ids = kind.replace("-", "_") + "s", []
        for at in range(0, len(items), 500):
            ids += [it["id"] for it in self.must("POST", f"{kind}s?fields=id", {name: items[at : at + 500]})[name]]
        return ids


@dataclass
class Spare:
    """A further relay or API server, which has become healthy."""

    pid: int
    listen: str
    seconds: float


@dataclass
class Cluster:
    folder: Path
    programs: Path

    def manifest(self) -> Json:
        return dict(json.loads((self.folder / "cluster.json").read_text()))

    def process(self, name: str) -> Json:
        return dict(next(it for it in self.manifest()["processes"] if it["name"] == name))

    def client(self, address: str | None = None) -> Client:
        manifest = self.manifest()
        return Client(address or manifest["api"][0].removeprefix("http://"), manifest["tokens"]["admin"])

    def up(self) -> None:
        """Leaves three store members, and one each of the API server, the relay, the gateway and the host."""
        command = [str(self.programs / "meshgate"), "up", "--dir", str(self.folder), "--no-tls", "--detach"]
        subprocess.run([*command, "--hosts", "1", "--gateways", "1"], check=True, stdout=subprocess.DEVNULL)
        self.stop("api-1")
        self.stop("relay-1")

    def down(self) -> None:
        subprocess.run([self.programs / "meshgate", "down", "--dir", self.folder], check=True)

    def stop(self, name: str) -> None:
        os.kill(self.process(name)["pid"], signal.SIGKILL)

    def etcds(self) -> list[int]:
        supervisors = [it["pid"] for it in self.manifest()["processes"] if it["role"] == "store"]
        tasks = [task for pid in supervisors for task in Path(f"/proc/{pid}/task").iterdir()]
        children = [int(pid) for task in tasks for pid in (task / "children").read_text().split()]
        return [pid for pid in children if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]

    @contextlib.contextmanager
    def spare(self, like: str) -> Iterator[Spare]:
        """Starts another process like that one, on ports of its own."""
        command = [str(self.programs / "meshgate"), *self.process(like)["command"][1:]]
        ip = command[command.index("--listen") + 1].split(":")[0]
        listen, metrics, own = f"{ip}:{SPARE_PORT}", f"{ip}:{SPARE_PORT + 1}", self.folder / "spare"
        values = {"--listen": listen, "--metrics-listen": metrics, "--audit-log": own / "audit"}
        own.mkdir(exist_ok=True)
        command = [str(values.get(option, word)) for option, word in zip(["", *command], command, strict=False)]
        with (self.folder / "logs/spare.log").open("w") as log:
            began, child = time.monotonic(), subprocess.Popen(command, stderr=log)
        try:
            while not is_healthy(metrics):
                if child.poll() is not None or time.monotonic() > began + PATIENCE_S:
                    raise RuntimeError(f"it has not started; see {log.name}")
                time.sleep(0.02)
            yield Spare(child.pid, listen, time.monotonic() - began)
        finally:
            child.kill()
            child.wait()
            shutil.rmtree(own)


def is_healthy(metrics: str) -> bool:
    try:
        with urllib.request.urlopen(f"http://{metrics}/healthz", timeout=5):
            return True
    except OSError:
        return False


def cpu_s(*pids: int) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in stats) / 100


def memory_mib(pid: int) -> str:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    now, peak = (int(fields[name].split()[0]) >> 10 for name in ("VmRSS", "VmHWM"))
    return f"{now} MiB (peak {peak})"
