"""The requests that both clouds get. Each scenario has a project of its own."""

import functools
import json
from collections.abc import Callable
from typing import Any

import values
from transcript import Transcript

Scenario = Callable[[Transcript], None]
SCENARIOS: dict[str, Scenario] = {}

SUBNET = {"network_id": "<network>", "ip_version": 4, "cidr": "10.1.0.0/24"}
PORT = {"network_id": "<network>"}
GATEWAY = {"external_gateway_info": {"network_id": "<public>"}}
RULE = {"security_group_id": "<group>", "direction": "ingress"}
FLOATING_IP = {"floating_network_id": "<public>"}
TARGET = {"internal_port_id": "<port>", "internal_ip_address": "10.0.0.5", "protocol": "tcp"}
FORWARDING = TARGET | {"external_port": 80, "internal_port": 80}


def scenario(function: Scenario) -> Scenario:
    SCENARIOS[function.__name__] = function
    return function


def furnish(cloud: Transcript) -> None:
    """A routed network with a port, a group and a floating IP."""
    cloud.make("network", "network", {})
    cloud.make(
        "subnet",
        "subnet",
        SUBNET | {"cidr": "10.0.0.0/24", "allocation_pools": [{"start": "10.0.0.101", "end": "10.0.0.250"}]},
    )
    cloud.make("router", "router", GATEWAY)
    added = cloud.send("PUT", "routers/<router>/add_router_interface", {"subnet_id": "<subnet>"})[1]
    cloud.ids["<interface>"] = added["port_id"]
    cloud.make("port", "port", PORT | {"fixed_ips": [{"ip_address": "10.0.0.5"}], "mac_address": "fa:16:3e:ab:cd:01"})
    cloud.make("security_group", "group", {})
    cloud.make("floatingip", "ip", FLOATING_IP)


def try_create(cloud: Transcript, kind: str, base: dict[str, Any], change: dict[str, Any], by: str = "member") -> None:
    label = f"POST {kind} {json.dumps(change)}"
    if made := cloud.ask("POST", cloud.path(kind), {kind: base | change}, by, label):
        path = f"{cloud.path(kind)}/{made[kind]['id']}"
        cloud.ask("GET", path, by=by, label=f"GET after {label}")
        cloud.send("DELETE", path, by="admin")


def attributes(kind: str, base: dict[str, Any], table: dict[str, list[Any]], by: str, cloud: Transcript) -> None:
    """Each value in a POST, and in a PUT to a resource that is as it was made."""
    furnish(cloud)
    changes = [{}] + [{name: value} for name, tried in table.items() for value in tried]
    for change in changes:
        try_create(cloud, kind, base, change, by)
    for name in sorted(REQUIRED.intersection(base)):
        rest = {key: value for key, value in base.items() if key != name}
        cloud.ask("POST", cloud.path(kind), {kind: rest}, by, f"POST {kind} without {name}")
    cloud.make(kind, "it", base, by)
    for change in [] if kind == "security_group_rule" else changes:
        label = f"PUT {kind} {json.dumps(change)}"
        if cloud.ask("PUT", cloud.path(kind, "it"), {kind: change}, by, label):
            cloud.ask("GET", cloud.path(kind, "it"), by=by, label=f"GET after {label}")
            cloud.send("DELETE", cloud.path(kind, "it"), by="admin")
            cloud.make(kind, "it", base, by)


REQUIRED = {"network_id", "ip_version", "cidr", "prefixes", "security_group_id", "direction", "floating_network_id"}
for title, kind, base, table, by in [
    ("network", "network", {}, values.NETWORK, "member"),
    ("subnet", "subnet", SUBNET, values.SUBNET, "member"),
    ("subnetpool", "subnetpool", {"name": "a", "prefixes": ["10.8.0.0/16"]}, values.SUBNETPOOL, "member"),
    ("port", "port", PORT, values.PORT, "member"),
    ("placed_port", "port", PORT | {"project_id": "<project>"}, values.PLACED_PORT, "admin"),
    ("router", "router", {}, values.ROUTER, "member"),
    ("group", "security_group", {}, values.GROUP, "member"),
    ("rule", "security_group_rule", RULE, values.RULE, "member"),
    ("ipv6_rule", "security_group_rule", RULE | {"ethertype": "IPv6"}, values.IPV6_RULE, "member"),
    ("floating_ip", "floatingip", FLOATING_IP, values.FLOATING_IP, "member"),
    ("linked_floating_ip", "floatingip", FLOATING_IP | {"port_id": "<port>"}, values.LINKED_FLOATING_IP, "member"),
    ("forwarding", "port_forwarding", FORWARDING, values.FORWARDING, "member"),
    (
        "range_forwarding",
        "port_forwarding",
        TARGET | {"external_port_range": "80:81", "internal_port_range": "80:81"},
        values.RANGE_FORWARDING,
        "member",
    ),
]:
    SCENARIOS[f"{title}_attributes"] = functools.partial(attributes, kind, base, table, by)


