"""A real Keystone on loopback, with Neutron and Meshgate behind it as two regions."""

import contextlib
import json
import os
import pathlib
import socket
import string
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from typing import Any

import requests

HERE = pathlib.Path(__file__).resolve().parent
BIN = HERE.parents[1] / "bin"
TOOLS = pathlib.Path(sys.executable).parent
PASSWORD = "test-password"

# Neutron's migrations do not run on SQLite, so its tables are made from its models.
CREATE_TABLES = """
import sys, sqlalchemy
from neutron.common import config
config.register_common_config_options()
from neutron.db.migration.models import head
head.get_metadata().create_all(sqlalchemy.create_engine(sys.argv[1]))
"""
# One of those migrations adds these.
DEFAULT_RULES = [
    {"direction": direction, "ethertype": ethertype, "used_in_default_sg": True, **more}
    | {"description": f"Legacy default SG rule for {direction} traffic"}
    for direction, more in [
        ("egress", {"used_in_non_default_sg": True}),
        ("ingress", {"remote_group_id": "PARENT", "used_in_non_default_sg": False}),
    ]
    for ethertype in ("IPv4", "IPv6")
]

http = requests.Session()
http.trust_env = False


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


@contextlib.contextmanager
def serving(url: str, log: pathlib.Path, command: list[Any], **more: str) -> Iterator[None]:
    """Runs a server, once it answers at `url`."""
    with (
        log.open("w") as output,
        subprocess.Popen(command, env=os.environ | more, stdout=output, stderr=output) as process,
    ):
        try:
            while not answers(url):
                assert process.poll() is None, log.read_text()[-4000:]
                time.sleep(0.2)
            yield
        finally:
            process.terminate()


def answers(url: str) -> bool:
    try:
        return http.get(url, timeout=120).status_code < 500
    except requests.ConnectionError:
        return False


def gunicorn(address: str, module: str, workers: int) -> list[Any]:
    # Both services would take gunicorn's arguments for their own.
    code = "import sys; from gunicorn.app.wsgiapp import WSGIApplication as App; app = App(); "
    code += "del sys.argv[1:]; app.run()"
    options = ["--bind", address, "--workers", str(workers), "--timeout", "300"]
    return [sys.executable, "-c", code, *options, module]


def render(name: str, folder: pathlib.Path, **values: str) -> pathlib.Path:
    template = string.Template((HERE / name).read_text())
    text = template.substitute(FOLDER=folder, PREFIX=sys.prefix, PASSWORD=PASSWORD, **values)
    (folder / name).write_text(text)
    return folder / name


