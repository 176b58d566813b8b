"""What Nova is told, also when things fail, and what the operator is told."""

import contextlib

from cloud import HYPERVISORS, OUTSIDE, eventually, log, meshgate, nova_events, run

SOON = 30


@contextlib.contextmanager
def killed(*daemons):
    for daemon in daemons:
        run("daemon", "kill", daemon)
    try:
        yield
    finally:
        for daemon in daemons:
            run("daemon", "start", daemon)
        eventually("Meshgate is well again", lambda: meshgate("status")[0] == 0)


@contextlib.contextmanager
def nova_unreachable():
    """For Meshgate, and for the checks too."""
    rule = "tcp dport 8774 reject with tcp reset"
    run("nft", f"table inet lab {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}")
    try:
        yield
    finally:
        run("nft", "delete table inet lab")


def test_nova_shows_a_floating_ip_and_forgets_it(cloud):
    server = cloud.create_server("server")
    server.settles_as("ACTIVE")
    ip = server.add_floating_ip()
    eventually("Nova shows it", lambda: server.address in server.addresses(), SOON)
    cloud.demo.network.delete_ip(ip)
    eventually("Nova forgets it", lambda: server.address not in server.addresses(), SOON)


def test_a_deleted_port_leaves_its_server_although_the_api_server_dies(cloud, server):
    port, failed = server.port, nova_events("failed")
    with nova_unreachable():
        cloud.demo.network.delete_port(port)
        eventually("the failure is counted", lambda: nova_events("failed") > failed, SOON)
        with killed("meshgate-api"):
            pass
    eventually("Nova forgets the address", lambda: not server.addresses(), SOON)
    assert server.has_heard("network-vif-deleted")
    assert port.mac_address not in server.virsh("domiflist")


def test_a_boot_ends_well_although_all_of_meshgate_was_down_when_its_device_came(cloud):
    agents = [f"{host}.agent" for host in HYPERVISORS]
    with killed(*agents):
        server = cloud.create_server("server")
        is_paused = lambda host: server.id in run("on", host, "virsh", "list", "--uuid")
        eventually("Nova waits for the event", lambda: any(map(is_paused, HYPERVISORS)))
        for daemon in ("meshgate-api", "meshgate-relay"):
            run("daemon", "kill", daemon)
            run("daemon", "start", daemon)
        assert server.show().status == "BUILD"
    server.works()


def test_restarts_unplug_nothing(server):
    for daemon in ("meshgate-relay", f"{server.host}.agent", "meshgate-api"):
        with killed(daemon):
            pass
        server.works()
    assert not server.has_heard("network-vif-unplugged")


def test_a_refusal_is_logged_counted_and_retried(cloud):
    identity = cloud.admin.identity
    grant = (
        identity.find_project("service"),
        identity.find_user("meshgate"),
        identity.find_role("admin"),
    )
    identity.unassign_project_role_from_user(*grant)
    try:
        with killed("meshgate-api"):
            pass
        server = cloud.create_server("server")
        eventually("the log names the server", lambda: server.id in log("meshgate-api"), 120)
        assert nova_events("refused") and "the admin role" in log("meshgate-api")
        assert server.show().status == "BUILD"
    finally:
        identity.assign_project_role_to_user(*grant)
    server.works()


def test_a_port_that_is_moved_without_its_vm_is_called_broken(server):
    host, other, port = server.host, server.other_host, server.port
    code, output = meshgate("evacuate", host)
    assert code != 0 and "--force" in output
    server.works()

    server.cloud.admin.network.update_port(port, binding_host_id=other)
    eventually("status names the port", lambda: port.id in meshgate("status")[1], SOON)
    code, output = meshgate("status")
    assert code == 1 and "PROBLEM: 1 port has no device" in output
    assert server.port.status == "DOWN"
    code, output = meshgate("trace", OUTSIDE, port.id, "--icmp")
    assert code == 1 and "not_attached" in output

    server.cloud.admin.network.update_port(port, binding_host_id=host)
    server.works()
