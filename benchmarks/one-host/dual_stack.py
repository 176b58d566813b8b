"""Public IPv6 for Meshgate's guests in ratio.py."""

# rig.py has no annotations.
# mypy: allow-untyped-calls

from collections.abc import Callable
from ipaddress import IPv4Address
from typing import Any

from rig import Tenant, address_of

# Runs a script on a machine or in a guest.
Run = Callable[[str, str], str]


def counterpart(address: str) -> str:
    """As traffic.c has it: each /16 has a /64, and the whole address comes last."""
    return f"2001:db8:0:{int(IPv4Address(address)) >> 16:x}::{address}"


def prefix_of(address: str) -> str:
    return counterpart(address).removesuffix(address) + "/64"


def add_networks(run: Run, tenant: Tenant, outside: str) -> None:
    uplink = "ip address add fe80::{0}/64 dev {1} nodad; ip route add default via fe80::{2} dev {1}"
    run("gw", uplink.format(1, "up0", 2) + "; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding")
    # Linux answers from an IPv6 range that is only routed to it if it may bind to any address.
    local = f"; ip route add local {prefix_of(outside)} dev lo; echo 1 > /proc/sys/net/ipv6/ip_nonlocal_bind"
    run("out", uplink.format(2, "eth0", 1) + local)
    pool = tenant.create("subnetpool", {"name": "public", "prefixes": ["2001:db8:0:a00::/56"], "shared": True})
    for number, network in enumerate(tenant.networks, 1):
        router = f"10.{number}.0.1"
        fields = {"ip_version": 6, "cidr": prefix_of(router), "gateway_ip": counterpart(router), "enable_dhcp": False}
        subnet = tenant.create("subnet", fields | {"network_id": network, "subnetpool_id": pool["id"]})
        tenant.rig.api("PUT", f"/v2.0/routers/{tenant.router}/add_router_interface", {"subnet_id": subnet["id"]})
    ports = [{"protocol": it, "port_range_min": 5000, "port_range_max": 5999} for it in ("tcp", "udp")]
    tenant.allow({"ethertype": "IPv6", **rule} for rule in ports)


def add_address(run: Run, tenant: Tenant, port: dict[str, Any], guest: str, device: str) -> None:
    address = address_of(port)
    fixed_ips = [*port["fixed_ips"], {"ip_address": counterpart(address)}]
    tenant.rig.api("PUT", f"/v2.0/ports/{port['id']}", {"port": {"fixed_ips": fixed_ips}})
    router = counterpart(address.rsplit(".", 2)[0] + ".0.1")
    run(guest, f"ip address add {counterpart(address)}/64 dev {device} nodad; ip route add default via {router}")
