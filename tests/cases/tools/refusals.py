#!/usr/bin/env python3
"""A request that 0.3.0 takes is made again after the upgrade. It must work, or the changelog must name its refusal.

Cases: interface, isolated. MG_LAST has the programs of 0.3.0. The control upgrades nothing.
"""

import os
import pathlib
import re
import sys

import tools
from tools import CONTROL, LBAAS, Incomplete, Lab


def interface(lab):
    """A port that has a QoS policy becomes a router's interface."""
    policy = lab.api.must("POST", "/qos/policies", {"policy": {"name": "small", "shared": True}})["policy"]["id"]
    port = lab.api.create("red", "port", network_id=lab.network("red", "172.20.1.0/24").id, qos_policy_id=policy)
    path = f"/routers/{lab.router('red')['id']}/add_router_interface"
    return lab.api.judged("PUT", path, {"port_id": port["id"]}, "red"), r"QoS[^|:;]*interface|interface[^|:;]*QoS"


def isolated(lab):
    """An isolated port of a private VLAN becomes a load balancer's VIP."""
    network = lab.network("red", "172.20.1.0/24", network=lab.api.create("red", "network", pvlan=True)["id"])
    port = lab.api.create("red", "port", network_id=network.id, pvlan_type="isolated")
    body = {"loadbalancer": {"vip_port_id": port["id"]}}
    return lab.api.judged("POST", f"{LBAAS}/loadbalancers", body, "red"), "pvlan|promiscuous|private VLAN"


def case():
    request = {"interface": interface, "isolated": isolated}[sys.argv[1]]
    lab = Lab(programs=os.path.abspath(os.environ["MG_LAST"]))
    before, _ = request(lab)
    if not before.ok:
        raise Incomplete(f"0.3.0 answers {before.status}: {before.body}")
    for name in [] if CONTROL else lab.cloud.control + lab.cloud.gateways + lab.cloud.hosts:
        lab.cloud.nodes[name].bin = f"{lab.cloud.project}/bin"
        lab.restart(name)
    after, words = request(lab)
    changes = pathlib.Path(lab.cloud.project, "CHANGELOG.md").read_text().split("\n## 0.3.0")[0]
    is_named = bool(re.search(words, changes))
    return not (after.ok or is_named), (
        f"{before.status} at first, and then {after.status}; the changelog names it: {is_named}; "
        f"{'' if after.ok else after.body}"
    )


tools.main(case)
