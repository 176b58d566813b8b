"""Scenarios in which the project `other` uses what the first has shared."""

from scenarios import scenario
from transcript import Transcript

SUBNET = {"ip_version": 4, "cidr": "10.1.0.0/24"}


def policy(kind: str, name: str, target: str = "<other>", action: str = "access_as_shared") -> dict[str, str]:
    return {"object_type": kind, "object_id": f"<{name}>", "target_tenant": target, "action": action}


def use(cloud: Transcript, kind: str, name: str, by: str) -> None:
    """Reads, lists and renames one resource."""
    cloud.ask("GET", cloud.path(kind, name), by=by)
    cloud.list(kind, f"id=<{name}>", by=by)
    cloud.ask("PUT", cloud.path(kind, name), {kind: {"name": by}}, by)


@scenario
def shared_network(cloud: Transcript) -> None:
    cloud.make("network", "network", {})
    cloud.make("subnet", "subnet", SUBNET | {"network_id": "<network>"})
    cloud.make("port", "owners", {"network_id": "<network>"})
    cloud.make("router", "router", {"external_gateway_info": {"network_id": "<public>"}})
    cloud.send("PUT", "routers/<router>/add_router_interface", {"subnet_id": "<subnet>"})
    cloud.make("rbac_policy", "policy", policy("network", "network"))
    for change in [{}, {"target_tenant": "*"}, {"action": "x"}, {"object_type": "port"}, {"target_tenant": None}]:
        cloud.ask("POST", "rbac-policies", {"rbac_policy": policy("network", "network") | change})
    cloud.ask("POST", "rbac-policies", {"rbac_policy": policy("network", "network", "third")}, "other")
    for by in ["member", "other"]:
        cloud.ask("GET", "rbac-policies/<policy>", by=by)
        cloud.list("rbac_policy", "object_id=<network>", by=by)
        for kind, name in [("network", "network"), ("subnet", "subnet"), ("port", "owners")]:
            use(cloud, kind, name, by)
    cloud.ask("POST", "subnets", {"subnet": {"network_id": "<network>", "ip_version": 4, "cidr": "10.2.0.0/24"}}, "other")

    cloud.make("port", "guests", {"network_id": "<network>"}, "other")
    for change in [
        {"fixed_ips": [{"subnet_id": "<subnet>"}]},
        {"fixed_ips": [{"ip_address": "10.1.0.254"}]},
        {"mac_address": "fa:16:3e:ab:cd:01"},
        {"port_security_enabled": False, "security_groups": []},
        {"allowed_address_pairs": [{"ip_address": "10.1.1.0/24"}]},
        {"device_owner": "network:dhcp"},
        {"security_groups": ["<default>"]},
    ]:
        if made := cloud.ask("POST", "ports", {"port": {"network_id": "<network>"} | change}, "other"):
            cloud.send("DELETE", f"ports/{made['port']['id']}", by="other")
        if "mac_address" not in change:
            cloud.ask("PUT", "ports/<guests>", {"port": change}, "other")
    for by in ["member", "other"]:
        use(cloud, "port", "guests", by)
        cloud.list("port", "network_id=<network>&device_owner=", by=by)
        floating = {"floating_network_id": "<public>", "port_id": "<guests>"}
        if made := cloud.ask("POST", "floatingips", {"floatingip": floating}, by):
            cloud.send("DELETE", f"floatingips/{made['floatingip']['id']}", by=by)
    for project in ["project", "other"]:
        cloud.note(f"ports of {project}", cloud.send("GET", f"quotas/<{project}>/details", by="admin")[1]["quota"]["port"] | {"limit": 0})

    cloud.ask("DELETE", "rbac-policies/<policy>")
    cloud.ask("PUT", "rbac-policies/<policy>", {"rbac_policy": {"target_tenant": "third"}})
    cloud.ask("PUT", "networks/<network>", {"network": {"shared": True}}, "admin")
    cloud.ask("DELETE", "rbac-policies/<policy>")
    for by in ["member", "admin"]:
        cloud.ask("PUT", "networks/<network>", {"network": {"shared": False}}, by)
    cloud.ask("DELETE", "ports/<guests>")
    cloud.ask("PUT", "networks/<network>", {"network": {"shared": False}}, "admin")
    cloud.ask("GET", "networks/<network>", by="other")


@scenario
def shared_group(cloud: Transcript) -> None:
    cloud.make("security_group", "group", {"name": "a"})
    rule = {"security_group_id": "<group>", "direction": "ingress"}
    cloud.make("security_group_rule", "rule", rule)
    cloud.make("rbac_policy", "policy", policy("security_group", "group"))
    use(cloud, "security_group", "group", "other")
    cloud.list("security_group_rule", "id=<rule>", by="other")
    for method in ["GET", "DELETE"]:
        cloud.ask(method, "security-group-rules/<rule>", by="other")
    cloud.ask("POST", "security-group-rules", {"security_group_rule": rule | {"protocol": "tcp"}}, "other")
    cloud.make("security_group", "own", {"name": "b"}, "other")
    cloud.make("security_group_rule", "about", rule | {"security_group_id": "<own>", "remote_group_id": "<group>"}, "other")
    cloud.make("network", "network", {}, "other")
    cloud.make("port", "port", {"network_id": "<network>", "security_groups": ["<group>"]}, "other")
    cloud.list("port", "security_groups=<group>", by="other")
    for _ in range(2):
        cloud.ask("GET", "security-group-rules/<about>", by="other")
        cloud.ask("DELETE", "rbac-policies/<policy>")
        cloud.ask("DELETE", "security-groups/<group>")
        cloud.send("DELETE", "ports/<port>", by="other")
        # Neutron would end the share, and leave this rule in force. Here it counts as a use.
        cloud.send("DELETE", "security-group-rules/<about>", by="other")


@scenario
def external_network_for_some(cloud: Transcript) -> None:
    cloud.make("network", "outside", {"router:external": True}, "admin")
    cloud.make("subnet", "pool", {"network_id": "<outside>", "ip_version": 4, "cidr": "192.0.2.0/24"}, "admin")
    cloud.ids["<all>"] = cloud.ask("GET", "rbac-policies?object_id=<outside>", by="admin")["rbac_policies"][0]["id"]
    cloud.make("router", "router", {"external_gateway_info": {"network_id": "<outside>"}})
    cloud.make("floatingip", "ip", {"floating_network_id": "<outside>"})
    for by in ["admin", "member"]:
        for device in ["router", "ip"]:
            cloud.ask("GET", f"ports?device_id=<{device}>", by=by)
        cloud.list("port", "network_id=<outside>", by=by)
    cloud.ids["<gateway>"] = cloud.send("GET", "ports?device_id=<router>", by="admin")[1]["ports"][0]["id"]
    cloud.ask("DELETE", "ports/<gateway>", by="admin")
    cloud.ask("DELETE", "rbac-policies/<all>", by="admin")
    for target in ["<other>", "<project>"]:
        cloud.ask("PUT", "rbac-policies/<all>", {"rbac_policy": {"target_tenant": target}}, "admin")
    for by in ["member", "other"]:
        cloud.ask("GET", "networks/<outside>", by=by)
        cloud.ask("POST", "ports", {"port": {"network_id": "<outside>"}}, by)
    cloud.make("rbac_policy", "policy", policy("network", "outside"), "admin")
    cloud.ask("POST", "ports", {"port": {"network_id": "<outside>"}}, "other")
