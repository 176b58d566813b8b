#!/usr/bin/env python3
"""Sends two requests at once, to two API servers. In either order one of them must be refused.

The arguments name the pairs, or none stands for all. The control sends them one after the other, in both orders.
"""
import collections
import itertools
import random
import sys
import time

from rig.requests import LBAAS, first_subnet, rig, share, spawn

TRIES, PAIRS, serial = 60, {}, itertools.count(1)


def pair(function):
    PAIRS[function.__name__] = function


def post(who, kind, **attributes):
    return "POST", f"/{kind.replace('_', '-')}s", {kind: attributes}, who


def end_of(api, kind, id):
    return "DELETE", f"/rbac-policies/{share(api, 'admin', kind, id, 'green')['id']}", None, "admin"


@pair
def floating_ip_and_address(world, api):
    """Green gives its port on red's network a floating IP, and takes that port's address away."""
    port = api.create("green", "port", network_id=world.red.networks[0])["id"]
    path = f"/floatingips/{api.create('green', 'floatingip', floating_network_id=world.guests.public)['id']}"
    return (("PUT", path, {"floatingip": {"port_id": port}}, "green"), ("PUT", f"/ports/{port}", {"port": {"fixed_ips": []}}, "green"),
            lambda: f"then port_id is {api.must('GET', path)['floatingip']['port_id'] and 'set'}")


@pair
def floating_ip_and_interface(world, api):
    """Green gives its port on red's network a floating IP, and red takes that subnet off its router."""
    network = api.create("red", "network")["id"]
    ends = {"subnet_id": api.create("red", "subnet", network_id=network, cidr=f"10.{next(serial) % 256}.0.0/24", ip_version=4)["id"]}
    api.must("PUT", f"/routers/{world.red.router}/add_router_interface", ends, "red")
    share(api, "red", "network", network, "green")
    port = api.create("green", "port", network_id=network)["id"]
    path = f"/floatingips/{api.create('green', 'floatingip', floating_network_id=world.guests.public)['id']}"
    return (("PUT", path, {"floatingip": {"port_id": port}}, "green"), ("PUT", f"/routers/{world.red.router}/remove_router_interface", ends, "red"),
            lambda: f"then port_id is {api.must('GET', path)['floatingip']['port_id'] and 'set'}")


@pair
def remote_group_and_share(world, api):
    """Green names blue's shared group in a rule, and the share is ended."""
    group = api.create("blue", "security_group")["id"]
    return post("green", "security_group_rule", security_group_id=world.green.group, direction="ingress", remote_group_id=group), end_of(api, "security_group", group)


@pair
def port_and_group(world, api):
    group = api.create("red", "security_group")["id"]
    rival = random.choice([end_of(api, "security_group", group), ("DELETE", f"/security-groups/{group}", None, "red")])
    return post("green", "port", network_id=world.green.networks[0], security_groups=[group]), rival


@pair
def guests_port_and_group(world, api):
    group = api.create("green", "security_group")["id"]
    method, body = random.choice([("DELETE", None), ("PUT", {"security_group": {"stateful": False}})])
    return post("green", "port", network_id=world.red.networks[0], security_groups=[group, world.green.group]), (method, f"/security-groups/{group}", body, "green")


@pair
def rule_and_address_group(world, api):
    group = api.create("red", "address_group")["id"]
    rival = random.choice([end_of(api, "address_group", group), ("DELETE", f"/address-groups/{group}", None, "red")])
    return post("green", "security_group_rule", security_group_id=api.create("green", "security_group")["id"], direction="ingress", remote_address_group_id=group), rival


@pair
def network_and_qos(world, api):
    policy = api.must("POST", "/qos/policies", {"policy": {}})["policy"]["id"]
    return post("green", "network", qos_policy_id=policy), random.choice([end_of(api, "qos_policy", policy), ("DELETE", f"/qos/policies/{policy}", None, "admin")])


@pair
def subnet_and_pool(world, api):
    pool = api.create("red", "subnetpool", prefixes=["10.1.0.0/16"])["id"]
    rivals = [end_of(api, "subnetpool", pool), ("DELETE", f"/subnetpools/{pool}", None, "red"), ("PUT", f"/subnetpools/{pool}/remove_prefixes", {"prefixes": ["10.1.0.0/20"]}, "red")]
    return post("green", "subnet", network_id=api.create("green", "network")["id"], subnetpool_id=pool, cidr="10.1.0.0/24", ip_version=4), random.choice(rivals)