@scenario
def dns_names(cloud: Transcript) -> None:
    furnish(cloud)
    cloud.ask("PUT", "networks/<network>", {"network": {"dns_domain": "net.example."}})
    for change in [
        {"dns_name": "db"},
        {"dns_domain": "port.example."},
        {"fixed_ips": [{"ip_address": "10.0.0.6"}, {"ip_address": "10.0.0.7"}]},
        {"dns_name": ""},
        {"dns_name": "web", "fixed_ips": []},
    ]:
        cloud.ask("PUT", "ports/<port>", {"port": change})
    cloud.ask("PUT", "ports/<interface>", {"port": {"dns_name": "router"}})
    cloud.list("port", "dns_name=web")
    cloud.list("network", "dns_domain=net.example.")


@scenario
def rule_ports(cloud: Transcript) -> None:
    cloud.make("security_group", "group", {})
    kinds = [("IPv4", it) for it in [None, "0", "tcp", "icmp", "sctp", "udplite", "gre"]] + [("IPv6", "icmp")]
    for ethertype, protocol in kinds:
        for low, high in values.RULE_PORTS:
            change = {"ethertype": ethertype, "protocol": protocol, "port_range_min": low, "port_range_max": high}
            try_create(cloud, "security_group_rule", RULE, change)


@scenario
def duplicate_rules(cloud: Transcript) -> None:
    cloud.make("security_group", "group", {})
    whole = {"protocol": "tcp", "port_range_min": 1, "port_range_max": 65535}
    six = {"ethertype": "IPv6"}
    for change in [
        *({"protocol": it} for it in [None, "any", "0", "ip", "tcp", 6]),
        whole,
        *({"remote_ip_prefix": it} for it in ["0.0.0.0/0", "10.0.0.0/8", "10.0.0.1/8", "10.0.0.1", "10.0.0.1/32"]),
        *(six | {"protocol": it} for it in [None, "icmp", "icmpv6", 58, 1]),
        six | {"remote_ip_prefix": "::/0"},
        six | {"direction": "egress"},
        {"remote_group_id": "<group>"},
        six | {"remote_group_id": "<group>"},
        {"remote_group_id": "<default>", "remote_ip_prefix": ""},
        {"remote_group_id": "", "remote_ip_prefix": "10.7.0.0/16"},
        {"remote_group_id": "<default>", "remote_ip_prefix": "10.0.0.0/8"},
        {"protocol": "tcp", "description": "another"},
    ]:
        cloud.ask("POST", "security-group-rules", {"security_group_rule": RULE | change})
    udp = RULE | {"protocol": "udp"}
    for rules in [[udp, udp], [udp, udp | {"security_group_id": "<default>"}], [], [RULE | {"protocol": "gre"}]]:
        cloud.ask("POST", "security-group-rules", {"security_group_rules": rules})


@scenario
def default_group(cloud: Transcript) -> None:
    cloud.ask("GET", "security-groups/<default>")
    for change in [{"name": "default"}, {"name": "a"}, {"description": "a"}]:
        cloud.ask("PUT", "security-groups/<default>", {"security_group": change})
    cloud.ask("DELETE", "security-groups/<default>")
    cloud.make("network", "network", {})
    cloud.make("port", "port", PORT | {"security_groups": []})
    cloud.ask("DELETE", "security-groups/<default>", by="admin")
    cloud.list("security_group", "name=default")


@scenario
def default_rules(cloud: Transcript) -> None:
    kind = "default_security_group_rule"
    path = cloud.path(kind)
    base = {"direction": "ingress", "protocol": "tcp", "used_in_default_sg": True, "used_in_non_default_sg": True}
    cloud.make("network", "network", {})
    cloud.ask("GET", path, by="reader")
    cloud.ask("POST", path, {kind: base})
    try_create(cloud, kind, {}, {"direction": "ingress"}, "admin")
    for change in [
        *({"remote_group_id": it} for it in [None, "", "PARENT", "<default>", "nonsense"]),
        *({"used_in_default_sg": it} for it in values.FLAG[:5]),
        {"ethertype": "ipv6", "protocol": "icmp", "port_range_min": 128, "description": "a"},
        {"remote_ip_prefix": "10.0.0.1"},
        {"remote_ip_prefix": "::/0"},
        {"direction": "egress", "protocol": None},
        {"project_id": "<project>"},
    ]:
        try_create(cloud, kind, base, change, "admin")
    cloud.make(kind, "rule", base | {"remote_group_id": "PARENT", "description": "a"}, "admin")
    try:
        cloud.ask("POST", "security-groups", {"security_group": {}})
        cloud.ask("GET", f"{path}/<rule>")
        cloud.ask("GET", "security-groups/<default>")
        for query in [
            "protocol=TCP",
            "ethertype=ipv6",
            "used_in_non_default_sg=false",
            "remote_group_id=PARENT",
            "x=1",
        ]:
            cloud.list(kind, query)
        cloud.ask("DELETE", f"{path}/<rule>")
    finally:
        cloud.ask("DELETE", f"{path}/<rule>", by="admin")
    cloud.ask("GET", f"{path}/<rule>")


