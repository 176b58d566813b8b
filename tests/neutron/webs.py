"""A real Barbican, and a cluster whose hosts run web proxies. That needs root and HAProxy."""

import base64
import contextlib
import json
import os
import pathlib
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator

import pytest
import services


@contextlib.contextmanager
def barbican(folder: pathlib.Path, identity: services.Keystone) -> Iterator[str]:
    address = services.free_address()
    url, key = f"http://{address}", base64.urlsafe_b64encode(os.urandom(32)).decode()
    services.render("barbican.conf", folder, KEYSTONE=identity.url, URL=url, KEY=key)
    identity.register("meshgate", url, "key-manager")
    # Its own entry point reads only /etc. It looks for barbican.conf in $HOME too.
    application = f"paste.deploy:loadapp('config:{sys.prefix}/etc/barbican/barbican-api-paste.ini')"
    with services.serving(url, folder / "barbican.log", services.gunicorn(address, application, 1), HOME=str(folder)):
        yield url


@contextlib.contextmanager
def meshgate(folder: pathlib.Path, identity: services.Keystone, keys: str) -> Iterator[str]:
    """Its own account at Barbican has no role that reads secrets."""
    if os.getuid() != 0 or not shutil.which("haproxy"):
        pytest.skip("needs root and HAProxy")
    user, listener = identity.new_user("service"), services.free_address()
    account = {"auth_url": identity.url, "name": user["name"], "password": services.PASSWORD, "project": user["name"]}
    (folder / "keys.toml").write_text("".join(f'{key} = "{value}"\n' for key, value in account.items()))
    flags = ["--barbican-url", keys, "--barbican-auth", str(folder / "keys.toml"), "--metadata-listen", listener]
    with services.meshgate(folder, identity, *flags, taps=True) as url, contextlib.ExitStack() as stack:
        hosts = [it for it in json.loads((folder / "cluster.json").read_text())["processes"] if it["role"] == "host"]
        for host in hosts:
            stack.enter_context(supervisor(folder / f"web-{host['name']}", host["command"], listener))
        operator = [services.BIN / "meshgate", "proxies", "--dir", folder, "1000", *(it["name"] for it in hosts)]
        subprocess.run(operator, check=True, capture_output=True)
        status = [services.BIN / "meshgate", "status", "--dir", folder, "--json"]
        deadline = time.monotonic() + 60
        while not all(it["ready"] for it in json.loads(subprocess.run(status, capture_output=True, check=False).stdout)["proxies"]):
            assert time.monotonic() < deadline, "the supervisors did not start"
            time.sleep(0.2)
        yield url


@contextlib.contextmanager
def supervisor(memory: pathlib.Path, agent: list[str], server: str) -> Iterator[None]:
    """It is the first process of a namespace, so its proxies and its tmpfs end with it."""
    memory.mkdir()
    wrapper = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', str(memory)]
    command = [*wrapper, str(services.BIN / "meshgate"), "web", "--runtime-dir", str(memory), "--metadata-servers", server]
    command += ["--agent-socket", agent[agent.index("--proxy-socket") + 1], "--credentials", agent[agent.index("--credentials") + 1]]
    with memory.with_suffix(".log").open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            yield
        finally:
            process.kill()
