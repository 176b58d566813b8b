#!/usr/bin/env python3
"""LM6: a router with 40,000 VMs cannot be taken from their subnet. The 413 says to split up a call that has no parts.

    large_router_clears_its_gateway.py [control]     the control has 20,000 VMs
"""
from concurrent.futures import ThreadPoolExecutor

from rig.crowds import option, rig, world


def case():
    it = world(hosts=1, gateways=1)
    api, router, count = it.api, f"/routers/{it.blue.router}", option("count", 20000 if rig.CONTROL else 40000)
    subnet = api.create("blue", "subnet", network_id=api.create("blue", "network")["id"], cidr="10.16.0.0/12", ip_version=4)
    api.must("PUT", f"{router}/add_router_interface", {"subnet_id": subnet["id"]}, "blue")
    api.must("PUT", f"/quotas/{subnet['project_id']}", {"quota": {"port": -1}})
    for host in range(20):
        it.cloud.command(f"enrol far{host} --role host --tunnel 10.0.77.{host + 1}:6081 --out /run/far{host}")

    def add(batch):
        port = {"network_id": subnet["network_id"], "project_id": subnet["project_id"], "security_groups": [it.blue.group], "device_owner": "compute:nova"}
        ports = [port | {"device_id": f"{batch:08x}-0000-4000-8000-{at:012x}", "binding:host_id": f"far{at % 20}"} for at in range(500)]
        api.must("POST", "/ports?fields=id", {"ports": ports})

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(add, range(count // 500)))
    calls = {
        "remove_router_interface": (f"{router}/remove_router_interface", {"subnet_id": subnet["id"]}),
        "clearing its gateway": (router, {"router": {"external_gateway_info": None}}),
    }
    statuses = {name: api.insist("PUT", *call, "blue").status for name, call in calls.items()}
    return set(statuses.values()) != {200}, f"with {count} VMs: {statuses}"


rig.main(case)
