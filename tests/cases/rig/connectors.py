"""A source for `meshgate import`, and a listener in Nova's place.

By default the source replays what a real Neutron 29 (and Octavia 19) answered, from recorded/. With the argument `real`,
and MG_NEUTRON_PYTHON naming the Python of `make neutron`, the real ones are started and changed, and recorded anew.
"""

import gzip
import http.server
import json
import os
import pathlib
import sqlite3
import string
import subprocess
import sys
import threading
import urllib.error
import urllib.request

import rig

from cloud import WORK
from linux import Incomplete, wait_for

HERE = pathlib.Path(__file__).resolve().parent
REAL = "real" in sys.argv[1:]
NOVA_FLAGS = {"api": f"--nova-url http://10.0.0.254:8774/v2.1 --nova-auth {WORK}/nova.toml"}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def request(method, url, body=None, headers=None):
    data = None if body is None else json.dumps(body).encode()
    made = urllib.request.Request(url, data, {"Content-Type": "application/json", **(headers or {})}, method=method)
    try:
        reply = OPENER.open(made, timeout=120)
    except urllib.error.HTTPError as refusal:
        reply = refusal
    except OSError:
        return 0, None
    text = reply.read()
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, text.decode()


def serve(port, answer):
    """`answer(method, path, body, headers)` gives a status and a JSON value."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_any(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body = answer(self.command, self.path, json.loads(sent) if sent else None, self.headers)
            text = json.dumps(body).encode()
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("X-Subject-Token", "none")
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST = handle_any

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


class Nova:
    """Takes every external event with 200, as Nova does for a server that is on a host."""

    def __init__(self):
        self.events = []
        serve(8774, self._answer)

    def _answer(self, _method, _path, body, _headers):
        self.events += body["events"]
        return 200, {"events": [it | {"code": 200} for it in body["events"]]}

    def ports_with(self, name):
        return {it["tag"] for it in self.events if it["name"] == name}


NEUTRON_TABLES = """
import sys, sqlalchemy
from neutron.common import config
config.register_common_config_options()
from neutron.db.migration.models import head
head.get_metadata().create_all(sqlalchemy.create_engine(sys.argv[1]))
"""
OCTAVIA_TABLES = """
import sys, sqlalchemy
from octavia.db import base_models, models
with sqlalchemy.create_engine(sys.argv[1]).begin() as database:
    for table in base_models.BASE.metadata.tables.values():
        database.execute(sqlalchemy.schema.CreateTable(table, include_foreign_key_constraints=[]))
