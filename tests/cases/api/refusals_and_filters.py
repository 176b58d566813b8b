#!/usr/bin/env python3
"""Cases that need only the API. The argument names one."""
import sys
import time

from rig.requests import LBAAS, SLAAC, first_subnet, octavia, rig, share, tree

CONTROL = rig.CONTROL


def balancer_of(world):
    return octavia(world.api, "red", "loadbalancer", vip_subnet_id=first_subnet(world.api, world.red.networks[0]), listeners=tree("192.168.0.50"))


def count(api, path, who="red"):
    reply = api.insist("GET", path, who=who)
    return len(next(iter(reply.body.values()))) if reply.ok else f"status {reply.status}"


def protocol_filter(world, api):
    """Octavia's lists, by protocol. The control filters by port."""
    octavia(api, "red", "listener", loadbalancer_id=balancer_of(world)["id"], protocol="HTTP", protocol_port=80)
    queries = ["listeners?protocol_port=80"] if CONTROL else ["listeners?protocol=TCP", "pools?protocol=TCP", "listeners?protocol=HTTP"]
    found = {it: count(api, f"{LBAAS}/{it}") for it in queries}
    return set(found.values()) != {1}, f"one matches each, and these were found: {found}"


def changed_since(world, api):
    """Octavia's lists, by time. The control lists routers."""
    balancer_of(world)
    paths = ["/routers"] if CONTROL else [f"{LBAAS}/{it}" for it in ("loadbalancers", "listeners", "pools")]
    found = {it: count(api, f"{it}?changed_since=2000-01-01T00:00:00Z") for it in paths}
    return 0 in found.values(), f"one of each has changed since 2000, and these were found: {found}"


def log_group(world, api):
    """A log of one port and its group. The port is a guest's, or in the control on its own network."""
    share(api, "red", "network", world.red.networks[0], "green")
    group = world.green.group
    port = api.create("green", "port", network_id=(world.green if CONTROL else world.red).networks[0], security_groups=[group])
    log = api.must("POST", "/log/logs", {"log": {"resource_type": "security_group", "resource_id": group, "target_id": port["id"]}})["log"]
    status, found = api.insist("GET", f"/security-groups/{log['resource_id']}").status, count(api, f"/log/logs?resource_id={group}", "admin")
    return log["resource_id"] != group or found != 1, f"{group} reads back as {log['resource_id']}, which gets {status}; a filter by the group finds {found}"


def service_types(world, api):
    """A SLAAC subnet that is kept for other device owners. In the control it is older than the port."""
    network = world.red.networks[0]
    steps = [lambda: api.create("red", "port", network_id=network, device_owner="compute:nova", name="vm"),
             lambda: api.create("red", "subnet", network_id=network, cidr="fd00:1::/64", service_types=["compute:other"], **SLAAC)]
    for step in reversed(steps) if CONTROL else steps:
        step()
    addresses = [it["ip_address"] for it in api.must("GET", "/ports?name=vm")["ports"][0]["fixed_ips"]]
    return len(addresses) > 1, f"a compute:nova port has {addresses}, and fd00:1::/64 is for compute:other"


def admin_quota(world, api):
    """Nova's writes, against a `public_address` that was set for the project. In the control a member writes."""
    public, who = world.guests.public, "red" if CONTROL else "nova"
    api.must("PUT", f"/networks/{public}", {"network": {"shared": True}})
    api.must("PUT", "/quotas/red", {"quota": {"public_address": 2}})
    statuses = [api.insist("POST", "/ports", {"port": {"network_id": public, "project_id": "red"}}, who).status for _ in range(5)]
    quota = api.must("GET", "/quotas/red/details")["quota"]["public_address"]
    return quota["used"] > quota["limit"], f"five public ports got {statuses}; the quota shows {quota}"


def bound_vip(world, api):
    """A VIP's port is bound by /bindings, or in the control by binding:host_id."""
    port = balancer_of(world)["vip_port_id"]
    floating = api.create("red", "floatingip", floating_network_id=world.guests.public, port_id=port)["id"]
    binding = ("PUT", f"/ports/{port}", {"port": {"binding:host_id": "h0"}}) if CONTROL else ("POST", f"/ports/{port}/bindings", {"binding": {"host": "h0"}})
    bound, deleted = api.insist(*binding).status, api.insist("DELETE", f"/floatingips/{floating}", who="red").status
    return deleted != 204, f"the binding got {bound}, and then the floating IP's deletion {deleted}"


