"""Heat creates, updates and deletes stacks."""

from cloud import OUTSIDE, PHYSICAL, Server, eventually


class Stack:
    """Resources are given as `name=(type, properties)`."""

    def __init__(self, connection):
        self.heat, self.id = connection.orchestration, None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.id:
            self.heat.delete_stack(self.id)
            self.settles_as("DELETE_COMPLETE")

    def apply(self, **resources):
        resources = {name: {"type": f"OS::{kind}", "properties": it} for name, (kind, it) in resources.items()}
        template = {"heat_template_version": "2021-04-16", "resources": resources}
        if self.id:
            reply = self.heat.put(f"/stacks/stack/{self.id}", json={"template": template})
            assert reply.ok, reply.text
            self.settles_as("UPDATE_COMPLETE")
        else:
            self.id = self.heat.create_stack(name="stack", template=template).id
            self.settles_as("CREATE_COMPLETE")
        return {it.name: it.physical_resource_id for it in self.heat.resources(self.id)}

    def settles_as(self, status):
        def has_settled():
            shown = self.heat.get(f"/stacks/stack/{self.id}").json()["stack"]
            assert "FAILED" not in shown["stack_status"], shown["stack_status_reason"]
            return shown["stack_status"] == status

        eventually(f"the stack is {status}", has_settled)


def ref(name):
    return {"get_resource": name}


def group(port, **more):
    rule = {"protocol": "tcp", "port_range_min": port, "port_range_max": port, "remote_ip_prefix": "0.0.0.0/0"}
    return "Neutron::SecurityGroup", {"rules": [rule], **more}


def public_server(**port):
    """A server with a floating IP, on a network of the stack's own. It needs a resource `group`."""
    server = {"image": "busybox", "flavor": "small", "networks": [{"port": ref("port")}], "user_data_format": "RAW"}
    # Naming the interface makes Heat wait for it.
    port = {"name": ref("interface"), "network": ref("network"), "security_groups": [ref("group")], **port}
    return {
        "network": ("Neutron::Net", {}),
        "subnet": ("Neutron::Subnet", {"network": ref("network"), "cidr": "192.168.8.0/24"}),
        "router": ("Neutron::Router", {"external_gateway_info": {"network": "public"}}),
        "interface": ("Neutron::RouterInterface", {"router": ref("router"), "subnet": ref("subnet")}),
        "port": ("Neutron::Port", port),
        "address": ("Neutron::FloatingIP", {"floating_network": "public", "port_id": ref("port")}),
        "server": ("Nova::Server", server),
    }


def server_of(cloud, ids):
    server = Server(cloud, ids["server"])
    server.address = cloud.admin.network.get_ip(ids["address"]).floating_ip_address
    return server


def echoes(server):
    try:
        with server.connect(7) as echo:
            echo.sendall(b"hello\n")
            return echo.makefile().readline() == "hello\n"
    except OSError:
        return False


def test_an_update_of_a_group_opens_the_new_port_and_closes_the_old(cloud):
    with Stack(cloud.demo) as stack:
        server = server_of(cloud, stack.apply(group=group(23), **public_server()))
        eventually("the guest answers", lambda: server.shell("echo in") == "in\n", 120)
        assert not echoes(server)
        stack.apply(group=group(7), **public_server())
        eventually("the new port is open", lambda: echoes(server), 30)
        assert server.shell("echo in") is None


def test_a_qos_policy_is_made_updated_and_deleted(cloud):
    def resources(kbps, mark):
        return {
            "policy": ("Neutron::QoSPolicy", {"description": f"{kbps} kbit/s"}),
            "limit": ("Neutron::QoSBandwidthLimitRule", {"policy": ref("policy"), "max_kbps": kbps}),
            "mark": ("Neutron::QoSDscpMarkingRule", {"policy": ref("policy"), "dscp_mark": mark}),
            "network": ("Neutron::Net", {"qos_policy": ref("policy")}),
            "port": ("Neutron::Port", {"network": ref("network"), "qos_policy": ref("policy")}),
        }

    api = cloud.admin.network
    with Stack(cloud.admin) as stack:
        for values in (1000, 26), (2000, 46):
            ids = stack.apply(**resources(*values))
            rules = api.get_qos_policy(ids["policy"]).rules
            assert {rule.get("max_kbps") or rule["dscp_mark"] for rule in rules} == set(values)
            assert api.get_port(ids["port"]).qos_policy_id == ids["policy"]
            assert api.get_network(ids["network"]).qos_policy_id == ids["policy"]
    assert not api.find_qos_policy(ids["policy"])