"""
GUNICORN = "import sys; from gunicorn.app.wsgiapp import WSGIApplication as A; a = A(); del sys.argv[1:]; a.run()"


def start_wsgi(name, port, module, environment):
    log = open(f"{rig.LOGS}/{name}.log", "w")
    command = [os.environ["MG_NEUTRON_PYTHON"], "-Wignore", "-c", GUNICORN, "--bind", f"0.0.0.0:{port}", "--timeout", "300", module]
    subprocess.Popen(command, env=os.environ | environment, stdout=log, stderr=log)
    if not wait_for(lambda: request("GET", f"http://127.0.0.1:{port}/")[0], 120, 0.3):
        raise Incomplete(f"{name} did not start")


class Neutron:
    """The real API, with the settings of tests/neutron, but with no Keystone: every caller is an admin."""

    url = "http://127.0.0.1:19696"

    def __init__(self):
        python, folder = os.environ["MG_NEUTRON_PYTHON"], "/run/neutron"
        os.makedirs(folder)
        template = string.Template(pathlib.Path(rig.PROJECT, "tests/neutron/neutron.conf").read_text())
        prefix = pathlib.Path(python).parents[1]
        pathlib.Path(folder, "neutron.conf").write_text(template.substitute(FOLDER=folder, PREFIX=prefix, PASSWORD="none", KEYSTONE=self.url))
        pathlib.Path(folder, "policy.yaml").write_text("{}")
        subprocess.run([python, "-Wignore", "-c", NEUTRON_TABLES, f"sqlite:///{folder}/neutron.db"], check=True)
        start_wsgi("neutron", 19696, "neutron.wsgi.api", {
            "OS_NEUTRON_CONFIG_FILES": f"{folder}/neutron.conf", "OS_DEFAULT__AUTH_STRATEGY": "noauth",
            "OS_DEFAULT__SERVICE_PLUGINS": "router,port_forwarding,qos,trunk,log", "OS_ML2__MECHANISM_DRIVERS": "openvswitch",
            "OS_ML2__EXTENSION_DRIVERS": "port_security,qos,dns_domain_ports",
        })
        for ethertype in ("IPv4", "IPv6"):  # a migration adds these
            both = {"ethertype": ethertype, "used_in_default_sg": True}
            self.make("admin", "default_security_group_rule", direction="egress", used_in_non_default_sg=True, **both)
            self.make("admin", "default_security_group_rule", direction="ingress", remote_group_id="PARENT", used_in_non_default_sg=False, **both)

    def attempt(self, method, path, body=None, project="admin"):
        return request(method, f"{self.url}/v2.0/{path}", body, {"X-Project-Id": project, "X-User-Id": "u", "X-Roles": "admin,member,reader,service"})

    def call(self, method, path, body=None, project="admin"):
        status, answer = self.attempt(method, path, body, project)
        if not 200 <= status < 300:
            raise Incomplete(f"Neutron: {method} {path} got {status}: {answer}")
        return answer

    def make(self, project, kind, **fields):
        path = f"{kind.replace('_', '-').replace('policy', 'policie')}s"
        return self.call("POST", path, {kind: fields | {"project_id": project}}, project)[kind]

    def edit(self, kind, id, **fields):
        return self.call("PUT", f"{kind.replace('_', '-').replace('policy', 'policie')}s/{id}", {kind: fields})[kind]


class Source:
    """`change(work)` has `work(neutron)` done, or skips to the record of it, and returns what that returned."""

    def __init__(self, name, has_control=True):
        self.file = HERE / "recorded" / f"{name}{'-control' if rig.CONTROL and has_control else ''}.json.gz"
        self.neutron, self.missing_once = Neutron() if REAL else None, None
        self.phases, self.at = [] if REAL else json.loads(gzip.decompress(self.file.read_bytes())), -1
        serve(19697, lambda _method, path, *_: self._answer(Neutron.url, path))
        serve(19877, lambda _method, path, *_: self._answer("http://127.0.0.1:19876", path))

    def _answer(self, real, path):
        if self.missing_once and self.missing_once in path:
            self.missing_once = None
            return 404, {}
        answers = self.phases[self.at]["answers"]
        if REAL:
            answers[path] = request("GET", real + path, None, {"X-Project-Id": "admin", "X-User-Id": "u", "X-Roles": "admin,member,reader"})
        alike = (answer for asked, answer in answers.items() if asked.split("?")[0] == path.split("?")[0])
        return answers.get(path) or next(alike, (404, {}))

    def change(self, work):
        self.at += 1
        if REAL:
            self.phases.append({"result": work(self.neutron), "answers": {}})
        return self.phases[self.at]["result"]

    def run_import(self, cloud, flags=""):
        done = cloud.command(f"import --from http://127.0.0.1:19697 --from-token none {flags}", check=False)
        print(f"meshgate import {flags}: exit {done.returncode}\n{done.stdout}{done.stderr}", end="", flush=True)
        if REAL:
            for path in ("extensions", "segments", "agents"):  # which a later importer may want
                self._answer(Neutron.url, f"/v2.0/{path}")
            self.file.parent.mkdir(exist_ok=True)
            self.file.write_bytes(gzip.compress(json.dumps(self.phases).encode(), mtime=0))
        return done

    def must_import(self, cloud, flags=""):
        if self.run_import(cloud, flags).returncode:
            raise Incomplete("the import held a project back")


def chosen(cases):
    """The case that the arguments name, or else the first."""
    return next((it for it in cases if it.__name__ in sys.argv[1:]), cases[0])


class Octavia:
    """The real API, beside `Neutron`. No worker runs, so `call` marks each change as done, as one would."""

    url = "http://127.0.0.1:19876"

    def __init__(self):
        folder = "/run/neutron"
        text = string.Template(pathlib.Path(rig.PROJECT, "tests/neutron/octavia.conf").read_text())
        serve(15000, lambda *_: (201, {"token": {"expires_at": "2099-01-01T00:00:00Z", "user": {"id": "u"}, "project": {"id": "admin"}, "catalog": []}}))
        account = "auth_type = v3token\nauth_url = http://127.0.0.1:15000/v3\ntoken = none"  # it must log in somewhere
        text = text.substitute(FOLDER=folder, NEUTRON=Neutron.url, ACCOUNT=account)
        pathlib.Path(folder, "octavia.conf").write_text(f"{text}\n[api_settings]\nauth_strategy = noauth\n")
        subprocess.run([os.environ["MG_NEUTRON_PYTHON"], "-Wignore", "-c", OCTAVIA_TABLES, f"sqlite:///{folder}/octavia.db"], check=True)
        start_wsgi("octavia", 19876, f"octavia.api.app:setup_app(argv=['', '--config-file', '{folder}/octavia.conf'])", {})

    def call(self, method, path, body=None):
        status, answer = request(method, f"{self.url}/v2.0/lbaas/{path}", body, {"X-Auth-Token": "none"})
        if not 200 <= status < 300:
            raise Incomplete(f"Octavia: {method} {path} got {status}: {answer}")
        with sqlite3.connect("/run/neutron/octavia.db") as database:
            for table in ("load_balancer", "listener", "pool", "member", "health_monitor"):
                database.execute(f"UPDATE {table} SET provisioning_status = 'ACTIVE' WHERE provisioning_status != 'PENDING_DELETE'")
                database.execute(f"DELETE FROM {table} WHERE provisioning_status = 'PENDING_DELETE'")
        return answer


def shared_pool(neutron, scope, prefix, is_first):
    """A shared pool in a shared scope. Neutron draws their policies' ids, so this draws until the pool's sorts first, or last."""
    def policy(it):
        return neutron.call("GET", f"rbac-policies?object_id={it}")["rbac_policies"][0]["id"]
    while True:
        pool = neutron.make("admin", "subnetpool", name="shared", prefixes=[prefix], address_scope_id=scope, shared=True)["id"]
        if (policy(pool) < policy(scope)) == is_first:
            return pool
        neutron.call("DELETE", f"subnetpools/{pool}")
