"""The calls that Nova makes to boot, move and delete a VM, and the events that it waits for.

They are replayed from a reading of `nova/network/neutron.py`; Nova itself does not run. It does in
tests/openstack.
"""

import contextlib
import http.server
import json
import socket
import subprocess
import threading
import time
import uuid

import pytest
import requests


class Nova(http.server.ThreadingHTTPServer):
    """Like nova-compute, it throws away an event that nothing is waiting for at that moment."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), ExternalEvents)
        self.waiters, self.discarded, self.instance = {}, [], str(uuid.uuid4())
        self.port = None

    @contextlib.contextmanager
    def waiting_for(self, name, server, port):
        """Nova's `wait_for_instance_event`: start to listen, do something, and then wait."""
        arrived = self.waiters[name, server, port] = threading.Event()
        yield
        assert arrived.wait(30), f"no {name} came in time; thrown away: {self.discarded}"


class ExternalEvents(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        assert self.path == "/v2.1/os-server-external-events"
        assert self.headers["X-Auth-Token"] == "for-nova"
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        for event in body["events"]:
            assert event["status"] == "completed"
            key = event["name"], event["server_uuid"], event["tag"]
            if waiter := self.server.waiters.pop(key, None):
                waiter.set()
            # The store may still hold events for the made-up servers of earlier tests.
            elif event["server_uuid"] == self.server.instance or event["tag"] == self.server.port:
                self.server.discarded.append(event["name"])
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def answers(cluster, url):
    try:
        return cluster.send("admin", "GET", "/v2.0/networks", url=url).ok
    except requests.ConnectionError:
        return False


@pytest.fixture
def nova(cluster, tmp_path):
    """A stand-in for Nova, and one more API server, which is told where that is."""
    nova = Nova()
    threading.Thread(target=nova.serve_forever, daemon=True).start()
    (tmp_path / "nova.toml").write_text('token = "for-nova"')
    command = list(cluster.processes["api-0"]["command"])
    host = cluster.processes["api-0"]["addresses"]["listen"].split(":")[0]
    with socket.create_server((host, 0)) as free:
        address = f"{host}:{free.getsockname()[1]}"
    command[command.index("--listen") + 1] = address
    command[command.index("--metrics-listen") + 1] = f"{host}:0"
    command += ["--nova-url", f"http://127.0.0.1:{nova.server_port}/v2.1"]
    with subprocess.Popen([*command, "--nova-auth", tmp_path / "nova.toml"]) as api:
        while not answers(cluster, f"https://{address}"):
            assert api.poll() is None
            time.sleep(0.1)
        yield nova
        api.terminate()
    nova.shutdown()


def test_boot_live_migration_and_delete(cluster, demo, nova):
    network = demo.network.create_network().id
    demo.network.create_subnet(network_id=network, cidr="10.0.0.0/24", ip_version=4)
    project, server = demo.current_project_id, nova.instance

    def user(*request):
        return cluster.call("demo", *request)

    def service(*request):
        return cluster.call("admin", *request)

    def waiting_for(name):
        return nova.waiting_for(name, server, port)

    def prepare_disks():
        """It takes long enough for an event that comes too early to be lost."""
        cluster.wait()
        time.sleep(1)

    def plug(host):
        address, number = cluster.processes[host]["addresses"]["vm"].split(":")
        with socket.socket(type=socket.SOCK_DGRAM) as vm:
            vm.settimeout(30)
            vm.sendto(uuid.UUID(port).bytes, (address, int(number)))
            vm.recv(16)

    def status():
        return service("GET", f"{path}?fields=status")["port"]["status"]

    def bindings():
        return {b["host"]: b["status"] for b in service("GET", f"{path}/bindings")["bindings"]}

    # Validate the request, then make the port as the user and bind it as the service.
    assert "binding-extended" in [e["alias"] for e in user("GET", "extensions")["extensions"]]
    assert len(user("GET", f"networks?tenant_id={project}&shared=False")["networks"]) == 1
    assert user("GET", "networks?shared=True")["networks"] == []
    assert user("GET", f"quotas/{project}")["quota"]["port"] > 0
    assert user("GET", f"ports?tenant_id={project}&fields=id")["ports"] == []
    group = user("GET", f"security-groups?tenant_id={project}&fields=id&fields=name")[
        "security_groups"
    ][0]
    new = {"network_id": network, "device_id": server, "admin_state_up": True, "tenant_id": project}
    port = user("POST", "ports", {"port": {**new, "security_groups": [group["id"]]}})["port"]["id"]
    path, nova.port = f"ports/{port}", port
    binding = {"device_id": server, "device_owner": "compute:nova", "binding:host_id": "host-0"}
    assert service("PUT", path, {"port": binding})["port"]["binding:vif_type"] == "tap"

    # Build the VM's network information.
    [shown] = service("GET", f"ports?tenant_id={project}&device_id={server}")["ports"]
    [ip] = shown["fixed_ips"]
    service("GET", f"floatingips?fixed_ip_address={ip['ip_address']}&port_id={port}")
    assert service("GET", f"subnets?id={ip['subnet_id']}")["subnets"][0]["gateway_ip"] == "10.0.0.1"
    service("GET", f"ports?network_id={network}&device_owner=network:dhcp")
    physical = "fields=provider:physical_network&fields=provider:network_type"
    overlay = {"provider:network_type": "geneve", "provider:physical_network": None}
    assert service("GET", f"networks/{network}?{physical}") == {"network": overlay}
    prepare_disks()
    before = status()
    with waiting_for("network-vif-plugged"):
        plug("host-0")
    assert (before, status(), nova.discarded) == ("DOWN", "ACTIVE", [])

    with waiting_for("network-changed"):
        user("PUT", path, {"port": {"fixed_ips": [{"ip_address": "10.0.0.99"}]}})

    # A migration that is rolled back, then one that completes.
    for host in ("host-2", "host-1"):
        prepare = {"binding": {"host": host, "vnic_type": "normal", "profile": {}}}
        assert service("POST", f"{path}/bindings", prepare)["binding"]["vif_type"] == "tap"
        prepare_disks()
        with waiting_for("network-vif-plugged"):
            plug(host)
        # Nova makes this call while it waits, so it gets an event even for a device of old.
        with waiting_for("network-vif-plugged"):
            service("PUT", path, {"port": {"binding:profile": {"migrating_to": host}}})
        assert bindings() == {"host-0": "ACTIVE", host: "INACTIVE"}
        if host == "host-2":
            service("DELETE", f"{path}/bindings/{host}")
            service("PUT", path, {"port": {"binding:profile": {}}})
    assert service("GET", f"{path}/bindings/host-1")["binding"]["status"] == "INACTIVE"
    with waiting_for("network-vif-plugged"):
        service("PUT", f"{path}/bindings/host-1/activate")
    # Two of Nova's threads race to activate, and the loser accepts a 409.
    assert cluster.send("admin", "PUT", f"/v2.0/{path}/bindings/host-1/activate").status_code == 409
    service("PUT", path, {"port": {"binding:host_id": "host-1", "binding:profile": {}}})
    service("DELETE", f"{path}/bindings/host-0")
    assert bindings() == {"host-1": "ACTIVE"}

    # Shelve the VM.
    with waiting_for("network-vif-unplugged"):
        service("PUT", path, {"port": {"binding:host_id": None}})

    # Delete the VM, and keep the port.
    unbind = {"device_id": "", "device_owner": "", "binding:host_id": None, "binding:profile": {}}
    shown = service("PUT", path, {"port": unbind})["port"]
    assert (shown["status"], shown["binding:vif_type"]) == ("DOWN", "unbound")
    assert nova.discarded == []

    # A user deletes a port that a VM has.
    service("PUT", path, {"port": binding})
    with waiting_for("network-vif-deleted"):
        user("DELETE", path)