def test_a_load_balancer_of_a_stack_carries_a_connection(cloud):
    member = {"get_attr": ["port", "fixed_ips", 0, "ip_address"]}
    vip = {"get_attr": ["balancer", "vip_port_id"]}
    checks = {"type": "TCP", "delay": 2, "timeout": 1, "max_retries": 1}
    balancer = {
        "balancer": ("Octavia::LoadBalancer", {"name": ref("interface"), "vip_subnet": ref("subnet")}),
        "listener": ("Octavia::Listener", {"loadbalancer": ref("balancer"), "protocol": "TCP", "protocol_port": 7}),
        "pool": ("Octavia::Pool", {"listener": ref("listener"), "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"}),
        "member": ("Octavia::PoolMember", {"pool": ref("pool"), "address": member, "protocol_port": 7}),
        "monitor": ("Octavia::HealthMonitor", {"pool": ref("pool"), **checks}),
        "address": ("Neutron::FloatingIP", {"floating_network": "public", "port_id": vip}),
    }
    with Stack(cloud.demo) as stack:
        server = server_of(cloud, stack.apply(group=group(7), **public_server() | balancer))
        eventually("the balancer answers", lambda: echoes(server), 120)


def test_a_subport_that_an_update_adds_moves_with_its_server(cloud):
    inner = {"network": ref("back"), "fixed_ips": [{"subnet": ref("back4")}], "security_groups": [ref("group")]}
    resources = public_server() | {
        "group": group(23),
        "back": ("Neutron::Net", {}),
        "back4": ("Neutron::Subnet", {"network": ref("back"), "cidr": "192.168.9.0/24"}),
        "way": ("Neutron::RouterInterface", {"router": ref("router"), "subnet": ref("back4")}),
        "inner": ("Neutron::Port", inner),
    }
    subport = {"port": ref("inner"), "segmentation_type": "vlan", "segmentation_id": 100}
    with Stack(cloud.demo) as stack:
        for subports in [], [subport]:
            ids = stack.apply(trunk=("Neutron::Trunk", {"port": ref("port"), "sub_ports": subports}), **resources)
        server, mac = server_of(cloud, ids), cloud.demo.network.get_port(ids["inner"]).mac_address
        [address] = (it["ip_address"] for it in cloud.demo.network.get_port(ids["inner"]).fixed_ips)
        eventually("the guest answers", lambda: server.shell("echo in") == "in\n", 120)
        said = server.shell(
            f"ip link add link eth0 name inner type vlan id 100; ip link set inner address {mac}; "
            f"ip link set eth0 promisc on; ip link set inner up; ip address add {address}/24 dev inner; "
            f"ip route add {PHYSICAL} via 192.168.9.1"
        )
        assert said == ""
        eventually("the subport has NAT", lambda: server.reaches(PHYSICAL), 30)
        server.migrate()
        assert server.reaches(PHYSICAL)
        eventually("the trunk is ACTIVE", lambda: cloud.demo.network.get_trunk(ids["trunk"]).status == "ACTIVE", 30)


def test_a_stateless_group_admits_no_reply_without_a_rule(cloud):
    with Stack(cloud.demo) as stack:
        server = server_of(cloud, stack.apply(group=group(23, stateful=False), **public_server()))
        eventually("the guest answers", lambda: server.shell("echo in") == "in\n", 120)
        assert "0 packets received" in server.shell(f"ping -c 1 -W 2 {OUTSIDE}")
        kind, properties = group(23, stateful=False)
        properties["rules"].append({"protocol": "icmp"})
        stack.apply(group=(kind, properties), **public_server())
        eventually("the replies pass", lambda: server.reaches(OUTSIDE), 30)
