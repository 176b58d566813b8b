"""Real clients against a real cluster. `make clients` runs them all.

Each run starts a cluster of its own, unless MESHGATE_DIR names one that is up and empty.
"""

import contextlib
import json
import os
import pathlib
import subprocess
import tempfile

import openstack
import pytest
import requests
import yaml

BIN = pathlib.Path(__file__).resolve().parents[2] / "bin"


class Cluster:
    """What `meshgate up` wrote about a cluster."""

    def __init__(self, folder):
        self.folder = folder
        self.clouds_file = folder / "clouds.yaml"
        self.clouds = yaml.safe_load(self.clouds_file.read_text())["clouds"]
        manifest = json.loads((folder / "cluster.json").read_text())
        self.urls, self.ca_file = manifest["api"], manifest["ca_file"]
        self.tokens, self.public = manifest["tokens"], manifest["public_network"]
        self.processes = {process["name"]: process for process in manifest["processes"]}
        self.session = requests.Session()
        self.session.trust_env = False

    def connect(self, cloud):
        return openstack.connect(**self.clouds[cloud], load_envvars=False, load_yaml_config=False)

    def send(self, user, method, path, url=None, headers=(), **request):
        headers = {"X-Auth-Token": self.tokens[user], **dict(headers)}
        url = (url or self.urls[0]) + path
        return self.session.request(
            method, url, headers=headers, verify=self.ca_file, timeout=30, **request
        )

    def call(self, user, method, path, body=None):
        """A Networking request that must succeed."""
        reply = self.send(user, method, f"/v2.0/{path}", json=body)
        assert reply.ok, f"{method} {path}: {reply.text}"
        return reply.json() if reply.content else None

    def wait(self):
        """Until every host and gateway has every change."""
        subprocess.run(
            [BIN / "meshgate", "wait", "--dir", self.folder], check=True, stdout=subprocess.DEVNULL
        )

    def environment(self, **more):
        inherited = {name: value for name, value in os.environ.items() if name[:3] != "OS_"}
        return {**inherited, "OS_CLIENT_CONFIG_FILE": str(self.clouds_file), **more}


@pytest.fixture(scope="session")
def cluster():
    if "MESHGATE_DIR" in os.environ:
        yield Cluster(pathlib.Path(os.environ["MESHGATE_DIR"]))
        return
    with started() as own:
        yield own


@contextlib.contextmanager
def started(*flags):
    with tempfile.TemporaryDirectory(prefix="meshgate-clients-") as folder:
        command = [BIN / "meshgate", "up", "--hosts", "3", "--dir", folder, *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
            try:
                assert any("are up" in line for line in launcher.stdout), (
                    "the cluster did not start"
                )
                yield Cluster(pathlib.Path(folder))
            finally:
                launcher.terminate()


@pytest.fixture
def demo(cluster):
    """A member's connection. The SDK's own project clean-up empties the project afterwards."""
    connection = cluster.connect("meshgate")
    yield connection
    network = connection.network
    for ip in network.ips():
        for forwarding in network.port_forwardings(ip):
            network.delete_port_forwarding(forwarding, ip)
        network.delete_ip(ip)
    for router in network.routers():
        network.update_router(router, routes=[])
    for trunk in network.trunks():
        network.delete_trunk(network.update_trunk(trunk, is_admin_state_up=True))
    for port in network.ports():
        if port.device_owner != "network:router_interface":
            network.delete_port(port)
    connection.project_cleanup(dry_run=False)
    assert [left.name for left in network.networks()] == ["public"]
    assert [left.name for left in network.security_groups()] == ["default"]
    connection.close()  # Left to the collector, this can deadlock in the start of a thread.


@pytest.fixture
def admin(cluster):
    with cluster.connect("meshgate-admin") as connection:
        yield connection
