"""What a tenant sets through a client must change what happens to packets.

VMs here are UDP sockets on the agents' VM sockets, and the outside is one on a gateway's.
"""

import socket
import struct
import uuid

import pytest

OUTSIDE = "203.0.113.5"
# A packet that must arrive gets a long time. One that must not gets enough to have arrived.
PATIENCE_S, SILENCE_S = 10, 0.5
# A VM names its run in each datagram, or it gets no NAT. As it attaches, it adds that it has booted.
RUNNING, JUST_BOOTED = (bytes(7) + struct.pack("!BI", flags, 1) for flags in (0, 1))


def datagram(source, destination, payload=b"hello"):
    """An IPv4 packet of UDP, without a UDP checksum."""
    udp = struct.pack("!4H", source[1], destination[1], 8 + len(payload), 0) + payload
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    header = struct.pack("!BxH4xBB2x", 0x45, 20 + len(udp), 64, 17) + addresses
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    return header[:10] + struct.pack("!H", checksum) + header[12:] + udp


def ends(packet):
    ports = struct.unpack("!2H", packet[20:24])
    return (socket.inet_ntoa(packet[12:16]), ports[0]), (socket.inet_ntoa(packet[16:20]), ports[1])


def mac_bytes(text):
    return bytes.fromhex(text.replace(":", ""))


class Link:
    """A socket that each of `agents` knows to send to."""

    def __init__(self, agents, greeting, header_bytes, report=b""):
        self.socket, self.header_bytes = socket.socket(type=socket.SOCK_DGRAM), header_bytes
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(PATIENCE_S)
        for host, port in (agent.split(":") for agent in agents):
            self.agent = (host, int(port))
            self.send(greeting + report)
            assert self.socket.recv(2000) == greeting

    def send(self, data):
        self.socket.sendto(data, self.agent)

    def receive(self, seconds=PATIENCE_S):
        self.socket.settimeout(seconds)
        return self.socket.recv(2000)[self.header_bytes :]

    def assert_silent(self):
        with pytest.raises(TimeoutError):
            self.receive(SILENCE_S)


class Vm(Link):
    def __init__(self, cluster, port, host):
        cluster.call("admin", "PUT", f"ports/{port.id}", {"port": {"binding:host_id": host}})
        self.id, self.mac, self.ip = port.id, port.mac_address, port.fixed_ips[0]["ip_address"]
        agents = [cluster.processes[host]["addresses"]["vm"]]
        super().__init__(agents, uuid.UUID(self.id).bytes, 30, JUST_BOOTED)

    def send_to(self, to_mac, packet):
        frame = mac_bytes(to_mac) + mac_bytes(self.mac) + b"\x08\x00" + packet
        self.send(uuid.UUID(self.id).bytes + RUNNING + frame)


class Tenant:
    """Two VMs on two hosts, in a group that allows all UDP, behind a router with a gateway."""

    def __init__(self, cluster, api):
        network, group = api.create_network().id, api.create_security_group().id
        subnet = api.create_subnet(network_id=network, cidr="10.0.0.0/24", ip_version=4).id
        api.create_security_group_rule(security_group_id=group, direction="ingress", protocol="udp")
        self.router = api.create_router(external_gateway_info={"network_id": cluster.public})
        interface = api.add_interface_to_router(self.router, subnet)["port_id"]
        self.router_mac = api.get_port(interface).mac_address
        ports = [api.create_port(network_id=network, security_groups=[group]) for _ in range(2)]
        self.a, self.b = Vm(cluster, ports[0], "host-0"), Vm(cluster, ports[1], "host-1")
        cluster.wait()


@pytest.fixture
def tenant(cluster, demo):
    return Tenant(cluster, demo.network)


@pytest.fixture
def outside(cluster):
    gateways = [
        p["addresses"]["outside"] for p in cluster.processes.values() if p["role"] == "gateway"
    ]
    return Link(gateways, bytes([0, 0, 0, 32]) + socket.inet_aton(OUTSIDE), 0)


def test_address_pairs_and_port_security(cluster, demo, tenant):
    a, b = tenant.a, tenant.b
    a.send_to(b.mac, datagram(("10.0.0.77", 1), (b.ip, 1)))
    b.assert_silent()

    demo.network.update_port(a.id, allowed_address_pairs=[{"ip_address": "10.0.0.64/27"}])
    cluster.wait()
    a.send_to(b.mac, datagram(("10.0.0.200", 2), (b.ip, 2)))
    a.send_to(b.mac, datagram(("10.0.0.77", 2), (b.ip, 2)))
    assert ends(b.receive())[0] == ("10.0.0.77", 2)

    demo.network.update_port(
        a.id, allowed_address_pairs=[], security_groups=[], port_security_enabled=False
    )
    cluster.wait()
    a.send_to(b.mac, datagram(("10.0.0.200", 3), (b.ip, 3)))
    assert ends(b.receive())[0] == ("10.0.0.200", 3)


