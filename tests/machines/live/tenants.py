"""Builds tenants that are alike in every address, MAC and port, so that a mix-up would fit."""

from collections import namedtuple

from layout import HOSTS
from record import Vm

TENANTS = 5
# A tenant stays on half of the hosts. Its movers bring it to the others, and take it away again.
HOME_HOSTS = HOSTS // 2
PARTS = ["fixed"] * 8 + ["mover"] * 4 + ["front"]
OPEN_PORT = 7000

Tenant = namedtuple("Tenant", "name number spare_network group vms")


def build(client, number, name, public_network):
    gateway = {"network_id": public_network}
    router = client.create("router", external_gateway_info=gateway)["id"]
    networks = [_network(client, router, n) for n in range(2)]
    group = client.create("security_group", name="open")["id"]
    for protocol in ("tcp", "udp"):
        allow(client, group, protocol, OPEN_PORT)
    vms = []
    for n, part in enumerate(PARTS):
        side = n // 2 % 2
        network, router_mac = networks[side]
        host = f"host-{(number * 3 + n % HOME_HOSTS) % HOSTS}"
        address, mac = f"10.0.{side}.{10 + n}", f"fa:16:3e:00:00:{n:02x}"
        port = client.create(
            "port",
            network_id=network,
            mac_address=mac,
            fixed_ips=[{"ip_address": address}],
            security_groups=[group],
            **{"binding:host_id": host},
        )
        vms.append(Vm(f"{name}/{n}", name, part, host, address, mac, port["id"], router_mac))
    spare = client.create("network")["id"]
    client.create("subnet", network_id=spare, cidr="10.1.0.0/16", ip_version=4)
    return Tenant(name, number, spare, group, vms)


def allow(client, group, protocol, port, action="setup"):
    return client.create(
        "security_group_rule",
        action,
        port,
        security_group_id=group,
        direction="ingress",
        protocol=protocol,
        port_range_min=port,
        port_range_max=port,
    )["id"]


def _network(client, router, side):
    network = client.create("network")["id"]
    subnet = client.create("subnet", network_id=network, cidr=f"10.0.{side}.0/24", ip_version=4)
    path = f"routers/{router}/add_router_interface"
    port = client.must("setup", None, "PUT", path, {"subnet_id": subnet["id"]})["port_id"]
    return network, client.once("look", None, "GET", f"ports/{port}").body["port"]["mac_address"]