@pair
def overlapping_subnets(world, api):
    pool = api.create("admin", "subnetpool", prefixes=["10.1.0.0/16"], shared=True)["id"]
    return [post(who, "subnet", network_id=api.create(who, "network")["id"], subnetpool_id=pool, cidr=f"10.1.0.0/{random.choice([23, 24, 25])}", ip_version=4) for who in ("red", "green")]


@pair
def pool_and_scope(world, api):
    scope = api.create("red", "address_scope", ip_version=4)["id"]
    own, other = (post(who, "subnetpool", prefixes=["10.1.0.0/16"], address_scope_id=scope) for who in ("green", "red"))
    return own, random.choice([other, end_of(api, "address_scope", scope), ("DELETE", f"/address-scopes/{scope}", None, "red")])


@pair
def one_vlan(world, api):
    segment = {"provider:network_type": "vlan", "provider:physical_network": "wire", "provider:segmentation_id": next(serial)}
    return [post("admin", "network", project_id=it, **segment) for it in ("red", "green")]


@pair
def router_and_external_network(world, api):
    network, number = api.create("admin", "network", **{"router:external": True})["id"], next(serial)
    version, cidr = random.choice([(4, f"100.{64 + number // 256}.{number % 256}.0/24"), (6, f"2001:db8:{number}::/64")])
    api.create("admin", "subnet", network_id=network, cidr=cidr, ip_version=version)
    policy = api.must("GET", f"/rbac-policies?object_id={network}")["rbac_policies"][0]["id"]
    return post("green", "router", external_gateway_info={"network_id": network}), ("DELETE", random.choice([f"/networks/{network}", f"/rbac-policies/{policy}"]), None, "admin")


@pair
def router_and_empty_network(world, api):
    """Green puts a router on an external network that has no subnet, and an admin deletes that network."""
    network, path = api.create("admin", "network", **{"router:external": True})["id"], f"/routers/{api.create('green', 'router')['id']}"

    def gateway():
        named = api.must("GET", path)["router"]["external_gateway_info"]
        return named and f"then its gateway's network gets {api.insist('GET', '/networks/' + named['network_id']).status}"

    return ("PUT", path, {"router": {"external_gateway_info": {"network_id": network}}}, "green"), ("DELETE", f"/networks/{network}", None, "admin"), gateway


@pair
def balancers_and_quota(world, api):
    api.must("PUT", "/quotas/green", {"quota": {"load_balancer": api.must("GET", "/quotas/green/details")["quota"]["load_balancer"]["used"] + 1}})
    return [("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": {"vip_subnet_id": first_subnet(api, it.networks[1])}}, "green") for it in (world.red, world.green)]


def case():
    world, results = rig.World(hosts=1, gateways=1), {}
    api = world.api
    for network in world.red.networks:
        share(api, "red", "network", network, "green")
    for project in ("admin", "red", "green"):
        api.must("PUT", f"/quotas/{project}", {"quota": dict.fromkeys(["rbac_policy", "subnetpool", "floatingip", "router"], -1)})
    for name in [it for it in sys.argv if it in PAIRS] or PAIRS:
        results[name] = collections.Counter()
        for number in range(TRIES):
            first, second, *after = PAIRS[name](world, api)
            statuses = [0, 0]

            def send(at):
                time.sleep(random.uniform(0, 0.003))
                statuses[at] = api.call(*(first, second)[at], server=f"a{at}").status

            if rig.CONTROL:
                send(number % 2), send(1 - number % 2)
            else:
                [it.join() for it in [spawn(send, 0), spawn(send, 1)]]
            both = all(200 <= it < 300 for it in statuses)
            results[name][(*statuses, *(["both accepted", *[it() for it in after]] if both else []))] += 1
        print(name, dict(results[name]), flush=True)
    wrong = {(name, *key): count for name, counts in results.items() for key, count in counts.items() if "both accepted" in key}
    return bool(wrong), f"of {TRIES} tries each: {wrong or 'one of the two was always refused'}"


rig.main(case)