@scenario
def routes(cloud: Transcript) -> None:
    furnish(cloud)
    for listed in values.ROUTES:
        for action in ["", "/add_extraroutes", "/remove_extraroutes"]:
            cloud.ask("PUT", f"routers/<router>{action}", {"router": {"routes": listed}})
            if not action:
                cloud.send("PUT", "routers/<router>", {"router": {"routes": []}})
        cloud.send("PUT", "routers/<router>", {"router": {"routes": []}})


@scenario
def interfaces(cloud: Transcript) -> None:
    furnish(cloud)
    add, remove = "routers/<router>/add_router_interface", "routers/<router>/remove_router_interface"
    cloud.make("subnet", "second", SUBNET)
    cloud.make("subnet", "closed", SUBNET | {"cidr": "10.2.0.0/24", "gateway_ip": None})
    cloud.ask("GET", "ports/<interface>")
    bodies: list[dict[str, Any]] = [{}, {"x": 1}, {"subnet_id": "<closed>"}, {"subnet_id": "<public-subnet>"}]
    bodies += [{name: value} for name in ("subnet_id", "port_id") for value in values.ID]
    bodies += [{"subnet_id": "<second>", "port_id": it} for it in [None, "", "<port>"]]
    for body in bodies:
        cloud.ask("PUT", add, body)
        cloud.ask("PUT", remove, body)
        cloud.send("PUT", remove, {"subnet_id": "<second>"})
    cloud.ask("PUT", add, {"subnet_id": "<subnet>"})
    secured = {"security_groups": ["<group>"], "allowed_address_pairs": [{"ip_address": "10.7.0.0/16"}]}
    cloud.make("port", "own", PORT | secured | {"name": "a", "fixed_ips": [{"ip_address": "10.1.0.1"}]})
    cloud.ask("PUT", add, {"port_id": "<own>"})
    cloud.ask("GET", "ports/<own>")
    for change in [
        {"name": "b", "admin_state_up": False},
        secured | {"port_security_enabled": True},
        {"security_groups": [], "allowed_address_pairs": []},
        {"port_security_enabled": False},
        {"device_id": "<router>", "device_owner": "network:router_interface"},
        {"fixed_ips": [{"subnet_id": "<second>", "ip_address": "10.1.0.1"}]},
        {"extra_dhcp_opts": values.option("mtu", "1300")},
        {"fixed_ips": [{"subnet_id": "<second>", "ip_address": "10.1.0.9"}]},
    ]:
        cloud.ask("PUT", "ports/<own>", {"port": change})
    cloud.ask("DELETE", "ports/<own>")
    cloud.ask("PUT", remove, {"port_id": "<own>", "subnet_id": "<subnet>"})
    cloud.ask("PUT", remove, {"port_id": "<own>"})
    cloud.ask("GET", "ports/<own>")


@scenario
def port_security(cloud: Transcript) -> None:
    furnish(cloud)
    cloud.make("network", "open", {"port_security_enabled": False})
    off, pairs = {"port_security_enabled": False}, {"allowed_address_pairs": [{"ip_address": "10.0.0.20"}]}
    groups: list[dict[str, Any]] = [{"security_groups": it} for it in [None, [], ["<group>"]]]
    for network in ["<network>", "<open>"]:
        for change in [{}, {"port_security_enabled": True}, *groups, *(off | it for it in groups), pairs, off | pairs]:
            try_create(cloud, "port", {}, change | {"network_id": network})
    for change in [
        off,
        off | groups[2],
        off | groups[0],
        groups[2],
        pairs,
        {"port_security_enabled": True},
        pairs,
        off,
    ]:
        cloud.ask("PUT", "ports/<port>", {"port": change})
    for address in ["fa:16:3e:ab:cd:02", None]:
        cloud.ask("PUT", "ports/<port>", {"port": {"mac_address": address}})


