"""Scenarios for IPv6 subnets, shared and default subnet pools, and address scopes."""

import functools
import itertools

from scenarios import PORT, SCENARIOS, attributes, scenario, try_create
from transcript import Transcript

MODES = [None, "slaac", "dhcpv6-stateless", "dhcpv6-stateful"]
SUBNET = {"network_id": "<network>", "ip_version": 6, "cidr": "fd00:1::/64"}
SLAAC = SUBNET | {"ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}

SUBNET_VALUES = {
    "cidr": ["FD00:1:0::5/64", "fd00::/48", "fd00::/126", "fd00::/127", "::/0", "ff02::/64", "10.1.0.0/24", "fd00::"],
    "gateway_ip": [None, "fd00:1::", "fd00:1::1", "fd00:1::9", "fd00:1::ffff:ffff:ffff:ffff", "10.0.0.1"],
    "allocation_pools": [
        [{"start": "fd00:1::10", "end": "fd00:1::20"}],
        [{"start": "fd00:1::10", "end": "fd00:2::"}],
        [{"start": "fd00:1::20", "end": "fd00:1::10"}],
    ],
    "dns_nameservers": [["2001:db8::53"], ["10.0.0.53"]],
    "host_routes": [
        [{"destination": "fd00:9::/64", "nexthop": "fd00:1::9"}],
        [{"destination": "10.9.0.0/24", "nexthop": "10.0.0.9"}],
    ],
    "enable_dhcp": [False],
    "ipv6_address_mode": ["slaac", "x", ""],
    "use_default_subnetpool": [True, False],
}
POOL_VALUES = {
    "prefixes": [["fd00:8::/47"], ["fd00:8::/48", "10.8.0.0/16"]],
    "min_prefixlen": [56, 129],
    "default_prefixlen": [56, 80],
    "max_prefixlen": [64, 32],
    "default_quota": [2],
    "address_scope_id": [None, "<missing>"],
}
SCOPE_VALUES = {"name": ["b"], "ip_version": [4, "6", 5], "shared": [True, False]}

for title, kind, base, table in [
    ("ipv6_subnet", "subnet", SUBNET, SUBNET_VALUES),
    ("ipv6_subnetpool", "subnetpool", {"name": "a", "prefixes": ["fd00:8::/48"]}, POOL_VALUES),
    ("ipv6_address_scope", "address_scope", {"name": "a", "ip_version": 6}, SCOPE_VALUES),
]:
    SCENARIOS[f"{title}_attributes"] = functools.partial(attributes, kind, base, table, "member")


def mac(number: int) -> dict[str, str]:
    return {"mac_address": f"fa:16:3e:ab:cd:{number:02x}"}


@scenario
def ipv6_modes(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    for address, advertised, more in itertools.product(MODES, MODES, [{}, {"enable_dhcp": False}, {"cidr": "fd00::/80"}]):
        try_create(cloud, "subnet", SUBNET, {"ipv6_address_mode": address, "ipv6_ra_mode": advertised} | more)
    cloud.make("network", "small", {"mtu": 1200})
    try_create(cloud, "subnet", SUBNET, {"network_id": "<small>"})
    cloud.make("subnet", "subnet", SUBNET)
    cloud.ask("PUT", "networks/<network>", {"network": {"mtu": 1200}})


@scenario
def ipv6_automatic_addresses(cloud: Transcript) -> None:
    cloud.written |= {f"fd00:1::f816:3eff:feab:cd{number:02x}" for number in range(32)}
    cloud.make("network", "network", {})
    cloud.make("subnet", "four", SUBNET | {"ip_version": 4, "cidr": "10.0.0.0/24"})
    cloud.make("port", "early", PORT | mac(1))
    cloud.make("port", "bare", PORT | mac(2) | {"fixed_ips": []})
    cloud.make("subnet", "auto", SLAAC)
    cloud.make("subnet", "leased", SUBNET | {"cidr": "fd00:2::/64"})
    for name in ["early", "bare"]:
        cloud.ask("GET", f"ports/<{name}>?fields=fixed_ips")
    try_create(cloud, "port", PORT | mac(3), {})
    for wish in [
        *({"subnet_id": it} for it in ["<four>", "<auto>", "<leased>"]),
        *({"ip_address": it} for it in ["fd00:1::9", "fd00:1::f816:3eff:feab:cd03", "fd00:2::9", "fd00:3::9"]),
    ]:
        try_create(cloud, "port", PORT | mac(3), {"fixed_ips": [wish]})
    for change in [
        mac(9),
        {"fixed_ips": [{"subnet_id": "<four>"}]},
        {"allowed_address_pairs": [{"ip_address": "fd00:1::99"}, {"ip_address": "fd00:7::/64"}]},
        {"extra_dhcp_opts": [{"opt_name": "dns-server", "opt_value": "[fd00::53]", "ip_version": 6}]},
    ]:
        cloud.ask("PUT", "ports/<early>", {"port": change})
    cloud.make("router", "router", {})
    cloud.make("port", "both", PORT | mac(4))
    cloud.ask("PUT", "routers/<router>/add_router_interface", {"port_id": "<both>"})
    cloud.ask("DELETE", "subnets/<auto>")
    cloud.ask("PUT", "routers/<router>", {"router": {"routes": [{"destination": "::/0", "nexthop": "fd00:2::99"}]}})
    cloud.ask("PUT", "routers/<router>/remove_router_interface", {"subnet_id": "<auto>"})
    cloud.ask("DELETE", "subnets/<auto>")
    for name in ["early", "both"]:
        cloud.ask("GET", f"ports/<{name}>?fields=fixed_ips")


@scenario
def ipv6_shared_pools(cloud: Transcript) -> None:
    admins = {"project_id": "<project>", "shared": True}
    cloud.make("address_scope", "scope", admins | {"name": "a", "ip_version": 6}, "admin")
    pool = {"name": "a", "prefixes": ["2001:db8:100::/48"], "address_scope_id": "<scope>"}
    cloud.make("subnetpool", "pool", admins | pool | {"is_default": True, "default_quota": 2}, "admin")
    cloud.make("network", "network", {})
    cloud.make("network", "theirs", {}, "other")
    default = {"network_id": "<network>", "ip_version": 6, "use_default_subnetpool": True}
    cloud.make("subnet", "taken", default | {"network_id": "<theirs>"}, "other")
    for change in [
        {"cidr": "2001:db8:100::/64"},
        {"cidr": "2001:db8:200::/64"},
        {"subnetpool_id": "<pool>"},
        {"ip_version": 4},
        {"ipv6_address_mode": "slaac"},
        {"cidr": "2001:db8:100:7::/64"},
        {},
    ]:
        cloud.ask("POST", "subnets", {"subnet": default | change})
    for kind, name in [("subnetpool", "pool"), ("address_scope", "scope")]:
        cloud.list(kind, "shared=true", by="other")
        cloud.ask("GET", cloud.path(kind, name), by="other")
        cloud.ask("PUT", cloud.path(kind, name), {kind: {"name": "b"}}, by="other")
        cloud.ask("PUT", cloud.path(kind, name), {kind: {"shared": False}}, by="admin")
        cloud.ask("DELETE", cloud.path(kind, name), by="admin")
    for change in [{}, {"prefixes": ["2001:db8:101::/48"]}, {"prefixes": ["10.8.0.0/16"]}]:
        try_create(cloud, "subnetpool", pool, change)
    try_create(cloud, "subnetpool", {"name": "b", "prefixes": ["fd00::/48"]}, {"is_default": True}, "admin")
    for path in ["networks/<network>", "networks/<theirs>", "subnetpools/<pool>", "address-scopes/<scope>"]:
        cloud.ask("DELETE", path, by="admin")
