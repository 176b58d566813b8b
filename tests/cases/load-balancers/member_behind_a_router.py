#!/usr/bin/env python3
"""A member without a subnet_id is behind the VIP's router.

    mixed       the router is set down at a present API server, and up again at one of MG_LAST
    rollback    it is set down, all API servers are rolled back to MG_LAST, and it is set up again
    twin        it is set down and up again, beside a second router that has another network with the member's range
    bare_twin   the same, but no VM there has the member's address
    interface   its interface on the member's subnet is set down
    transit     the member's subnet goes to a second router, and static routes join the two

In the controls every server runs the present release, the router stays up, the interface is removed, or the member names its subnet.
MG_PROGRAMS names a folder that stands in for bin/.
"""

import os
import sys
import time

from rig.balancers import Balancer, Server, call, need
from rig.services import Lab, rig

MODE, ADDRESS = sys.argv[1], "10.1.1.50"


def case():
    lab = Lab(programs=os.environ.get("MG_PROGRAMS"))
    second, router, groups = lab.router("red"), lab.router("red"), [lab.group("red")]

    def interface(verb, at, **what):
        return lab.api.must("PUT", f"/routers/{at['id']}/{verb}_router_interface", what, "red")

    def join(at, network, address):
        port = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": address}])
        interface("add", at, port_id=port["id"])

    def server(network, name):
        guest = lab.vm("red", network, "h1", security_groups=groups, fixed_ips=[{"ip_address": ADDRESS}])
        Server(guest, 80, name=name)

    def set_up(state, server=None):
        lab.edit("router", router["id"], "red", server=server, admin_state_up=state)

    def roll_back(*names):
        for name in names if not rig.CONTROL else ():
            lab.cloud.nodes[name].bin = os.environ["MG_LAST"]
        lab.restart(*names)

    front = lab.network("red", "10.1.0.0/24")
    if "twin" in MODE:
        join(second, front, "10.1.0.200")
    interface("add", router, subnet_id=front.subnet)
    back = lab.network("red", "10.1.1.0/24")
    way = interface("add", router, subnet_id=back.subnet)["port_id"]
    client = lab.vm("red", front, "h0")
    server(back, "member")
    balancer = Balancer(lab, "red", front.id, floating=False)
    named = {"subnet_id": back.subnet} if MODE == "transit" and rig.CONTROL else {}
    balancer.serve(80, [], 80).add(ADDRESS, 80, **named)
    need(lambda: call(client, balancer.vip, 80), "the member does not answer to begin with")

    if MODE == "mixed":
        roll_back("a1")
        set_up(False, "a0")
        set_up(True, "a1")
    elif MODE == "rollback":
        set_up(False)
        roll_back(*lab.cloud.apis)
        set_up(True)
    elif "twin" in MODE:
        other = lab.network("red", "10.1.1.0/24", second)
        if MODE == "twin":
            server(other, "stranger")
        set_up(rig.CONTROL)
        set_up(True)
    elif MODE == "interface" and not rig.CONTROL:
        lab.edit("port", way, "red", admin_state_up=False)
    else:
        interface("remove", router, subnet_id=back.subnet)
    if MODE == "transit":
        interface("add", second, subnet_id=back.subnet)
        join(second, lab.network("red", "10.1.2.0/24", router), "10.1.2.200")
        lab.edit("router", router["id"], "red", routes=[{"destination": "10.1.1.0/24", "nexthop": "10.1.2.200"}])
        lab.edit("router", second["id"], "red", routes=[{"destination": "10.1.0.0/24", "nexthop": "10.1.2.1"}])
    time.sleep(12 if MODE in ("mixed", "rollback") else 4)
    direct, balanced = ({call(client, it, 80, timeout=1) for _ in range(3)} for it in (ADDRESS, balancer.vip))
    return direct != balanced, f"a direct call reaches {direct}, and one to the VIP {balanced}"


rig.main(case)
