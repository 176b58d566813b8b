"""Servers of the project `demo` on networks that the admin owns."""

import ipaddress

import pytest
from cloud import OUTSIDE, PHYSICAL, eventually


@pytest.fixture
def make_network(cloud):
    """Makes a shared network, and returns its subnet."""
    api, made = cloud.admin.network, []

    def make(cidr, **attributes):
        made.append(api.create_network(is_shared=True, **attributes))
        return api.create_subnet(network_id=made[-1].id, cidr=cidr, ip_version=4)

    yield make
    cloud.clear()
    for network in made:
        for port in api.ports(network_id=network.id, device_owner="network:router_interface"):
            api.remove_interface_from_router(port.device_id, port=port.id)
            api.delete_router(port.device_id)
        api.delete_network(network)


def assert_connection_outlives_a_migration(server, neighbour):
    eventually("the guest answers, and reaches its neighbour", lambda: server.reaches(neighbour), 120)
    with server.connect(7) as echo:
        server.migrate()
        echo.sendall(b"still here\n")
        assert echo.makefile().readline() == "still here\n"
    assert server.reaches(neighbour)


def test_a_server_on_a_shared_network_keeps_its_floating_ip_through_a_migration(cloud, make_network):
    subnet = make_network("192.168.7.0/24")
    router = cloud.admin.create_router("shared", ext_gateway_net_id=cloud.public)
    cloud.admin.add_router_interface(router, subnet_id=subnet.id)
    server = cloud.create_server("visitor", [{"uuid": subnet.network_id}])
    server.settles_as("ACTIVE")
    [port] = server.ports()
    assert port.project_id == cloud.demo.current_project_id != subnet.project_id
    ip = cloud.demo.network.create_ip(floating_network_id=cloud.public, port_id=port.id)
    server.address = ip.floating_ip_address
    assert_connection_outlives_a_migration(server, OUTSIDE)


def test_a_server_on_a_provider_network_stays_on_the_wire_through_a_migration(cloud, make_network):
    cidr = str(ipaddress.ip_interface(f"{PHYSICAL}/24").network)
    subnet = make_network(cidr, provider_network_type="flat", provider_physical_network="physnet1")
    server = cloud.create_server("wired", [{"uuid": subnet.network_id}])
    server.settles_as("ACTIVE")
    [server.address] = server.addresses()
    assert_connection_outlives_a_migration(server, PHYSICAL)
