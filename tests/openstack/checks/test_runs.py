"""libvirt's hook names each QEMU process, and a guest's connections through NAT follow that name."""

import contextlib
import json
import os
import pathlib
import re
import socket

import openstack
import pytest
import requests
from cloud import OUTSIDE, eventually, log, meshgate, run


class Guest:
    """A server without a floating IP, which is given commands by way of a neighbour."""

    def __init__(self, cloud, peer):
        self.server, self.peer = cloud.create_server("guest"), peer
        self.server.settles_as("ACTIVE")
        self.port = self.server.port
        eventually("the guest answers", self.boot_id, 120)

    def shell(self, command):
        address = self.port.fixed_ips[0]["ip_address"]
        return self.peer.shell(f"(echo '{command}; exit'; sleep 1) | timeout 8 nc {address} 23") or ""

    def boot_id(self):
        return re.findall(r"[\w-]{36}", self.shell("cat /proc/sys/kernel/random/boot_id"))

    def call_out(self, patience=30):
        """The outside's end of a connection that the guest opens through source NAT, and echoes on."""
        with socket.create_server((OUTSIDE, 0)) as listener:
            listener.settimeout(patience)
            self.shell(f"(setsid nc {OUTSIDE} {listener.getsockname()[1]} -e cat &) &>/dev/null")
            return listener.accept()[0]

    def report(self):
        """That of the run which libvirt names, once the agent has taken it."""

        def taken():
            name = re.search(r'<meshgate:run [^>]*name="(.*?)"', self.server.virsh("dumpxml"))
            path = name and pathlib.Path(f"/run/{self.server.host}/runs/{name[1]}.json")
            report = path and path.exists() and json.loads(path.read_text())
            return report and all(device["taken"] for device in report["devices"]) and report

        return eventually("the agent has taken the run's report", taken, 30)

    def migrate(self):
        target = self.server.other_host
        self.server.act("os-migrateLive", host=target, block_migration="auto")
        self.server.settles_as("ACTIVE")
        assert self.server.host == target

    def nova_has_logged(self, text):
        return f"{self.server.id}] {text}" in log(f"{self.server.host}.nova-compute")

    def reboot(self, kind):
        before = self.boot_id()
        self.server.act("reboot", type=kind)
        if kind == "SOFT":
            # The guest ignores the power button, and Nova would resort to a hard reboot.
            eventually("Nova reboots it", lambda: self.nova_has_logged("Rebooting instance"))
            self.shell("sleep 2; poweroff -f")
            eventually("Nova has started it again", lambda: self.nova_has_logged("Instance soft rebooted successfully"), 60)
        self.server.settles_as("ACTIVE")
        eventually("the guest has booted again", lambda: self.boot_id() not in ([], before), 120)


@pytest.fixture
def guest(cloud, peer):
    return Guest(cloud, peer)


def assert_alive(*connections):
    for connection in connections:
        connection.settimeout(30)
        connection.sendall(b"?")
        assert connection.recv(1) == b"?"


def life(report):
    return report["run"].split(".")[-2]


def gauge(host, name):
    metrics = requests.get(f"http://{host}:9704/metrics", timeout=30).text
    return int(re.search(rf"^meshgate_agent_{name} (\d+)", metrics, re.MULTILINE)[1])


def restart(*daemons):
    for action in ("kill", "start"):
        for daemon in daemons:
            run("daemon", action, daemon)


def restart_libvirtd(cloud, host):
    """nova-compute can hang when libvirtd is killed under it, so it is restarted too."""

    def heartbeat():
        [service] = cloud.admin.compute.services(host=host, binary="nova-compute")
        return service.status == "enabled" and service.updated_at

    run("daemon", "kill", f"{host}.nova-compute")
    restart(f"{host}.libvirtd")
    eventually("libvirtd answers", lambda: os.system(f"on {host} virsh version >/dev/null 2>&1") == 0)
    before = heartbeat()
    run("daemon", "start", f"{host}.nova-compute")
    eventually("nova-compute is back", lambda: heartbeat() not in (False, before))


@contextlib.contextmanager
def broken_hook(cloud, host):
    """The program that the hook's wrapper calls is missing meanwhile."""
    settings = pathlib.Path(os.environ["STATE"], host, "etc/meshgate/meshgate.env")
    intact = settings.read_text()
    settings.write_text(f"{intact}AGENT=/missing\n")
    try:
        restart_libvirtd(cloud, host)
        yield
    finally:
        settings.write_text(intact)
        restart_libvirtd(cloud, host)