def test_ipv6_rules_admit_no_ipv4(cluster, demo, tenant):
    a, b, api = tenant.a, tenant.b, demo.network
    group = api.get_port(b.id).security_group_ids[0]
    (udp,) = api.security_group_rules(security_group_id=group, direction="ingress")
    api.delete_security_group_rule(udp)
    rule = {"security_group_id": group, "direction": "ingress"}
    api.create_security_group_rule(ether_type="IPv6", **rule)
    api.create_security_group_rule(ether_type="IPv6", remote_group_id=group, **rule)
    cluster.wait()
    a.send_to(b.mac, datagram((a.ip, 1), (b.ip, 1)))
    b.assert_silent()

    api.create_security_group_rule(ether_type="IPv4", remote_group_id=group, **rule)
    cluster.wait()
    a.send_to(b.mac, datagram((a.ip, 2), (b.ip, 2)))
    assert ends(b.receive())[0] == (a.ip, 2)


def test_admin_state(cluster, demo, tenant):
    a, b, api = tenant.a, tenant.b, demo.network
    network = api.get_port(a.id).network_id
    for update, name in (
        (api.update_port, b.id),
        (api.update_network, network),
        (api.update_router, tenant.router.id),
    ):
        for up in (False, True):
            update(name, is_admin_state_up=up)
            cluster.wait()
            a.send_to(tenant.router_mac, datagram((a.ip, 1), (b.ip, 1)))
            b.receive() if up else b.assert_silent()


def test_a_vm_as_next_hop(cluster, demo, tenant):
    a, b = tenant.a, tenant.b
    demo.network.update_port(b.id, allowed_address_pairs=[{"ip_address": "10.9.0.0/16"}])
    demo.network.update_router(
        tenant.router, routes=[{"destination": "10.9.0.0/16", "nexthop": b.ip}]
    )
    cluster.wait()
    a.send_to(tenant.router_mac, datagram((a.ip, 1), ("10.9.1.1", 1)))
    assert ends(b.receive()) == ((a.ip, 1), ("10.9.1.1", 1))


def test_enable_snat(cluster, demo, tenant, outside):
    a, gateway = tenant.a, tenant.router.external_gateway_info
    a.send_to(tenant.router_mac, datagram((a.ip, 1), (OUTSIDE, 53)))
    assert ends(outside.receive())[0][0] == gateway["external_fixed_ips"][0]["ip_address"]
    demo.network.update_router(
        tenant.router, external_gateway_info={**gateway, "enable_snat": False}
    )
    cluster.wait()
    a.send_to(tenant.router_mac, datagram((a.ip, 1), (OUTSIDE, 53)))
    outside.assert_silent()


def test_port_forwarding(cluster, demo, tenant, outside):
    ip = demo.network.create_ip(floating_network_id=cluster.public)
    for vm, public, private in ((tenant.a, "100:109", "200:209"), (tenant.b, "110:119", "53:53")):
        demo.network.create_floating_ip_port_forwarding(
            ip,
            protocol="udp",
            internal_port_id=vm.id,
            internal_ip_address=vm.ip,
            external_port_range=public,
            internal_port_range=private,
        )
    cluster.wait()
    caller = (OUTSIDE, 4000)
    for vm, public, private in ((tenant.a, 105, 205), (tenant.b, 115, 53)):
        outside.send(datagram(caller, (ip.floating_ip_address, public)))
        assert ends(vm.receive()) == (caller, (vm.ip, private))
        vm.send_to(tenant.router_mac, datagram((vm.ip, private), caller))
        assert ends(outside.receive()) == ((ip.floating_ip_address, public), caller)


def test_dhcp_options(cluster, demo, tenant):
    a, options = tenant.a, {"bootfile-name": "pxelinux.0", "server-ip-address": "10.0.0.9"}
    demo.network.update_port(
        a.id, extra_dhcp_opts=[{"opt_name": n, "opt_value": v} for n, v in options.items()]
    )
    cluster.wait()
    discover = struct.pack("!3B25x6s202x", 1, 1, 6, mac_bytes(a.mac)) + bytes(
        [99, 130, 83, 99, 53, 1, 1, 255]
    )
    a.send_to("ff:ff:ff:ff:ff:ff", datagram(("0.0.0.0", 68), ("255.255.255.255", 67), discover))
    offer = a.receive()[28:]
    assert (socket.inet_ntoa(offer[16:20]), socket.inet_ntoa(offer[20:24])) == (a.ip, "10.0.0.9")
    assert b"\x43\x0apxelinux.0" in offer
