"""For each attribute, the values that are tried in a POST and in a PUT."""

from typing import Any

TEXT = [None, "", " a b ", "é😀", "x" * 255, "x" * 256, 7]
FLAG = [None, "", True, False, "True", "FALSE", 0, "1", "yes", 2]
ID = [None, "", "<missing>", "nonsense", 7]
LIST = [None, "", [], {}]
STANDARD: dict[str, list[Any]] = {
    "description": [None, "", "é", "x" * 256],
    "project_id": [None, "", "<project>", "another"],
    "tenant_id": ["<project>"],
    "tags": [None, [], ["b", "a"], ["a", "a"]],
    "id": ["<missing>"],
    "revision_number": [1],
    "nonsense": [None],
}
NAMED = STANDARD | {"name": [None, "", "x" * 256]}
ADDRESS = [None, "", "10.0.0.0", "10.0.0.255", "10.9.0.1", "10.0.0.07", " 10.0.0.9", "10.0.0.9/24", "fd00::1"]


def route(destination: Any, nexthop: Any = "10.0.0.9") -> dict[str, Any]:
    return {"destination": destination, "nexthop": nexthop}


def pool(start: int, end: int) -> dict[str, str]:
    return {"start": f"10.1.0.{start}", "end": f"10.1.0.{end}"}


def option(name: Any, value: Any, **more: Any) -> list[dict[str, Any]]:
    return [{"opt_name": name, "opt_value": value, **more}]


ROUTES = [
    *LIST,
    *([route(to)] for to in ["0.0.0.0/0", "10.5.0.0/16", "10.5.0.1/16", "10.5.0.1", "10.5.0.1/32", "", "fd00::/64"]),
    *([route("10.5.0.0/16", via)] for via in [None, "", "0.0.0.0", "10.0.0.1", "10.9.0.1", "10.0.0.255"]),
    [route("10.6.0.0/16"), route("10.5.0.0/16")],
    [route("10.5.0.0/16"), route("10.5.0.0/16")],
    [route("10.5.0.0/16"), route("10.5.0.0/16", "10.0.0.8")],
    [route("10.0.0.0/24")],
]

LONG_NAME = ".".join(["x" * 63] * 4)
DNS = [None, "", 7, ".", "db", "DB", "db.", "a.b", "a.b.", "a..b.", "-a.", "a-", "a_b", "é.", " a", "7", "a.7", "a.7."]
DNS_NAME = [*DNS, "x" * 63, "x" * 64, LONG_NAME[:240], LONG_NAME[:241], "cloud.example.", "a.B.cloud.example."]
DNS_DOMAIN = [*DNS, "Corp.Example.", f"{LONG_NAME[:252]}.", f"{LONG_NAME[:253]}."]

NETWORK = STANDARD | {
    "dns_domain": DNS_DOMAIN,
    "name": TEXT,
    "admin_state_up": FLAG,
    "port_security_enabled": FLAG[:4],
    "shared": FLAG[:4],
    "router:external": FLAG[:4],
    "mtu": [None, "", 0, -1, 67, 68, 575, 576, "1300", 1300.0, 1370, 1371, 65536],
    "status": ["ACTIVE"],
    "subnets": [[]],
}

SUBNET = NAMED | {
    "network_id": [*ID, "<public>"],
    "ip_version": [None, "", "4", 5, 6],
    "cidr": [None, "", "10.1.0.5/24", "10.1.0.0", "10.1.0.0/30", "10.1.0.0/31", "10.1.0.0/32", "10.1.0.0/33"]
    + ["0.0.0.0/0", "0.0.0.0/24", "127.0.0.0/24", "224.0.0.0/24", "240.0.0.0/24", "169.254.0.0/16", "10.1/16"]
    + ["10.1.0.0/255.255.255.0", " 10.1.0.0/24", "10.0.0.0/16"],
    "gateway_ip": [None, "", "10.1.0.0", "10.1.0.1", "10.1.0.9", "10.1.0.254", "10.1.0.255", "10.9.0.1", "0.0.0.0"],
    "enable_dhcp": FLAG[:5],
    "allocation_pools": [*LIST, [pool(9, 9)], [pool(9, 8)], [pool(1, 9)], [pool(0, 0)], [pool(9, 255)], [{}]]
    + [[pool(20, 29), pool(10, 19)], [pool(10, 20), pool(20, 29)], [pool(10, 20), pool(10, 20)]],
    "dns_nameservers": [*LIST, ["8.8.8.8", "1.1.1.1"], ["1.1.1.1"] * 2, ["0.0.0.0"], [""], ["fd00::1"], ["dns.example"]]
    + [[f"10.0.0.{n}" for n in range(1, 7)]],
    "host_routes": [*ROUTES, [route(f"10.{n}.0.0/16") for n in range(21)]],
    "ipv6_ra_mode": [None, "", "slaac"],
    "ipv6_address_mode": [None, "", "slaac"],
    "subnetpool_id": ID,
    "prefixlen": [None, "", 24],
    "use_default_subnetpool": [None, False, True],
    "service_types": [*LIST, ["compute:nova"]],
    "segment_id": [None],
    "shared": [False],
}

