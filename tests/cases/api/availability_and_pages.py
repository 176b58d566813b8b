#!/usr/bin/env python3
"""Answers of the API. Cases: availability, next_page."""


from rig import connectors
from rig.connectors import rig


def availability():
    """Three routers have an address on an external IPv6 subnet. In the control three ports have."""
    api = rig.World(tenants=False, stores=1, hosts=1, gateways=1).api
    network = api.create("admin", "network", **{"router:external": True})["id"]
    subnet = api.create("admin", "subnet", network_id=network, cidr="2001:db8:a::/120", ip_version=6)["id"]
    for _ in range(3):
        if rig.CONTROL:
            api.create("admin", "port", network_id=network)
        else:
            api.create("red", "router", external_gateway_info={"network_id": network})
    held = len(api.must("GET", f"/ports?fixed_ips=subnet_id={subnet}")["ports"])
    used = api.must("GET", f"/network-ip-availabilities/{network}")["network_ip_availability"]["used_ips"]
    return used != held, f"{held} ports have an address there, and used_ips is {used}"


def next_page():
    """An application credential may list load balancers, and follows the link to the second page.

    A small server answers in Keystone's place. In the control the credential has no access rules.
    """
    rules = [{"service": "load-balancer", "method": "GET", "path": "/load-balancer/**"}]
    token = {"expires_at": "2099-01-01T00:00:00Z", "project": {"id": "red"}, "roles": [{"name": "member"}]}
    token["application_credential"] = {} if rig.CONTROL else {"access_rules": rules}
    connectors.serve(5000, lambda *_: (200, {"token": token}))
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags={"api": "--keystone-url http://10.0.0.254:5000/v3"})
    api, path = world.api, "/load-balancer/v2/lbaas/loadbalancers"
    subnet = api.create("red", "subnet", network_id=api.create("red", "network")["id"], cidr="10.7.1.0/24", ip_version=4)["id"]
    for _ in range(3):
        api.must("POST", path, {"loadbalancer": {"vip_subnet_id": subnet}}, "red")
    headers = {"X-Auth-Token": "credential"}
    _, page = connectors.request("GET", f"http://{world.cloud.nodes['a0'].ip}:9696{path}?limit=2", headers=headers)
    link = next(it["href"] for it in page["loadbalancers_links"] if it["rel"] == "next")
    status, _ = connectors.request("GET", link, headers=headers)
    return status != 200, f"the link {link.split('?')[0]} got {status}"


rig.main(connectors.chosen([availability, next_page]))
