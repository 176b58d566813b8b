#!/usr/bin/env python3
"""Requests that race do not take more of a shared subnet pool than its default_quota."""
from rig.requests import rig, together


def case():
    api = rig.World(tenants=False, hosts=1, gateways=1).api
    network = api.create("red", "network")["id"]
    got = []
    for round in range(10):
        pool = api.create("admin", "subnetpool", name="pool", prefixes=[f"10.{round}.0.0/16"], shared=True, default_quota=256)["id"]

        def ask(n):
            subnet = {"network_id": network, "ip_version": 4, "subnetpool_id": pool, "cidr": f"10.{round}.{n}.0/24"}
            return lambda: api.call("POST", "/subnets", {"subnet": subnet}, "red", "a0")

        together(*map(ask, range(8)))
        got.append(len(api.must("GET", f"/subnets?subnetpool_id={pool}", who="red")["subnets"]))
    return max(got) > 1, f"the quota allows one /24, and in ten pools the project has {got}"


rig.main(case)
