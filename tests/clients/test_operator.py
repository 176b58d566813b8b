"""What an operator's first hour, Horizon's admin pages and Nova's `--auto-network` ask for."""

import openstack
import pytest


def test_agents_are_the_enrolled_machines(cluster, admin, demo):
    agents = {agent.host: agent for agent in admin.network.agents(limit=2)}
    enrolled = [name for name, it in cluster.processes.items() if it["role"] in ("host", "gateway")]
    assert sorted(agents) == sorted(enrolled)
    assert all(agent.is_alive and agent.last_heartbeat_at for agent in agents.values())
    gateways = admin.network.agents(agent_type="Meshgate gateway agent")
    assert sorted(agent.host for agent in gateways) == ["gateway-0", "gateway-1"]
    assert admin.network.get_agent(agents["host-0"].id).binary == "meshgate-agent"
    assert list(demo.network.agents()) == []
    zones = [(zone.name, zone.resource, zone.state) for zone in demo.network.availability_zones()]
    assert zones == [("nova", "network", "available"), ("nova", "router", "available")]


def test_public_addresses_are_counted(cluster, admin, demo):
    def used():
        return admin.network.get_network_ip_availability(cluster.public).used_ips

    before = used()
    ip = demo.network.create_ip(floating_network_id=cluster.public)
    assert used() == before + 1
    demo.network.delete_ip(ip)
    assert used() == before
    listed = admin.network.network_ip_availabilities(ip_version=4, network_name="public")
    assert [each.network_id for each in listed] == [cluster.public]


def test_a_router_that_was_made_before_the_public_subnet_gets_an_address(admin, demo):
    network = admin.network.create_network(is_router_external=True)
    router = demo.network.create_router(external_gateway_info={"network_id": network.id})
    subnet = admin.network.create_subnet(network_id=network.id, ip_version=4, cidr="192.0.2.0/24")
    for _ in openstack.utils.iterate_timeout(30, "the router has no address", wait=0.1):
        if ips := demo.network.get_router(router.id).external_gateway_info["external_fixed_ips"]:
            break
    demo.network.delete_router(router)
    admin.network.delete_network(network)
    assert [it["subnet_id"] for it in ips] == [subnet.id]


def test_a_flat_external_network_as_kolla_makes_it(admin):
    flat = {"provider_network_type": "flat", "provider_physical_network": "physnet1"}
    network = admin.network.create_network(is_router_external=True, **flat)
    found = list(admin.network.networks(**flat))
    admin.network.delete_network(network)
    assert [(it.id, it.provider_physical_network) for it in found] == [(network.id, "physnet1")]


def test_a_project_without_a_network_gets_one(cluster, admin, demo):
    with pytest.raises(openstack.exceptions.ConflictException, match="No default router:external"):
        demo.network.validate_auto_allocated_topology()
    admin.network.update_network(cluster.public, is_default=True)
    try:
        demo.network.validate_auto_allocated_topology()
        network = demo.network.get_auto_allocated_topology().id
        assert demo.network.get_auto_allocated_topology().id == network
        port = demo.network.create_port(network_id=network)
        assert port.ip_allocation == "immediate"
        ip = demo.network.create_ip(floating_network_id=cluster.public, port_id=port.id)
        demo.network.delete_ip(ip)
        demo.network.delete_port(port)
        demo.network.delete_auto_allocated_topology()
        assert list(demo.network.routers()) == []
    finally:
        admin.network.update_network(cluster.public, is_default=False)


def test_another_projects_idle_floating_ip_is_gone_once_its_network_is(admin):
    network = admin.network.create_network(is_router_external=True)
    admin.network.create_subnet(network_id=network.id, cidr="198.51.100.64/28", ip_version=4)
    floating = admin.network.create_ip(floating_network_id=network.id, project_id="another")
    admin.network.delete_network(network)
    assert floating.id not in [it.id for it in admin.network.ips()]