def test_connections_outlive_migrations_a_suspension_and_restarts(cloud, guest):
    reports, connections = [guest.report()], [guest.call_out()]
    assert reports[0]["start"] == "booted"

    def suspend_and_resume():
        guest.server.act("suspend")
        guest.server.settles_as("SUSPENDED")
        guest.server.act("resume")
        guest.server.settles_as("ACTIVE")

    for step in (guest.migrate, suspend_and_resume, guest.migrate):
        step()
        reports.append(guest.report())
        assert reports[-1]["start"] == {"from": reports[-2]["run"]}
        assert life(reports[-1]) == life(reports[0])
        connections.append(guest.call_out())
        assert_alive(*connections)

    restart(f"{guest.server.host}.agent")
    restart_libvirtd(cloud, guest.server.host)
    assert guest.report() == reports[-1]
    assert_alive(*connections, guest.call_out())


def test_connections_outlive_a_paused_guests_way_across_a_host(guest):
    connection = guest.call_out()
    guest.server.act("pause")
    for _ in range(3):
        guest.server.settles_as("PAUSED")
        guest.server.act("os-migrateLive", host=guest.server.other_host, block_migration="auto")
    guest.server.settles_as("PAUSED")
    guest.server.act("unpause")
    guest.server.settles_as("ACTIVE")
    assert_alive(connection, guest.call_out())


@pytest.mark.parametrize("kind", ["HARD", "SOFT"])
def test_a_reboot_begins_another_life(guest, kind):
    # A migration leaves its name in the saved XML, which a soft reboot starts from.
    guest.migrate()
    before = guest.report()
    guest.reboot(kind)
    after = guest.report()
    assert after["start"] == "booted"
    assert life(after) != life(before)
    connection = guest.call_out()
    guest.migrate()
    assert guest.report()["start"] == {"from": after["run"]}
    assert_alive(connection)


def test_a_nic_that_is_attached_later_has_nat_and_keeps_it_through_a_migration(cloud, guest):
    network = cloud.demo.create_network("later")
    subnet = cloud.demo.create_subnet(network.id, "192.168.2.0/24", enable_dhcp=True)
    router = cloud.demo.create_router("later", ext_gateway_net_id=cloud.public)
    cloud.demo.add_router_interface(router, subnet.id)
    first = guest.call_out()
    cloud.demo.compute.create_server_interface(guest.server.id, net_id=network.id)
    eventually("the NIC has its address", lambda: "192.168.2." in guest.shell("ip address"), 60)
    # The first NIC's connection keeps its way out.
    [lease] = re.findall(r"inet (192\.168\.2\.\d+)", guest.shell("ip address"))
    own = guest.port.fixed_ips[0]["ip_address"]
    first_router = cloud.demo.network.get_subnet(guest.port.fixed_ips[0]["subnet_id"]).gateway_ip
    guest.shell(
        f"ip route add default via {first_router} table 7; ip rule add from {own} table 7; "
        f"ip route add {OUTSIDE} via 192.168.2.1 src {lease}"
    )
    second = guest.call_out()
    assert second.getpeername()[0] == router.external_gateway_info["external_fixed_ips"][0]["ip_address"]
    guest.migrate()
    assert_alive(first, second)
    cloud.clear()
    cloud.demo.remove_router_interface(router, subnet.id)
    cloud.demo.delete_router(router.id)
    cloud.demo.delete_network(network.id)


def test_a_host_without_the_hook_is_loud_and_its_running_guests_go_on(cloud, guest, peer):
    if guest.server.host == peer.host:
        guest.migrate()
    host, connection = guest.server.host, guest.call_out()
    port = cloud.demo.network.create_port(network_id=cloud.private)
    with broken_hook(cloud, host):
        eventually("status says so", lambda: "without Meshgate's hook" in meshgate("status")[1], 30)
        assert (meshgate("status")[0], gauge(host, "hook_missing")) == (1, 1)
        with pytest.raises(openstack.exceptions.ConflictException, match="without Meshgate's hook"):
            cloud.admin.network.update_port(port, binding_host_id=host)
        assert_alive(connection, guest.call_out())
        peer.act("os-migrateLive", host=host, block_migration="auto")
        assert peer.works().host != host

        guest.reboot("SOFT")
        with pytest.raises(TimeoutError):
            guest.call_out(patience=5)
        eventually("status names the port", lambda: guest.port.id in meshgate("status")[1], 30)
        assert gauge(host, "ports_without_run") == 1

    assert guest.report()["start"] == "unknown"
    assert_alive(guest.call_out())
    eventually("all is well", lambda: meshgate("status")[0] == 0, 30)
    cloud.admin.network.update_port(port, binding_host_id=host)
    cloud.demo.network.delete_port(port)
