#!/usr/bin/env python3
"""An admin puts red's router on an external network that only green may choose, and then makes its first subnet.

In the control red may choose it.
"""


import rig

from linux import wait_for


def case():
    api = rig.World(tenants=False, stores=1, hosts=1, gateways=1).api
    network = api.create("admin", "network", **{"router:external": True})["id"]
    [policy] = api.must("GET", f"/rbac-policies?object_id={network}")["rbac_policies"]
    api.must(
        "PUT", f"/rbac-policies/{policy['id']}", {"rbac_policy": {"target_tenant": "red" if rig.CONTROL else "green"}}
    )
    router = api.create("admin", "router", project_id="red", external_gateway_info={"network_id": network})["id"]
    api.create("admin", "subnet", network_id=network, cidr="198.18.0.0/24", ip_version=4)

    def addresses():
        info = api.must("GET", f"/routers/{router}")["router"]["external_gateway_info"]
        return [it["ip_address"] for it in info["external_fixed_ips"]]

    return not wait_for(addresses, 20, 0.5), f"the router has {addresses()}"


rig.main(case)