@scenario
def in_use(cloud: Transcript) -> None:
    furnish(cloud)
    cloud.make("port_forwarding", "forwarding", FORWARDING)
    cloud.make("floatingip", "second", FLOATING_IP)
    link = {"floatingip": {"port_id": "<port>"}}
    cloud.ask("GET", "floatingips/<ip>")
    cloud.ask("POST", cloud.path("port_forwarding"), {"port_forwarding": FORWARDING})
    cloud.ask("PUT", "floatingips/<ip>", link)
    cloud.ask("PUT", "floatingips/<second>", link)
    cloud.ask("DELETE", "floatingips/<ip>")
    cloud.send("DELETE", cloud.path("port_forwarding", "forwarding"))
    cloud.ask("PUT", "floatingips/<second>", link)
    cloud.ask("POST", "floatingips", {"floatingip": FLOATING_IP | {"port_id": "<port>"}})
    cloud.ask("POST", "floatingips/<second>/port_forwardings", {"port_forwarding": FORWARDING})
    cloud.ask("PUT", "routers/<router>", {"router": {"external_gateway_info": None}})
    cloud.ask("PUT", "routers/<router>/remove_router_interface", {"subnet_id": "<subnet>"})
    cloud.ask("PUT", "subnets/<subnet>", {"subnet": {"gateway_ip": "10.0.0.2"}})
    cloud.ask("PUT", "subnets/<subnet>", {"subnet": {"gateway_ip": None}})
    for path in [
        "routers/<router>",
        "subnets/<subnet>",
        "networks/<network>",
        "security-groups/<default>",
        "ports/<port>",
    ]:
        cloud.ask("DELETE", path)
    cloud.ask("GET", "floatingips/<second>")


