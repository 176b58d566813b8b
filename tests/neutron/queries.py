"""The scenarios for lists: filters, order and pages."""

from scenarios import FLOATING_IP, FORWARDING, PORT, RULE, SUBNET, furnish, scenario
from transcript import Transcript

FILTERS = {
    "network": "name=a name=A name= name=a&name=b name=a,b name=a&name= description= admin_state_up=False "
    "admin_state_up=0 admin_state_up=nonsense admin_state_up= router:external=true router:external= shared=false "
    "status=ACTIVE status=active mtu=1300 mtu=01300 mtu=x mtu= id=<network> id=nonsense id= project_id=<project> "
    "project_id= tenant_id=another port_security_enabled=false subnets=<subnet> tags=x tags=x,y tags=x&tags=y tags= "
    "tags-any=x,z tags-any= not-tags=x,y not-tags= not-tags-any=x,z not-tags-any= tags=X changed_since=2000-01-01 "
    "changed_since=2999-01-01T00:00:00 changed_since=2000-01-01T00:00:00Z changed_since= changed_since=x "
    "revision_number=999 created_at=x nonsense=1 nonsense= fields=id verbose=true provider:network_type=vlan "
    "provider:network_type=geneve",
    "subnet": "cidr=10.0.0.0/24 cidr=10.0.0.1/24 cidr=x cidr= gateway_ip=10.0.0.1 gateway_ip= gateway_ip=x "
    "ip_version=4 ip_version=6 ip_version=x ip_version= enable_dhcp=false network_id=<network> network_id= "
    "subnetpool_id= ipv6_ra_mode=slaac ipv6_address_mode= shared=False router:external=True dns_nameservers=1.1.1.1",
    "subnetpool": "name=a default_prefixlen=8 min_prefixlen=08 max_prefixlen=32 ip_version=4 shared=false "
    "is_default=False default_quota= address_scope_id= prefixes=10.8.0.0/16",
    "port": "mac_address=FA:16:3E:AB:CD:01 mac_address=fa-16-3e-ab-cd-01 mac_address=x mac_address= device_id= "
    "device_id=<router> device_id=<router>&device_id= device_owner= device_owner=network:router_interface "
    "fixed_ips=ip_address%3D10.0.0.5 fixed_ips=ip_address%3D10.0.0.5&fixed_ips=ip_address%3D10.0.0.1 "
    "fixed_ips=subnet_id%3D<subnet> fixed_ips=subnet_id%3D<second>&fixed_ips=ip_address%3D10.0.0.5 "
    "fixed_ips=ip_address_substr%3D0.0.5 fixed_ips=ip_address%3D fixed_ips=ip_address%3Dx fixed_ips=x%3D1 fixed_ips=x "
    "fixed_ips= security_groups=<default> security_groups=<default>&security_groups=<group> security_groups= "
    "admin_state_up=TRUE network_id=<missing> binding:vnic_type=normal binding:host_id= binding:host_id=x "
    "port_security_enabled=true",
    "router": "name= admin_state_up=true status=ACTIVE external_gateway_info= routes=",
    "security_group": "name=default name=DEFAULT name= stateful=true shared=false shared=true description=",
    "security_group_rule": "protocol=TCP protocol=tcp protocol=6 protocol=17 protocol=udp protocol= protocol=any "
    "protocol=x protocol=icmp protocol=ipv6-icmp ethertype=ipv4 ethertype=IPV6 ethertype= ethertype=x direction=ingress "
    "direction=INGRESS direction= port_range_min=22 port_range_min=022 port_range_min= port_range_max=x "
    "remote_ip_prefix=10.0.0.1 remote_ip_prefix=10.0.0.1/32 remote_ip_prefix=FD00:0::/64 remote_ip_prefix= "
    "remote_ip_prefix=x remote_ip_prefix=0.0.0.0/0 remote_group_id=<default> remote_group_id= security_group_id=<group> "
    "normalized_cidr=10.0.0.1/32 belongs_to_default_sg=true",
    "floatingip": "port_id=<port> port_id= router_id=<router> router_id= fixed_ip_address=10.0.0.5 fixed_ip_address= "
    "fixed_ip_address=x floating_ip_address=x floating_network_id=<public> subnet_id=<public-subnet>",
    "port_forwarding": "protocol=TCP protocol=udp external_port=80 external_port=x internal_port=80 "
    "internal_port_id=<port> internal_ip_address=10.0.0.6 external_port_range=80:80 description=",
}


