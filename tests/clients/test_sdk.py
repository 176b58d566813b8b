"""openstacksdk: what the command line does not reach."""

import openstack.exceptions
import pytest


def test_bulk_sorting_and_pages(demo):
    api = demo.network
    network = api.create_network(name="n")
    api.create_subnet(network_id=network.id, cidr="10.0.0.0/24", ip_version=4)
    names = [f"vm-{number:02}" for number in range(25)]
    assert len(list(api.create_ports([{"network_id": network.id, "name": n} for n in names]))) == 25
    assert [port.name for port in api.ports(limit=10)] == names
    assert [port.name for port in api.ports(limit=7, sort_key="name", sort_dir="desc")] == names[
        ::-1
    ]
    assert {port.mac_address for port in api.ports(fields=["id", "name"])} == {None}

    group = api.create_security_group(name="g")
    rule = {"security_group_id": group.id, "direction": "ingress", "protocol": "tcp"}
    rules = [{**rule, "port_range_min": port, "port_range_max": port} for port in (22, 80)]
    assert [made.port_range_min for made in api.create_security_group_rules(rules)] == [22, 80]


def test_tags_and_if_match(demo):
    api = demo.network
    router = api.create_router(name="r")
    api.set_tags(router, ["a", "b"])
    router.add_tag(api, "c").remove_tag(api, "a").check_tag(api, "b")
    assert [found.tags for found in api.routers(any_tags="c,d")] == [["b", "c"]]
    revision = api.get_router(router.id).revision_number
    api.update_router(router.id, name="first", if_revision=revision)
    with pytest.raises(openstack.exceptions.HttpException) as refusal:
        api.update_router(router.id, name="second", if_revision=revision)
    assert (refusal.value.status_code, api.get_router(router.id).name) == (412, "first")


def test_the_cloud_layer_that_ansible_uses(demo):
    network = demo.create_network("n")
    subnet = demo.create_subnet("n", "10.0.0.0/24", subnet_name="s", enable_dhcp=True)
    router = demo.create_router("r", ext_gateway_net_id=demo.get_network("public").id)
    demo.add_router_interface(router, subnet_id=subnet.id)
    group = demo.create_security_group("g", "web servers")
    demo.create_security_group_rule("g", 443, 443, "tcp", "0.0.0.0/0")
    port = demo.create_port(network.id, name="vm", security_groups=[group.id])
    ip = demo.create_floating_ip("public", port=port.id, wait=True)
    assert (ip.status, ip.fixed_ip_address) == ("ACTIVE", "10.0.0.2")
    assert len(demo.list_router_interfaces(router, "internal")) == 1
    demo.update_subnet("s", dns_nameservers=["9.9.9.9"])
    demo.update_port("vm", admin_state_up=False)
    assert demo.get_port("vm").is_admin_state_up is False


def test_bindings(demo, admin):
    port = demo.network.create_port(network_id=demo.network.create_network().id)
    api = admin.network
    api.update_port(port.id, binding_host_id="host-0")
    api.create_port_binding(port.id, host="host-1")
    api.activate_port_binding(port.id, host="host-1")
    api.delete_port_binding(port.id, host="host-0")
    assert [(b.host, b.status) for b in api.port_bindings(port.id)] == [("host-1", "ACTIVE")]
