#!/usr/bin/env python3
"""A member whose subnet leaves the router. Cases: replaced, parted, router_down. In each control the VM's network is deleted."""

import time

from rig.clients import CALLER, OWNER, Incomplete, Site, call, play, rig, serve, until


def begin(is_down=False):
    site = Site()
    front, back = (site.network(OWNER, f"10.7.{it}.0/24", site.edge) for it in (1, 2))
    client, old = site.guest(front, "h0"), site.guest(back, "h1")
    serve(old.ns, "old", 80)
    balancer = site.balancer(front)
    site.listen(OWNER, balancer, "TCP", 80, [old.ip])
    if not until(lambda: call("outside", balancer["public"], 80), 10):
        raise Incomplete("the member does not answer to begin with")
    if is_down:
        site.api.must("PUT", f"/routers/{site.edge}", {"router": {"admin_state_up": False}}, OWNER)
    if rig.CONTROL or not is_down:
        site.api.must("PUT", f"/routers/{site.edge}/remove_router_interface", {"subnet_id": back.subnet}, OWNER)
    if rig.CONTROL:
        site.api.must("DELETE", f"/ports/{old.port}", who=OWNER)
        site.api.must("DELETE", f"/networks/{back.id}", who=OWNER)
    return site, balancer, client, old


def answers(site, balancer, client, address):
    site.applied()
    time.sleep(4)
    ways = {
        "direct": lambda: call(client.ns, address, 80),
        "VIP": lambda: call(client.ns, balancer["vip"], 80),
        "floating IP": lambda: call("outside", balancer["public"], 80, source=(CALLER, 0)),
    }
    return {name: sorted({(way() or "nobody").split()[0] for _ in range(3)}) for name, way in ways.items()}


def replaced():
    """The router gets another subnet with that range, and a new VM there has the member's address."""
    site, balancer, client, old = begin()
    new = site.guest(site.network(OWNER, "10.7.2.0/24", site.edge), "h1", fixed_ips=[{"ip_address": old.ip}])
    serve(new.ns, "new", 80)
    got = answers(site, balancer, client, old.ip)
    return any(it != ["new"] for it in got.values()), f"who answers: {got}"


def parted(is_down=False):
    """No router leads to the member's network any more."""
    site, balancer, client, old = begin(is_down)
    got = answers(site, balancer, client, old.ip)
    return any(it != ["nobody"] for it in got.values()), f"who answers: {got}"


def router_down():
    return parted(is_down=True)


play(replaced, parted, router_down)
