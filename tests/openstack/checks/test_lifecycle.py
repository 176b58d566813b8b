"""What Nova does to a running server. After each step, packets must flow."""

import pytest
from cloud import eventually, meshgate, run


def test_rebuild(cloud, server, peer):
    server.shell("touch /old")
    server.act("rebuild", imageRef=cloud.image)
    assert "No such file" in server.works(peer).shell("ls /old")


def test_stop_start_and_reboot(server, peer):
    server.act("os-stop")
    server.settles_as("SHUTOFF")
    eventually("its port is DOWN", lambda: server.port.status == "DOWN", 30)
    eventually("Nova hears of it", lambda: server.has_heard("network-vif-unplugged"), 30)
    assert meshgate("status")[0] == 0, "a stopped server is no problem"
    server.act("os-start")
    server.works(peer)
    server.act("reboot", type="HARD")
    server.works(peer)


@pytest.mark.parametrize("ending", ["confirmResize", "revertResize"])
@pytest.mark.parametrize("action", ["resize", "migrate"])
def test_resize_and_cold_migration(cloud, server, peer, action, ending):
    source = server.host
    server.act(action, **({"flavorRef": cloud.flavors["large"]} if action == "resize" else {}))
    server.settles_as("VERIFY_RESIZE")
    assert server.host != source
    eventually("the guest answers on its new host", lambda: server.reaches(peer.address), 120)
    server.act(ending)
    assert (server.works(peer).host == source) == (ending == "revertResize")


def test_a_nic_is_attached_and_detached(cloud, server):
    network = cloud.demo.create_network("second")
    cloud.demo.create_subnet(network.id, "192.168.1.0/24", enable_dhcp=True)
    other = cloud.create_server("other").works()
    nics = [
        cloud.demo.compute.create_server_interface(s.id, net_id=network.id) for s in (server, other)
    ]
    address = nics[1].fixed_ips[0]["ip_address"]
    eventually("the new NICs reach each other", lambda: server.reaches(address), 60)
    eventually(
        "both ports are ACTIVE", lambda: [p.status for p in server.ports()] == ["ACTIVE"] * 2
    )

    cloud.demo.compute.delete_server_interface(nics[0])
    eventually("the port is gone", lambda: len(server.ports()) == 1)
    assert not server.works().reaches(address)
    cloud.clear()
    cloud.demo.delete_network(network.id)


def test_evacuation_from_a_dead_host(cloud, server, peer):
    if server.host == peer.host:
        server.act("os-migrateLive", host=server.other_host, block_migration="auto")
    dead, compute = server.works(peer).host, cloud.admin.compute
    [service] = compute.services(host=dead, binary="nova-compute")
    daemons = [f"{dead}.agent", f"{dead}.nova-compute"]
    for daemon in daemons:
        run("daemon", "kill", daemon)
    server.virsh("destroy")
    compute.update_service_forced_down(service, forced=True)
    try:
        # Nova leaves an evacuated server stopped.
        server.act("evacuate", host=server.other_host)
        eventually("it has moved", lambda: server.host != dead)
        server.settles_as("SHUTOFF")
        server.act("os-start")
        server.works(peer)
    finally:
        for daemon in daemons:
            run("daemon", "start", daemon)
        states = lambda: [m.status for m in compute.migrations(server_id=server.id)]
        eventually("the old host has cleaned up", lambda: "done" not in states())
        compute.update_service_forced_down(service, forced=False)
    server.works(peer)
