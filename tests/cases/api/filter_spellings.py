#!/usr/bin/env python3
"""Filters. Cases: fraction, capitals."""


from rig import connectors
from rig.connectors import rig

LBAAS = "/load-balancer/v2/lbaas"


def begin():
    api = rig.World(tenants=False, stores=1, hosts=1, gateways=1).api
    return api, api.create(
        "red", "subnet", network_id=api.create("red", "network")["id"], cidr="10.7.1.0/24", ip_version=4
    )


def fraction():
    """Two monitors differ in `http_version` and `delay`. The filter is on the first, or in the control on the second."""
    api, subnet = begin()
    check = {"type": "HTTP", "timeout": 1, "max_retries": 1}
    monitors = [check | {"http_version": version, "delay": delay} for version, delay in ((1.0, 5), (1.1, 6))]
    pools = [{"protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "healthmonitor": it} for it in monitors]
    api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": {"vip_subnet_id": subnet["id"], "pools": pools}}, "red")
    query = "delay=6" if rig.CONTROL else "http_version=1.1"
    found = [
        it["http_version"] for it in api.must("GET", f"{LBAAS}/healthmonitors?{query}", who="red")["healthmonitors"]
    ]
    return found != [1.1], f"{query} finds the versions {found}"


def capitals():
    """A port is looked for by the `dns_name` that it was given. In the control that has no capitals."""
    api, subnet = begin()
    name = "db" if rig.CONTROL else "DB"
    api.create("red", "port", network_id=subnet["network_id"], dns_name=name)
    found = api.must("GET", f"/ports?dns_name={name}", who="red")["ports"]
    return not found, f"dns_name={name} finds {len(found)} ports"


rig.main(connectors.chosen([fraction, capitals]))
