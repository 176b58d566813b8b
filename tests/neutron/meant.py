"""The differences from Neutron that are meant. docs/api.md lists them for users.

Each has patterns for lines of the form `REQUEST => NEUTRON'S ANSWER -> MESHGATE'S`.
"""

import re


def accepted(request: str) -> str:
    """Neutron refuses it, and Meshgate does not."""
    return rf"({request}).* => 4\d\d \w* ?-> 20[01]$"


def refused(request: str) -> str:
    """The reverse."""
    return rf"({request}).* => 20[01] -> 4\d\d"


MEANT = {
    # Neutron's own faults.
    "Neutron fails": [r" => 500 "],
    "Neutron stores what it has not checked": [
        refused(r'(add|remove)_extraroutes|"nexthop": "10.0.0.255"|"destination": "fd00::/64"'),
        refused(r'x{256}|"binding:host_id": 7|01:00:5e|"min_prefixlen": 0|"external_port_range": "?90|"x": 1'),
        refused(r'default_security_group_rule {"(remote_group_id|project_id)|"name": "b"}} nonsense'),
        r'add_extraroutes .*"10.5.0.1/16".* => router.routes.destination',
    ],
    "Neutron ignores the filter, or has a slip in it": [
        r"(normalized_cidr|belongs_to_default_sg)=.* => found",
        r"port_forwardings\?(protocol=TCP|external_port=x) => ",
        refused("fixed_ips=x%3D1"),
        r"^GET ports\?binding:host_id= => found",
    ],
    "Neutron's reply to a write is not what it shows later": [
        r"^PUT subnetpool.*_prefixlen: \d+ -> \"\d+\"",
        r'^POST .*network.is_default: false -> "absent"|^POST networks .*networks.is_default',
        r'_addresses .* => address_group.shared: false -> "absent"',
        r"^POST networks/<network>/tags .* => tags",
        r'extraroutes .* => router.(enable_snat|distributed|ha): \w+ -> "absent"',
    ],
    "It has no agents here": [
        r'(floatingip|ports?).status: "DOWN" -> "ACTIVE"',
        r'availability_zones: \[\] -> \["nova"\]',
    ],
    # Meshgate takes more.
    "Null or empty text is taken as not given": [
        accepted(r'^(admin: )?(POST|PUT) .*null|"(project_id|name|port_id|mac_address)": ""|"routes": \[\]|\[{}\]'),
        accepted(r'default_security_group_rule {"direction": "ingress"}'),
        r'(description: null -> ""|remote_group_id: "" -> null)$',
    ],
    "A value that changes nothing needs no admin": [
        accepted(r'"(shared|router:external|is_default)": false|"binding:\w+": (""|{})|{"name": "default"}'),
        accepted(r'^other: PUT ports/<guests> .*"subnet_id"'),
    ],
    "Further values are taken": [
        accepted(
            r'^POST \w+ {"tags"|{"name": "( a b |\\u00e9)|"10.5.0.1/16"|"224.0.0.18"|{"protocol": ("UDP"|6|"17")}'
        ),
        accepted(r'"10.8.0.0/16", "10.8.0.0/16"|"1300"}, {"opt_name": "mtu"|"internal_port_range": "90:91"'),
        accepted(r'^POST subnet {"allocation_pools"|^POST subnets .*"10.1.0.0/24"|"<default>", "direction"'),
        accepted(r'{"quota": {"network": 0}}|<network>\?x=1'),
        accepted(r'"ip_address": "(::/0|fd00:1::f816:3eff:feab:cd03)"'),
    ],
    "Every attribute is a filter and a sort key": [r"^GET \S+\?\S+ => 400 -> 200$"],
    "Further attributes are shown": [r' => (\w+\.\S+|tenant_id): "absent" -> '],
    "A rule's bare address and whole port range read back as written": [
        r'remote_ip_prefix: "([\da-f.:]+)/(32|128)" -> "\1"',
        r'"port_range_max": 65535}+ => (409|.*port_range_m\w+: null)',
    ],
    "A marker and page_reverse work without a limit": [r"^GET networks\?(?!.*limit=[1-9]).*(marker=[<x]|page_reverse)"],
    # Meshgate takes less.
    "Only an admin puts a pool in a shared address scope": [
        r"^POST subnetpool .* -> (400 |\")IllegalSubnetPoolAssociationToAddressScope"
    ],
    "What the datapath would not enforce": [
        refused(r'"240.0.0.0/24"|"gateway_ip": "(10.9.0.1|0.0.0.0)"|"direct"'),
        refused(r'"network:router_interface"}|"MTU"|port_forwarding {"protocol": "(icmp|sctp)"'),
        refused(r'"protocol": "(sctp|udplite)", "port|^PUT floatingips/<second> '),
    ],
    "No name is published outside": [refused(r'floatingip {"dns_')],
    "Attributes of extensions that Meshgate lacks": [
        r"\.(ipv[46]_address_scope|qinq|vlan_transparent|flavor_id|standard_attr_id|ha_vr_id|gw_port_id"
        r'|enable_default_route_\w+|router_route): .* -> "absent"',
    ],
    "This Neutron runs without its QoS plugin": [r'qos_(network_)?policy_id: "absent" -> null'],
    "Subnet pools and policies have another quota": [r"quota.(subnetpool|rbac_policy)(.limit)?: (-1|10) -> 100"],
    "Every router is distributed and highly available": [r"\.(distributed|ha): false -> true"],
    "An overlay has no segmentation_id": [r"provider:segmentation_id: \d+ -> null"],
    # Both refuse, or both accept.
    "A refusal has another name": [
        r'security-group-rules/<rule> => error: "HTTPNotFound" -> "SecurityGroupRuleNotFound"',
        r'host_routes.* => error: "InvalidInput" -> "InvalidRoutes"',
        r' => error: "(HTTPBadRequest|BadRequest|InvalidInput|AddrFormatError|\w+Exhausted|\w*Prefix\w+)" -> '
        r'"(HTTPBadRequest|BadRequest|InvalidInput|MalformedRequestBody)"',
        r'"protocol": "(0|sctp|udplite)", "port.* => error',
        r' => error: "(DuplicateSecurityGroupRuleInPost|PortHasBindingFloatingIP|RouterInterfaceNotFoundForSubnet)"',
    ],
    "A refusal has another status": [
        r"^PUT rbac-policies.* => 400 InvalidInput -> 409 RbacPolicyInUse",
        r'(^other: POST|"<(public|public-subnet|subnet)>").* => 40[03] \w+ -> 40[04] ',
        r'^PUT ports/<own> .*"10.1.0.9".* => 400 \w+ -> 409 ',
        r"^(PUT|DELETE) networks => 404 \w+ -> 405 |revision_number=1 => 400 \w+ -> 412 ",
    ],
    "A revision rises only with what the resource shows": [
        r'dns_nameservers.* => risen: "" -> "network subnet"',
        r'port_forwardings.* => risen: "port floatingip" -> "floatingip"',
    ],
}


def reason_for(line: str) -> str | None:
    return next((reason for reason, patterns in MEANT.items() if any(re.search(it, line) for it in patterns)), None)