def group_in_use(world, api):
    """Red deletes a shared group that a rule of green names. In the control it ends the share instead."""
    outcomes = []
    for _ in range(5):
        group = api.create("red", "security_group")["id"]
        policy = share(api, "red", "security_group", group, "green")["id"]
        rule = api.create("green", "security_group_rule", security_group_id=world.green.group, direction="ingress", remote_group_id=group)["id"]
        deleted = api.insist("DELETE", f"/rbac-policies/{policy}" if CONTROL else f"/security-groups/{group}", who="red").status
        at_once = api.insist("GET", f"/security-group-rules/{rule}", who="green").status
        time.sleep(2)
        outcomes.append((deleted, at_once, api.insist("GET", f"/security-group-rules/{rule}", who="green").status))
    return any(it[:2] == (204, 200) for it in outcomes), f"(the deletion, green's rule at once, and after 2 s): {outcomes}"


def oldest_first(world, api):
    """A project's ports on two owners' networks, or in the control on two of its own."""
    share(api, "red", "network", world.red.networks[0], "green")
    networks = [world.green.networks[1], (world.green if CONTROL else world.red).networks[0]]
    for number in range(4):
        api.create("green", "port", network_id=networks[number % 2], name=str(number))
        time.sleep(1.1)
    names = [it["name"] for it in api.must("GET", "/ports", who="green")["ports"] if it["name"]]
    return names != sorted(names), f"ports that were made in the order 0 to 3 are listed as {names}"


def guest_blocks_subnet(world, api):
    """The owner adds a SLAAC subnet, while a guest's port has 32 addresses, or in the control 31."""
    network = world.red.networks[0]
    share(api, "red", "network", network, "green")
    api.create("green", "port", network_id=network, fixed_ips=[{"subnet_id": first_subnet(api, network)}] * (31 if CONTROL else 32))
    replies = [api.insist("POST", "/subnets", {"subnet": {"network_id": network, "cidr": "fd00:1::/64", **SLAAC}}, who) for who in ("red", "admin")]
    return not replies[0].ok, f"the owner got {replies[0].status}, and then an admin {replies[1].status}: {str(replies[0].body)[:170]}"


def guest_pins_subnet(world, api):
    """The owner deletes a SLAAC subnet, while a guest has 1,500 ports with 50 long tags each, or in the control with none."""
    return pinned_subnet(api, 15, {"tags": [f"{n:0255}" for n in range(50)]})


def guest_pins_subnet_without_tags(world, api):
    """The same with 7,000 ports, each with a long name, a long description and two DHCP options."""
    options = [{"opt_name": name, "opt_value": "x" * 250} for name in ("bootfile-name", "tftp-server")]
    return pinned_subnet(api, 70, {"name": "€" * 255, "description": "€" * 255, "extra_dhcp_opts": options})


def pinned_subnet(api, hundreds, bulk):
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="fd00:1::/64", **SLAAC)["id"]
    share(api, "red", "network", network, "green")
    port = {"network_id": network} | ({} if CONTROL else bulk)
    for _ in range(hundreds):
        api.must("POST", "/ports?fields=id", {"ports": [port] * 100}, "green")
    replies = [api.insist("DELETE", f"/subnets/{subnet}", who=who) for who in ("red", "admin")]
    return not replies[0].ok, f"the owner got {replies[0].status}, and then an admin {replies[1].status}: {str(replies[0].body)[:200]}"


def pool_in_crumbs(world, api):
    """Red takes 256 subnets of /30 from a shared /16: one in each /24, or in the control side by side. Green asks for a subnet."""
    pool = api.create("admin", "subnetpool", prefixes=["10.1.0.0/16"], default_prefixlen=24, default_quota=1024, shared=True)["id"]
    starts = [divmod(n * (4 if CONTROL else 256), 256) for n in range(256)]
    red, green = ({"network_id": it.networks[0], "subnetpool_id": pool, "ip_version": 4} for it in (world.red, world.green))
    taken = api.insist("POST", "/subnets", {"subnets": [red | {"cidr": f"10.1.{high}.{low}/30"} for high, low in starts]}, "red").status
    reply = api.insist("POST", "/subnets", {"subnet": green}, "green")
    return not reply.ok, f"red's 1,024 of 65,536 addresses got {taken}; green's first subnet got {reply.status}"


def case():
    world = rig.World(hosts=1, gateways=1)
    return globals()[sys.argv[1]](world, world.api)


rig.main(case)