@scenario
def filters(cloud: Transcript) -> None:
    furnish(cloud)
    cloud.make("network", "a", {"name": "a", "mtu": 1300, "port_security_enabled": False})
    cloud.make("network", "b", {"name": "b", "admin_state_up": False, "description": "b"})
    cloud.send("PUT", "networks/<a>/tags", {"tags": ["x"]})
    cloud.send("PUT", "networks/<b>/tags", {"tags": ["x", "y"]})
    cloud.make("subnet", "second", SUBNET | {"gateway_ip": None, "enable_dhcp": False, "dns_nameservers": ["1.1.1.1"]})
    cloud.make("subnetpool", "pool", {"name": "a", "prefixes": ["10.8.0.0/16"]})
    addresses = [{"ip_address": "10.0.0.6"}]
    cloud.make("port", "bare", PORT | {"fixed_ips": addresses, "security_groups": []})
    cloud.make("floatingip", "linked", FLOATING_IP | {"port_id": "<port>"})
    cloud.make(
        "port_forwarding", "forwarding", FORWARDING | {"internal_port_id": "<bare>", "internal_ip_address": "10.0.0.6"}
    )
    for name, fields in {
        "ssh": {"protocol": "TCP", "port_range_min": 22, "port_range_max": 22, "remote_ip_prefix": "10.0.0.1"},
        "udp": {"protocol": 17},
        "ping6": {"ethertype": "ipv6", "protocol": "icmp", "remote_ip_prefix": "FD00:0::/64"},
    }.items():
        cloud.make("security_group_rule", name, RULE | fields)
    for kind, queries in FILTERS.items():
        for query in queries.split():
            cloud.list(kind, query)


SORT_KEYS = {
    "network": "name admin_state_up status mtu project_id tenant_id description created_at shared subnets tags nonsense",
    "subnet": "name cidr gateway_ip network_id ip_version enable_dhcp allocation_pools",
    "port": "name mac_address device_id device_owner fixed_ips",
    "router": "name status",
    "security_group": "name",
    "security_group_rule": "protocol direction ethertype port_range_min remote_ip_prefix",
    "floatingip": "floating_ip_address",
    "subnetpool": "name default_prefixlen",
}


@scenario
def pages(cloud: Transcript) -> None:
    for name in ["b", "C", "a", "d"]:
        cloud.make("network", name.lower(), {"name": name, "mtu": 1200 + ord(name)})
    own = "project_id=<project>&sort_key=mtu&sort_dir="
    for direction in ["asc", "desc"]:
        for limit in ["", "&limit=0", "&limit=1", "&limit=2", "&limit=4", "&limit=5"]:
            for marker in ["", "&marker=<a>", "&marker=<c>", "&marker=<d>"]:
                for reverse in ["", "&page_reverse=True"]:
                    cloud.list("network", own + direction + limit + marker + reverse, ordered=True)
    for (
        query
    ) in "limit= limit=-1 limit=x limit=1.5 limit=1&limit=2 marker= limit=2&marker= limit=2&marker=<missing>".split():
        cloud.list("network", f"{own}asc&{query}", ordered=True)
    for (
        query
    ) in "marker=x limit=2&marker=x limit=2&page_reverse=1 limit=2&page_reverse=x limit=2&page_reverse=".split():
        cloud.list("network", f"{own}asc&{query}", ordered=True)
    for query in ["name&sort_dir=asc", "name&sort_dir=DESC", "name", "name&sort_dir=", "&sort_dir=asc"]:
        cloud.list("network", f"project_id=<project>&sort_key={query}", ordered=True)
    cloud.list("network", "project_id=<project>&sort_key=&sort_dir=")
    cloud.list("network", "project_id=<project>&sort_key=status&sort_dir=asc&sort_key=mtu&sort_dir=desc", ordered=True)
    for kind, keys in SORT_KEYS.items():
        for key in keys.split():
            cloud.list(kind, f"sort_key={key}&sort_dir=asc")
    for kind in [*SORT_KEYS, "address_group", "address_scope", "rbac_policy"]:
        cloud.list(kind, "sort_key=id&sort_dir=asc&limit=99&marker=<missing>&project_id=<project>")
