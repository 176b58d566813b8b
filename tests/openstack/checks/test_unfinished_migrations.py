"""Live migrations that Nova neither activates nor rolls back, and one that it should not start."""

import contextlib
import time

import pytest
from cloud import HYPERVISORS, OUTSIDE, eventually, meshgate, run

PATIENCE = 30


def start_slowly(server, host):
    server.virsh("migrate-setspeed", "1")
    server.act("os-migrateLive", host=host, block_migration="auto")
    eventually("QEMU is copying", lambda: "Memory processed" in server.virsh("domjobinfo"))


def let_it_finish(server, source):
    run("on", source, "virsh", "migrate-setspeed", server.id, "1000")


def is_running_on(server, host):
    return server.id in run("on", host, "virsh", "list", "--state-running", "--uuid")


def reset_once_failed(server):
    eventually("Nova gives up", lambda: server.show().status == "ERROR", 120)
    eventually("Nova has finished", lambda: not server.show().task_state)
    server.act("os-resetState", state="active")


def answers(server):
    eventually("the guest answers", lambda: server.reaches(OUTSIDE), PATIENCE)


@contextlib.contextmanager
def down(*daemons):
    for daemon in daemons:
        run("daemon", "kill", daemon)
    try:
        yield
    finally:
        for daemon in daemons:
            run("daemon", "start", daemon)
        eventually("Meshgate is back", lambda: meshgate("wait")[0] == 0)
        # A nova-compute that starts fails the servers that were sent to it meanwhile.
        time.sleep(10 * any("nova-compute" in daemon for daemon in daemons))


@contextlib.contextmanager
def libvirt_is_silent(host):
    chain = "add chain ip silence out { type filter hook output priority 0; }"
    run(
        "on",
        host,
        "nft",
        f"add table ip silence; {chain}; add rule ip silence out tcp sport 16509 drop",
    )
    try:
        yield
    finally:
        run("on", host, "nft", "delete table ip silence")


@pytest.mark.parametrize("when", ["while_copying", "at_the_switchover"])
def test_a_guest_goes_on_at_its_source_when_the_destination_crashes(server, when):
    """Nova leaves it to the destination to delete the prepared binding."""
    source, destination = server.host, server.other_host
    start_slowly(server, destination)
    # The destination's last answer to the source's libvirt is lost with the machine.
    with libvirt_is_silent(destination):
        if when == "at_the_switchover":
            let_it_finish(server, source)
            eventually("it runs there", lambda: is_running_on(server, destination))
            time.sleep(0.3)
        with down(f"{destination}.nova-compute", f"{destination}.agent"):
            run("on", destination, "virsh", "destroy", server.id)
            reset_once_failed(server)
            eventually("it runs at the source again", lambda: is_running_on(server, source))
            answers(server)


@pytest.fixture(params=["store_up", "store_down"])
def moved(request, server):
    """A server that has moved and works, and the host that it came from. Nova tries to activate only once."""
    source, destination = server.host, server.other_host
    start_slowly(server, destination)
    if request.param == "store_up":
        let_it_finish(server, source)
        server.settles_as("ACTIVE")
    else:
        with down("meshgate-store"):
            let_it_finish(server, source)
            time.sleep(15)
        reset_once_failed(server)
    assert server.host == destination
    answers(server)
    return server, source


def test_a_guest_that_has_moved_works_while_its_next_move_is_prepared(cloud, moved):
    server, source = moved
    third = next((host for host in HYPERVISORS if host not in (source, server.host)), None)
    if third:
        start_slowly(server, third)
    else:
        # The lab has two hypervisors, so this does what Nova's conductor does for a third.
        meshgate("enrol", "third", "--tunnel", "10.0.1.99:6081", "--out", "/run/lab/third")
        cloud.admin.network.create_port_binding(server.port.id, host="third")
    try:
        time.sleep(2)
        answers(server)
    finally:
        if not third:
            meshgate("retire", "third", "--force")


def test_a_guest_that_has_moved_works_after_a_cold_migration_back(moved):
    server, source = moved
    server.act("migrate", host=source)
    server.settles_as("VERIFY_RESIZE")
    answers(server)


def test_a_guest_that_has_moved_works_after_an_evacuation_back(cloud, moved):
    server, source = moved
    dead, compute = server.host, cloud.admin.compute
    [service] = compute.services(host=dead, binary="nova-compute")
    with down(f"{dead}.agent", f"{dead}.nova-compute"):
        server.virsh("destroy")
        compute.update_service_forced_down(service, forced=True)
        server.act("evacuate", host=source)
        eventually("it has moved", lambda: server.host == source)
        server.settles_as("SHUTOFF")
        server.act("os-start")
        server.settles_as("ACTIVE")
    states = lambda: [m.status for m in compute.migrations(server_id=server.id)]
    eventually("the dead host is back, and has cleaned up", lambda: "done" not in states())
    compute.update_service_forced_down(service, forced=False)
    answers(server)


@pytest.mark.parametrize("api", ["stays", "restarts"])
def test_nova_moves_no_guest_to_a_host_without_an_agent(server, api):
    source, destination = server.host, server.other_host
    with down(f"{destination}.agent"):
        server.act("os-migrateLive", host=destination, block_migration="auto")
        time.sleep(10)
        if api == "restarts":
            with down("meshgate-api"):
                pass
        time.sleep(15)
        host, has_network = server.host, server.reaches(OUTSIDE)
    server.settles_as("ACTIVE")
    assert (host, has_network) == (source, True)
