#!/usr/bin/env python3
"""A new static route for a prefix that has an outside client's address cuts its open TCP connection to a load balancer.

The default route still leads there, and the same client's connection to a VM's floating IP goes on. There is no fault.
In the control the route is for another prefix.
"""

import time

from rig.balancers import Balancer, Server, ask, dial
from rig.services import Incomplete, Lab, rig


def case():
    lab = Lab()
    router, groups = lab.router("red"), [lab.group("red")]
    network = lab.network("red", "10.1.0.0/24", router)
    member, vpn = (lab.vm("red", network, it, security_groups=groups) for it in ("h0", "h1"))
    Server(member, 7000)
    balancer = Balancer(lab, "red", network.id)
    balancer.serve(7000, [member.ip], 7000)
    floating = lab.floating("red", member.port)["floating_ip_address"]
    lab.applied()
    connections = [dial(lab.guests.outside, it, 7000, timeout=8) for it in (balancer.public, floating)]
    if not all(map(ask, connections)):
        raise Incomplete("no connection")

    prefix = "192.0.2.0/24" if rig.CONTROL else "203.0.113.0/24"
    lab.edit("router", router["id"], "red", routes=[{"destination": prefix, "nexthop": vpn.ip}])
    lab.applied()
    time.sleep(1)
    balanced, direct = ("goes on" if ask(it) else "is cut" for it in connections)
    return "is cut" in (balanced, direct), f"the balanced connection {balanced}, and the direct one {direct}"


rig.main(case)