LENGTH = [None, "", 0, 7, 8, 24, "24", 32, 33]
SUBNETPOOL = NAMED | {
    "prefixes": [*LIST, ["10.8.0.0/15"], ["10.9.0.0/16", "10.8.0.0/16"], ["10.8.0.1/16"], ["10.7.0.0/16"], ["10.8.0.0"]]
    + [["10.8.0.0/16", "10.8.1.0/24"], ["10.8.0.0/16", "10.8.0.0/16"], ["10.8.0.0/16", "fd00::/48"]],
    "default_prefixlen": LENGTH,
    "min_prefixlen": LENGTH,
    "max_prefixlen": LENGTH,
    "default_quota": [None, "", 0, 256, "256", -1],
    "shared": FLAG[:4],
    "is_default": FLAG[:4],
    "address_scope_id": [None, ""],
    "ip_version": [4],
}

PORT = NAMED | {
    "dns_name": DNS_NAME,
    "dns_domain": DNS_DOMAIN,
    "dns_assignment": [[]],
    "network_id": [*ID, "<public>"],
    "admin_state_up": FLAG[:5],
    "mac_address": [None, "", "FA:16:3E:AB:CD:EF", "fa-16-3e-ab-cd-ef", "fa16.3eab.cdef", "fa163eabcdef"]
    + ["2:0:0:0:0:1", "00:00:00:00:00:00", "ff:ff:ff:ff:ff:ff", "01:00:5e:00:00:01", "fa:16:3e:ab:cd:01"],
    "fixed_ips": [*LIST, [{}], [{"subnet_id": "<subnet>"}] * 2, [{"ip_address": "10.0.0.20"}] * 2]
    + [[{"ip_address": address}] for address in [*ADDRESS, "10.0.0.1", "10.0.0.20"]]
    + [[{"subnet_id": "<subnet>", "ip_address": address}] for address in [None, "", "10.0.0.20", "10.9.0.1"]]
    + [[{"subnet_id": subnet, "ip_address": "10.0.0.20"}] for subnet in [*ID, "<public-subnet>"]],
    "device_id": TEXT,
    "device_owner": [None, "", "compute:nova", "network:dhcp", "network:router_interface", "Octavia"],
    "security_groups": [*LIST, ["<group>"], ["<group>", "<default>"], ["<group>"] * 2, ["<missing>"], [""], "<group>"],
    "port_security_enabled": FLAG[:5],
    "allowed_address_pairs": [*LIST, [{}], [{"ip_address": "10.0.0.20"}] * 2, [{"mac_address": "fa:16:3e:ab:cd:ef"}]]
    + [[{"ip_address": it}] for it in [*ADDRESS, "0.0.0.0/0", "10.0.0.20/32", "::/0", "224.0.0.18", "FD00::0/64"]]
    + [
        [{"ip_address": "10.0.0.20", "mac_address": it}]
        for it in [None, "", "FA:16:3E:AB:CD:EF", "fa-16-3e-ab-cd-ef", "01:00:5e:00:00:01"]
    ]
    + [[{"ip_address": "10.0.0.20"}, {"ip_address": "10.0.0.20/32"}], [{"ip_address": "10.0.0.20", "x": 1}]],
    "extra_dhcp_opts": [*LIST, option("mtu", "1300"), option("mtu", 1300), option("mtu", None), option("router", "")]
    + [option("bootfile-name", " a "), option("", "a"), option("mtu", "1300", ip_version="4"), option("MTU", "1300")]
    + [option("dns-server", "fd00::1", ip_version=6), option("mtu", "1300") * 2],
    "binding:vnic_type": [None, "", "normal", "direct"],
    "binding:host_id": [None, ""],
    "binding:profile": [None, {}],
    "status": ["DOWN"],
}

PLACED_PORT: dict[str, list[Any]] = {
    "binding:host_id": [None, "", 7],
    "binding:profile": [*LIST, {"a": [1, {"b": None}]}, {"a": "x" * 5000}],
    "binding:vif_type": ["tap"],
}