class Keystone:
    """Its admin's view."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.admin = self.log_in("admin", self.scope("admin"))

    @staticmethod
    def scope(project: str) -> dict[str, Any]:
        return {"project": {"name": project, "domain": {"id": "default"}}}

    def issue(self, method: str, proof: dict[str, Any], scope: Any = None) -> str:
        auth = {"identity": {"methods": [method], method: proof}}
        auth |= {"scope": scope} if scope else {}
        reply = http.post(f"{self.url}/auth/tokens", json={"auth": auth})
        assert reply.ok, reply.text
        return reply.headers["X-Subject-Token"]

    def log_in(self, name: str, scope: Any) -> str:
        user = {"name": name, "password": PASSWORD, "domain": {"id": "default"}}
        return self.issue("password", {"user": user}, scope)

    def call(self, method: str, path: str, body: Any = None, token: str = "") -> Any:
        headers = {"X-Auth-Token": token or self.admin}
        reply = http.request(method, f"{self.url}/{path}", json=body, headers=headers)
        assert reply.ok, reply.text
        return reply.json() if reply.content else None

    def create(self, kind: str, **fields: Any) -> str:
        return self.call("POST", f"{kind}s", {kind: fields})[kind]["id"]

    def role(self, name: str) -> str:
        found = self.call("GET", f"roles?name={name}")["roles"]
        return found[0]["id"] if found else self.create("role", name=name)

    def new_user(self, *roles: str, project: str = "") -> dict[str, str]:
        """A user with these roles, by default in a new project of the same name."""
        name = uuid.uuid4().hex
        project = project or self.create("project", name=name)
        user = self.create("user", name=name, password=PASSWORD)
        for role in roles:
            self.call("PUT", f"projects/{project}/users/{user}/roles/{self.role(role)}")
        token = self.log_in(name, {"project": {"id": project}})
        return {"name": name, "id": user, "project": project, "token": token}

    def register(self, region: str, url: str, kind: str = "network") -> None:
        """Makes `url` that kind of service of `region`."""
        found = self.call("GET", f"services?type={kind}")["services"]
        service = found[0]["id"] if found else self.create("service", type=kind)
        for old in self.call("GET", f"endpoints?service_id={service}&region_id={region}")["endpoints"]:
            self.call("DELETE", f"endpoints/{old['id']}")
        self.create("endpoint", service_id=service, interface="public", url=url, region=region)


@contextlib.contextmanager
def keystone(folder: pathlib.Path) -> Iterator[Keystone]:
    address = free_address()
    url, config = f"http://{address}/v3", render("keystone.conf", folder)
    owner = ["--keystone-user", str(os.getuid()), "--keystone-group", str(os.getgid())]
    bootstrap = ["--bootstrap-password", PASSWORD, "--bootstrap-public-url", url]
    for step in (["db_sync"], ["fernet_setup", *owner], ["bootstrap", *bootstrap]):
        command = [TOOLS / "keystone-manage", "--config-file", config, *step]
        subprocess.run(command, check=True, capture_output=True)
    command = gunicorn(address, "keystone.wsgi.api", 3)
    with serving(url, folder / "keystone.log", command, OS_KEYSTONE_CONFIG_FILES=str(config)):
        yield Keystone(url)


@contextlib.contextmanager
def neutron(folder: pathlib.Path, identity: Keystone) -> Iterator[str]:
    address = free_address()
    url, config = f"http://{address}", render("neutron.conf", folder, KEYSTONE=identity.url)
    render("policy.yaml", folder)
    database = f"sqlite:///{folder}/neutron.db"
    subprocess.run([sys.executable, "-Wignore", "-c", CREATE_TABLES, database], check=True)
    identity.register("neutron", url)
    command = gunicorn(address, "neutron.wsgi.api", 1)
    with serving(url, folder / "neutron.log", command, OS_NEUTRON_CONFIG_FILES=str(config)):
        network = {"name": "public", "router:external": True}
        public = create(url, identity.admin, "network", network)
        subnet = {"network_id": public, "ip_version": 4, "cidr": "198.18.0.0/15"}
        create(url, identity.admin, "subnet", subnet | {"enable_dhcp": False})
        for rule in DEFAULT_RULES:
            create(url, identity.admin, "default_security_group_rule", rule)
        yield url


def create(url: str, token: str, kind: str, fields: dict[str, Any]) -> str:
    path = f"{url}/v2.0/{kind.replace('_', '-').replace('policy', 'policie')}s"
    reply = http.post(path, json={kind: fields}, headers={"X-Auth-Token": token})
    assert reply.ok, reply.text
    return reply.json()[kind]["id"]


@contextlib.contextmanager
def meshgate(folder: pathlib.Path, identity: Keystone, *flags: str, taps: bool = False) -> Iterator[str]:
    """A cluster, with one more API server that checks tokens at Keystone."""
    up = [BIN / "meshgate", "up", "--dir", folder, "--hosts", "2", "--store-replicas", "1"]
    subprocess.run([*up, "--no-tls", "--detach", *["--taps"] * taps], check=True, capture_output=True)
    try:
        processes = json.loads((folder / "cluster.json").read_text())["processes"]
        command = next(it["command"] for it in processes if it["role"] == "api")
        address = free_address()
        own = {"--listen": address, "--metrics-listen": free_address()}
        for flag, value in (own | {"--audit-log": folder / "audit.log"}).items():
            command[command.index(flag) + 1] = value
        url = f"http://{address}"
        identity.register("meshgate", url)
        account = {"auth_url": identity.url, "name": "admin", "password": PASSWORD, "project": "admin"}
        (folder / "account.toml").write_text("".join(f'{key} = "{value}"\n' for key, value in account.items()))
        command += ["--keystone-url", identity.url, "--keystone-auth", folder / "account.toml"]
        command += ["--dns-domain", "cloud.example.", "--vlan-ranges", "physnet1:100:199", *flags]
        with serving(url, folder / "api.log", command):
            yield url
    finally:
        subprocess.run([BIN / "meshgate", "down", "--dir", folder], check=True, capture_output=True)
