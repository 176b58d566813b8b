"""Address groups, stateless groups, service types and a pool's prefixes."""

from scenarios import PORT, RULE, SUBNET, furnish, scenario, try_create
from transcript import Transcript


@scenario
def address_groups(cloud: Transcript) -> None:
    furnish(cloud)
    for addresses in ([], ["10.0.0.9/24"], ["10.0.0.1"], ["fd00::1/64"], ["x"], "10.0.0.0/24"):
        try_create(cloud, "address_group", {}, {"addresses": addresses})
    cloud.make("address_group", "list", {"addresses": ["10.0.0.0/24"]})
    for verb in ("add", "remove"):
        for addresses in (["10.0.0.0/24"], ["10.0.0.5/24"], ["10.1.0.0/16"], [], ["x"]):
            cloud.ask("PUT", f"address-groups/<list>/{verb}_addresses", {"addresses": addresses})
    cloud.ask("PUT", "address-groups/<list>", {"address_group": {"addresses": []}})
    rule = RULE | {"remote_address_group_id": "<list>"}
    for change in ({"ethertype": "IPv6"}, {"remote_ip_prefix": "10.0.0.0/8"}, {"remote_group_id": "<group>"}):
        try_create(cloud, "security_group_rule", rule, change)
    cloud.make("security_group_rule", "rule", rule)
    cloud.ask("POST", "security-group-rules", {"security_group_rule": rule})
    cloud.ask("DELETE", "address-groups/<list>")


@scenario
def stateless_groups(cloud: Transcript) -> None:
    furnish(cloud)
    cloud.make("security_group", "plain", {"stateful": False})
    for groups in (["<plain>", "<group>"], ["<plain>"]):
        cloud.ask("PUT", "ports/<port>", {"port": {"security_groups": groups}})
    for stateful in (True, False):
        cloud.ask("PUT", "security-groups/<plain>", {"security_group": {"stateful": stateful}})


@scenario
def service_types(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    pools = [{"start": "10.1.0.5", "end": "10.1.0.5"}]
    cloud.make("subnet", "subnet", SUBNET | {"service_types": ["compute:nova"], "allocation_pools": pools})
    for change in ({}, {"device_owner": "compute:nova"}, {"fixed_ips": [{"subnet_id": "<subnet>"}]}):
        try_create(cloud, "port", PORT, change)


@scenario
def pool_prefixes(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    cloud.make("subnetpool", "pool", {"name": "pool", "prefixes": ["10.1.0.0/23"]})
    cloud.make("subnet", "subnet", SUBNET | {"subnetpool_id": "<pool>"})
    cloud.ask("PUT", "subnetpools/<pool>/add_prefixes", {"prefixes": ["10.1.2.0/23"]})
    for prefix in ("10.1.0.128/25", "10.1.2.0/23", "10.9.0.0/24"):
        cloud.ask("PUT", "subnetpools/<pool>/remove_prefixes", {"prefixes": [prefix]})
