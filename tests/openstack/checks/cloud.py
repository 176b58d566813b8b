"""The lab's cloud as the checks see it: servers, the daemons, and ways to send packets."""

import os
import pathlib
import re
import signal
import socket
import subprocess
import tempfile
import time

import openstack
import requests

HYPERVISORS = os.environ["HYPERVISORS"].split()
OUTSIDE = os.environ["OUTSIDE"]
PHYSICAL = os.environ["PHYSICAL"]
LOGS = pathlib.Path(os.environ["LOGS"])

# Longer than Nova's vif_plugging_timeout, so that a lost event shows as Nova's own error.
PATIENCE = 360


def eventually(what, holds, patience=PATIENCE):
    """Returns the first true value that `holds` gives."""
    deadline = time.monotonic() + patience
    while not (value := holds()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.2)
    return value


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def meshgate(*arguments):
    """The exit code and all the output of an operator's command."""
    done = subprocess.run(["meshgate", *arguments], check=False, capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def log(daemon):
    return (LOGS / f"{daemon}.log").read_text(errors="replace")


def nova_events(outcome):
    """The API server's count of events with this outcome."""
    metrics = requests.get(f"http://{os.environ['CONTROLLER']}:9703/metrics", timeout=30).text
    found = re.search(rf'nova_events_total{{outcome="{outcome}"}} (\d+)', metrics)
    return int(found[1]) if found else 0


class Tool:
    """A program that prints until it is interrupted."""

    def __init__(self, *command):
        self.output = tempfile.TemporaryFile("a+")  # noqa: SIM115
        self.process = subprocess.Popen(command, stdout=self.output, stderr=subprocess.STDOUT)

    def stop(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        self.output.seek(0)
        return self.output.read()


class Cloud:
    def __init__(self):
        self.admin = openstack.connect()
        self.demo = self.admin.connect_as(username="demo", project_name="demo")
        self.image = self.demo.image.find_image("busybox").id
        self.flavors = {flavor.name: flavor.id for flavor in self.demo.compute.flavors()}
        self.private = self.demo.network.find_network("private").id
        self.public = self.demo.network.find_network("public").id
        self.servers = []

    def create_server(self, name, networks=None, **more):
        """Asks for a server, and does not wait for it."""
        networks, flavor = networks or [{"uuid": self.private}], self.flavors["small"]
        fields = {"image_id": self.image, "flavor_id": flavor, **more}
        created = self.demo.compute.create_server(name=name, networks=networks, **fields)
        self.servers.append(Server(self, created.id))
        return self.servers[-1]

    def clear(self):
        """Deletes the servers that were made through this object, and their floating IPs."""
        ids = {server.id for server in self.servers}
        addresses = {server.address for server in self.servers}
        for id in ids:
            self.admin.compute.delete_server(id)
        left = self.demo.compute.servers
        eventually("the servers are gone", lambda: not any(one.id in ids for one in left()))
        for ip in self.demo.network.ips():
            if ip.floating_ip_address in addresses:
                self.demo.network.delete_ip(ip)
        self.servers.clear()


class Server:
    def __init__(self, cloud, id):
        self.cloud, self.id, self.address = cloud, id, None

    def show(self):
        return self.cloud.admin.compute.get_server(self.id)

    @property
    def host(self):
        return self.show().compute_host

    @property
    def other_host(self):
        host = self.host
        return next(other for other in HYPERVISORS if other != host)

    def ports(self):
        return list(self.cloud.admin.network.ports(device_id=self.id))

    @property
    def port(self):
        return next(port for port in self.ports() if port.network_id == self.cloud.private)

    def addresses(self):
        """Those in Nova's cache, which `openstack server list` prints."""
        return {entry["addr"] for network in self.show().addresses.values() for entry in network}

    def act(self, action, **arguments):
        """One of Nova's server actions, as the admin."""
        reply = self.cloud.admin.compute.post(
            f"/servers/{self.id}/action", json={action: arguments or None}, microversion="2.95"
        )
        assert reply.ok, reply.text

    def migrate(self):
        destination = self.other_host
        self.act("os-migrateLive", host=destination, block_migration="auto")
        eventually("it has moved", lambda: self.host == destination)
        self.settles_as("ACTIVE")

    def virsh(self, command, *arguments):
        return run("on", self.host, "virsh", command, self.id, *arguments)

    def settles_as(self, status):
        def has_settled():
            shown = self.show()
            assert shown.status != "ERROR", shown.fault
            return shown.status == status and not shown.task_state

        eventually(f"the server is {status}", has_settled)

    def has_heard(self, event, host=None):
        """How often nova-compute has logged this event for it."""
        pattern = rf"instance: {self.id}\] Received event {event}-"
        return len(re.findall(pattern, log(f"{host or self.host}.nova-compute")))

    def add_floating_ip(self):
        network, public = self.cloud.demo.network, self.cloud.public
        ip = network.create_ip(floating_network_id=public, port_id=self.port.id)
        self.address = ip.floating_ip_address
        return ip

    def connect(self, port):
        return socket.create_connection((self.address, port), timeout=10)

    def shell(self, command):
        """The output of a command in the guest, or None if the guest cannot be reached."""
        try:
            with self.connect(23) as connection:
                connection.sendall(f"exec 2>&1; {command}\nexit\n".encode())
                return connection.makefile().read()
        except OSError:
            return None

    def reaches(self, address):
        return "1 packets received" in (self.shell(f"ping -c 1 -W 2 {address}") or "")

    def works(self, peer=None):
        """Nova and Meshgate call it ACTIVE, and packets flow in, out, and to another server."""
        self.settles_as("ACTIVE")
        if not self.address:
            self.add_floating_ip()
        eventually("its port is ACTIVE", lambda: self.port.status == "ACTIVE", 30)
        assert self.port.binding_host_id == self.host
        eventually("the guest answers, and reaches the outside", lambda: self.reaches(OUTSIDE), 120)
        if peer:
            assert self.reaches(peer.port.fixed_ips[0]["ip_address"])
        return self