ROUTER = NAMED | {
    "admin_state_up": FLAG[:5],
    "external_gateway_info": [*LIST, {"enable_snat": True}]
    + [{"network_id": network} for network in [*ID, "<public>", "<network>"]]
    + [{"network_id": "<public>", "enable_snat": snat} for snat in FLAG[:5]]
    + [
        {"network_id": "<public>", "external_fixed_ips": ips}
        for ips in [*LIST, [{}], [{"subnet_id": "<public-subnet>"}]]
    ]
    + [{"network_id": "<public>", "qos_policy_id": None}],
    "routes": [None, []],
}

GROUP = STANDARD | {"name": [*TEXT, "default", "DEFAULT"], "stateful": FLAG[:5], "security_group_rules": [[]]}

PROTOCOLS = [None, "", "any", "ANY", 0, "0", "ip", "hopopt", "TCP", 6, "6", "06", " 6", 255, 256, -1, "nonsense", True]
PROTOCOLS += [
    "ah",
    "dccp",
    "egp",
    "esp",
    "gre",
    "icmp",
    "igmp",
    "ipip",
    "ospf",
    "pgm",
    "rsvp",
    "sctp",
    "udp",
    "udplite",
]
PROTOCOLS += [
    "vrrp",
    "icmpv6",
    "ipv6-icmp",
    "ipv6-encap",
    "ipv6-frag",
    "ipv6-nonxt",
    "ipv6-opts",
    "ipv6-route",
    1,
    41,
    58,
]
RULE = STANDARD | {
    "security_group_id": ID,
    "direction": [None, "", "egress", "INGRESS"],
    "ethertype": [None, "", "ipv4", "IPV6", "IPv5", 4],
    "protocol": PROTOCOLS,
    "remote_ip_prefix": [*ADDRESS, "0.0.0.0/0", "0.0.0.0", "::/0", "10.0.0.0/33", "10.0.0.0/255.0.0.0", "10/8", 7],
    "remote_group_id": [*ID, "<group>", "<default>"],
    "remote_address_group_id": [None, ""],
    "port_range_min": [None, "", 0, 80],
}
IPV6_RULE: dict[str, list[Any]] = {
    "protocol": [None, "tcp", "icmp", "ICMP", "icmpv6", "ipv6-icmp", "ipv6-encap", "igmp", "ipip", "vrrp", 0, 1, 58],
    "remote_ip_prefix": [
        None,
        "",
        "::/0",
        "::",
        "FD00:0::1",
        "fd00::1/64",
        "fd00::/129",
        "0.0.0.0/0",
        "::ffff:1.2.3.4",
    ],
    "remote_group_id": ["<group>"],
}
RULE_PORTS = [
    (None, 80),
    (80, None),
    (0, 0),
    (0, 80),
    (1, 65535),
    (80, 79),
    ("80", "80"),
    (255, 255),
    (8, 0),
    (1, 65536),
]
RULE_PORTS += [("", ""), (-1, -1)]

FLOATING_IP = STANDARD | {
    "dns_name": ["", "db"],
    "dns_domain": ["", "a.b."],
    "floating_network_id": [*ID, "<network>"],
    "subnet_id": [*ID, "<public-subnet>", "<subnet>"],
    "floating_ip_address": [None, "", "10.9.0.1"],
    "port_id": [*ID, "<port>"],
    "fixed_ip_address": [None, "", "10.0.0.5"],
    "router_id": [None],
}
LINKED_FLOATING_IP: dict[str, list[Any]] = {
    "fixed_ip_address": [None, "", "10.0.0.5", "10.0.0.6"],
    "port_id": [None, ""],
    "description": ["a"],
}

PORT_NUMBER = [None, "", 0, 1, "81", 65535, 65536]
FORWARDING: dict[str, list[Any]] = {
    "description": [None, "", "é", "x" * 256],
    "protocol": [None, "", "UDP", 6, "17", "icmp", "sctp"],
    "external_port": PORT_NUMBER,
    "internal_port": PORT_NUMBER,
    "internal_port_id": ID,
    "internal_ip_address": [None, "", "10.0.0.6"],
    "external_port_range": [None, "", "80:80"],
    "project_id": ["<project>"],
}
PORT_RANGE = [None, "", "90", 90, "90:90", "90:91", "90:92", "91:90", "0:1", "90-91"]
RANGE_FORWARDING: dict[str, list[Any]] = {"external_port_range": PORT_RANGE, "internal_port_range": PORT_RANGE}