@scenario
def subnets_from_a_pool(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    fields = {
        "name": "a",
        "prefixes": ["10.8.0.0/16"],
        "min_prefixlen": 20,
        "default_prefixlen": 24,
        "max_prefixlen": 28,
    }
    cloud.make("subnetpool", "pool", fields)
    base = {"network_id": "<network>", "ip_version": 4, "subnetpool_id": "<pool>"}
    for change in [
        *({"prefixlen": it} for it in [None, "", 0, 19, "26", 29]),
        *({"cidr": it} for it in [None, "", "10.8.4.0/24", "10.9.0.0/24", "10.8.0.0/16"]),
        {"cidr": "10.8.4.0/24", "prefixlen": 24},
        *({"gateway_ip": it} for it in [None, "10.8.0.9"]),
        *({"allocation_pools": it} for it in [[], [{"start": "10.8.0.9", "end": "10.8.0.19"}]]),
    ]:
        try_create(cloud, "subnet", base, change)
    cloud.ask("PUT", "subnetpools/<pool>", {"subnetpool": {"default_quota": 300}})
    for change in [{}, {}, {"prefixlen": 27}, {"cidr": "10.8.0.0/28"}]:
        cloud.ask("POST", "subnets", {"subnet": base | change})
    cloud.ask("POST", "subnets", {"subnet": SUBNET})
    cloud.ask("DELETE", "subnetpools/<pool>")


@scenario
def tags(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    path = "networks/<network>/tags"
    for listed in [*values.LIST, ["a", "a"], [""], ["a,b"], [7], ["x" * 256], list(map(str, range(51))), ["b", " é/ "]]:
        cloud.ask("PUT", path, {"tags": listed})
    cloud.ask("POST", path, {"tags": ["b", "c"]})
    for method, tag in [("PUT", "d"), ("PUT", "d"), ("GET", "d"), ("GET", "D"), ("DELETE", "d"), ("DELETE", "d")]:
        cloud.ask(method, f"{path}/{tag}")
    for method in ["GET", "DELETE", "GET"]:
        cloud.ask(method, path)


@scenario
def revisions(cloud: Transcript) -> None:
    """Whose revision_number a write raises."""
    furnish(cloud)
    watched = {"network": "network", "subnet": "subnet", "router": "router", "port": "port"}
    watched |= {"security_group": "group", "floatingip": "ip"}

    def read() -> dict[str, int]:
        return {it: cloud.send("GET", cloud.path(it, name))[1][it]["revision_number"] for it, name in watched.items()}

    before = read()
    for method, path, body in [
        ("PUT", "networks/<network>", {"network": {"name": "a"}}),
        ("PUT", "networks/<network>", {"network": {"name": "a"}}),
        ("PUT", "networks/<network>/tags/a", None),
        ("POST", "subnets", {"subnet": SUBNET}),
        ("PUT", "routers/<router>/add_router_interface", {"subnet_id": "<new-subnet>"}),
        ("PUT", "routers/<router>/remove_router_interface", {"subnet_id": "<new-subnet>"}),
        ("DELETE", "subnets/<new-subnet>", None),
        ("PUT", "subnets/<subnet>", {"subnet": {"name": "a"}}),
        ("PUT", "subnets/<subnet>", {"subnet": {"dns_nameservers": ["1.1.1.1"]}}),
        ("PUT", "ports/<port>", {"port": {"security_groups": ["<group>"]}}),
        ("POST", "security-group-rules", {"security_group_rule": RULE}),
        ("DELETE", "security-group-rules/<new-security_group_rule>", None),
        ("PUT", "routers/<router>/add_extraroutes", {"router": {"routes": [values.route("10.5.0.0/16")]}}),
        ("POST", cloud.path("port_forwarding"), {"port_forwarding": FORWARDING}),
        ("PUT", cloud.path("port_forwarding", "new-port_forwarding"), {"port_forwarding": {"external_port": 81}}),
        ("DELETE", cloud.path("port_forwarding", "new-port_forwarding"), None),
        ("PUT", "floatingips/<ip>", {"floatingip": {"port_id": "<port>"}}),
        ("PUT", "floatingips/<ip>", {"floatingip": {"port_id": None}}),
        ("PUT", "routers/<router>", {"router": {"external_gateway_info": {}}}),
    ]:
        status, reply = cloud.send(method, path, body)
        if status == 201 and method == "POST":
            cloud.ids |= {f"<new-{kind}>": made["id"] for kind, made in reply.items()}
        after = read()
        risen = " ".join(kind for kind in watched if after[kind] > before[kind])
        cloud.note(f"{method} {path} {json.dumps(body)}", {"status": status, "risen": risen})
        before = after
    for condition in ["revision_number=0", "revision_number=x", "nonsense", "revision_number=0, revision_number=1"]:
        cloud.ask("PUT", "networks/<network>", {"network": {"name": "b"}}, If_Match=condition)


@scenario
def roles(cloud: Transcript) -> None:
    furnish(cloud)
    for by in ["reader", "other"]:
        for kind, name in [
            ("network", "network"),
            ("network", "public"),
            ("subnet", "public-subnet"),
            ("port", "port"),
        ]:
            status = cloud.send("GET", cloud.path(kind, name), by=by)[0]
            cloud.note(f"{by}: GET {cloud.path(kind, name)}", {"status": status})
            cloud.ask("PUT", cloud.path(kind, name), {kind: {"name": "a"}}, by)
            cloud.ask("DELETE", cloud.path(kind, name), by=by)
        cloud.ask("POST", "ports", {"port": PORT}, by)
        cloud.ask("POST", "subnets", {"subnet": SUBNET}, by)
        cloud.ask("POST", "security-group-rules", {"security_group_rule": RULE}, by)


@scenario
def bodies_and_paths(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    bodies: list[Any] = [{}, [], "", {"network": None}, {"network": []}, {"networks": []}, {"networks": {}}]
    for body in [*bodies, {"networks": [{}, {"network": {}}]}, {"network": {}, "x": 1}, {"port": {}}]:
        cloud.ask("POST", "networks", body)
        cloud.ask("PUT", "networks/<network>", body)
    for path in ["<network>.json", "<network>/", "<missing>", "nonsense", "<network>/nonsense"]:
        cloud.ask("GET", f"networks/{path}")
    for query in ["fields=name", "fields=", "fields=nonsense", "fields=name&fields=id", "fields=name,id", "x=1"]:
        cloud.ask("GET", f"networks/<network>?{query}")
    for method, path in [("PUT", "networks"), ("DELETE", "networks"), ("PATCH", "networks/<network>"), ("GET", "x")]:
        cloud.ask(method, path)


@scenario
def quotas(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    path = "quotas/<project>"
    cloud.ask("PUT", path, {"quota": {"network": 5}})
    cloud.ask("GET", "quotas/another")
    for limit in [None, "", -2, -1, "5", 2**31, 0, 1]:
        cloud.ask("PUT", path, {"quota": {"network": limit, "force": True}}, "admin")
    for change in [{"nonsense": 1}, {}, {"network": 0}, {"network": 0, "check_limit": True}, {"network": 1}]:
        cloud.ask("PUT", path, {"quota": change}, "admin")
    for by in ["member", "admin"]:
        cloud.ask("POST", "networks", {"network": {"project_id": "<project>"}}, by)
    for part in ["", "/details", "/default"]:
        cloud.ask("GET", path + part, by="admin")
    cloud.ask("DELETE", path, by="admin")
