"""The calls that Nova makes to boot, move and delete a VM, and the event that it waits for.

They are replayed from a reading of `nova/network/neutron.py`; Nova itself does not run.
"""

import http.server
import json
import queue
import socket
import subprocess
import threading
import time
import uuid

import pytest
import requests


class Nova(http.server.BaseHTTPRequestHandler):
    events = queue.Queue()

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        for event in body["events"]:
            self.events.put((self.path, self.headers["X-Auth-Token"], event))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def answers(cluster, url):
    try:
        return cluster.send("admin", "GET", "/v2.0/networks", url=url).ok
    except requests.ConnectionError:
        return False


@pytest.fixture
def events(cluster, tmp_path):
    """What Nova hears from one more API server, which is told where Nova is."""
    nova = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Nova)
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
        yield Nova.events
        api.terminate()
    nova.shutdown()


def test_boot_live_migration_and_delete(cluster, demo, events):
    network = demo.network.create_network().id
    demo.network.create_subnet(network_id=network, cidr="10.0.0.0/24", ip_version=4)
    project, server = demo.current_project_id, str(uuid.uuid4())

    def user(*request):
        return cluster.call("demo", *request)

    def service(*request):
        return cluster.call("admin", *request)

    def await_plug():
        event = {
            "name": "network-vif-plugged",
            "server_uuid": server,
            "tag": port,
            "status": "completed",
        }
        assert events.get(timeout=30) == ("/v2.1/os-server-external-events", "for-nova", event)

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
    path = f"ports/{port}"
    binding = {"device_id": server, "device_owner": "compute:nova", "binding:host_id": "host-0"}
    assert service("PUT", path, {"port": binding})["port"]["binding:vif_type"] == "tap"

    # Build the VM's network information.
    [shown] = service("GET", f"ports?tenant_id={project}&device_id={server}")["ports"]
    [ip] = shown["fixed_ips"]
    service("GET", f"floatingips?fixed_ip_address={ip['ip_address']}&port_id={port}")
    assert service("GET", f"subnets?id={ip['subnet_id']}")["subnets"][0]["gateway_ip"] == "10.0.0.1"
    service("GET", f"ports?network_id={network}&device_owner=network:dhcp")
    physical = "fields=provider:physical_network&fields=provider:network_type"
    assert service("GET", f"networks/{network}?{physical}") == {"network": {}}
    await_plug()
    assert service("GET", f"{path}?fields=status") == {"port": {"status": "ACTIVE"}}

    # A migration that is rolled back, then one that completes.
    for host in ("host-2", "host-1"):
        prepare = {"binding": {"host": host, "vnic_type": "normal", "profile": {}}}
        assert service("POST", f"{path}/bindings", prepare)["binding"]["vif_type"] == "tap"
        await_plug()
        service("PUT", path, {"port": {"binding:profile": {"migrating_to": host}}})
        await_plug()
        assert bindings() == {"host-0": "ACTIVE", host: "INACTIVE"}
        if host == "host-2":
            service("DELETE", f"{path}/bindings/{host}")
            service("PUT", path, {"port": {"binding:profile": {}}})
    assert service("GET", f"{path}/bindings/host-1")["binding"]["status"] == "INACTIVE"
    service("PUT", f"{path}/bindings/host-1/activate")
    # Two of Nova's threads race to activate, and the loser accepts a 409.
    assert cluster.send("admin", "PUT", f"/v2.0/{path}/bindings/host-1/activate").status_code == 409
    await_plug()
    service("PUT", path, {"port": {"binding:host_id": "host-1", "binding:profile": {}}})
    service("DELETE", f"{path}/bindings/host-0")
    assert bindings() == {"host-1": "ACTIVE"}

    # Delete the VM, and keep the port.
    unbind = {"device_id": "", "device_owner": "", "binding:host_id": None, "binding:profile": {}}
    shown = service("PUT", path, {"port": unbind})["port"]
    assert (shown["status"], shown["binding:vif_type"]) == ("DOWN", "unbound")
    assert events.empty()
