"""Octavia's own network driver plugs amphorae into a tenant's network. A stand-in does Nova's part, and no VM runs."""

import subprocess
import types
import uuid

import openstack
import pytest
import services
from octavia.common import config, data_models
from octavia.network.drivers.neutron.allowed_address_pairs import AllowedAddressPairsDriver


class Nova:
    """Attaches ports by the calls, and with the check of their project, that Nova makes."""

    def __init__(self, network, project):
        self.network, self.project, self.hosts = network, project, {}

    def boot(self, host):
        amphora = data_models.Amphora(id=str(uuid.uuid4()), compute_id=str(uuid.uuid4()), status="ALLOCATED")
        self.hosts[amphora.compute_id] = host
        return amphora

    def attach_network_or_port(self, compute_id, port_id, **_):
        assert self.network.get_port(port_id).project_id == self.project, "PortNotUsable"
        port = self.network.update_port(port_id, device_id=compute_id, device_owner="compute:nova", binding_host_id=self.hosts[compute_id])
        return types.SimpleNamespace(net_id=port.network_id, port_id=port.id, fixed_ips=port.fixed_ips)

    def detach_port(self, compute_id, port_id):
        self.network.update_port(port_id, device_id="", device_owner="", binding_host_id=None)


def account(keystone, user):
    names = {"auth_url": keystone.url, "username": user["name"], "project_id": user["project"]}
    return names | {"auth_type": "password", "password": services.PASSWORD, "user_domain_id": "default"}


def test_a_balancer_is_plugged_fails_over_and_is_deleted(keystone, tmp_path):
    with services.meshgate(tmp_path / "cloud", keystone) as url:
        service, user = keystone.new_user("service"), keystone.new_user("member")
        lines = "\n".join(f"{name} = {value}" for name, value in account(keystone, service).items())
        config.init(["--config-file", str(services.render("octavia.conf", tmp_path, ACCOUNT=lines, NEUTRON=url))])
        play(tmp_path / "cloud", service, openstack.connect(**account(keystone, user), network_endpoint_override=url).network, user)


def play(folder, service, tenant, user):
    driver = AllowedAddressPairsDriver()
    driver.compute = nova = Nova(driver.network_proxy, service["project"])
    public = tenant.find_network("public")
    network, router = tenant.create_network(), tenant.create_router(external_gateway_info={"network_id": public.id})
    subnet = driver.get_subnet(tenant.create_subnet(network_id=network.id, cidr="10.7.0.0/24", ip_version=4).id)
    tenant.add_interface_to_router(router, subnet_id=subnet.id)
    client = tenant.create_port(network_id=network.id).id
    driver.network_proxy.update_port(client, binding_host_id="host-0")

    listener = data_models.Listener(protocol="HTTPS", protocol_port=443, peer_port=1025, provisioning_status="ACTIVE")
    wish = data_models.Vip(network_id=network.id, subnet_id=subnet.id)
    balancer = data_models.LoadBalancer(id=str(uuid.uuid4()), project_id=user["project"], topology="ACTIVE_STANDBY", vip=wish, listeners=[listener])
    balancer.vip = vip = driver.allocate_vip(balancer)[0]
    group = driver.update_vip_sg(balancer, vip)
    for host in ("host-0", "host-1"):
        amphora = nova.boot(host)
        balancer.amphorae.append(driver.plug_aap_port(balancer, vip, amphora, subnet))
    floating = tenant.create_ip(floating_network_id=public.id, port_id=vip.port_id).floating_ip_address

    def assert_served_by(port):
        for source, target in ((client, vip.ip_address), ("203.0.113.1", floating)):
            subprocess.run([services.BIN / "meshgate", "wait"], env=operator, check=True, capture_output=True)
            trace = [services.BIN / "meshgate", "trace", source, target, "--tcp", "443"]
            said = subprocess.run(trace, env=operator, capture_output=True, text=True, check=False)
            assert port in said.stdout and "not_attached" in said.stdout, said.stdout + said.stderr
        # A trace from the outside gets as far as the missing device.
        assert "tcp 443 from anywhere" in said.stdout, said.stdout

    operator = {"MESHGATE_DIR": str(folder)}
    master, backup = balancer.amphorae
    assert_served_by(master.vrrp_port_id)
    with pytest.raises(openstack.exceptions.ForbiddenException):
        tenant.update_port(master.vrrp_port_id, security_group_ids=[])

    # The calls of Octavia's failover flow: the new amphora's port has its pair from the start.
    driver.set_port_admin_state_up(master.vrrp_port_id, False)
    assert_served_by(backup.vrrp_port_id)
    port = driver.create_port(network.id, fixed_ips=[{"subnet_id": subnet.id}], secondary_ips=[vip.ip_address], security_group_ids=[group])
    heir = nova.boot("host-0")
    driver.plug_port(heir, port)
    driver.delete_port(master.vrrp_port_id)
    driver.unplug_aap_port(vip, backup, subnet)
    assert_served_by(port.id)

    heir.vrrp_port_id = port.id
    balancer.amphorae, vip.load_balancer = [backup, heir], balancer
    driver.deallocate_vip(vip)
    assert [it.id for it in tenant.ports(network_id=network.id) if not it.device_owner.startswith("network:")] == [client]
    assert driver.network_proxy.find_security_group(group) is None
