#!/usr/bin/env python3
"""A VM has an open flow by source NAT from 10.96.0.10, which a static route leads to it. Then its host hears no relay.

wide:      its pair is 10.96.0.0/24, and the route is deleted. The control's pair is for that one address.
unsecured: it has no port security, and the route is deleted. The control has no cut.
repointed: as `wide`, but the route gets another VM as its next hop.
attached:  its pair is for that one address, and the router gets a subnet in which another VM has that. The control has no cut.
"""

import os
import sys
import time

from rig.firewall import SERVER, Incomplete, Lab, bound, passing, require, rig, sh

HOW, BEHIND = sys.argv[1], "10.96.0.10"


def case():
    lab = Lab(hosts=2, programs=os.environ.get("MG_PROGRAMS"))
    is_wide = HOW in ("wide", "repointed")
    pair = "10.96.0.0/24" if is_wide and not rig.CONTROL else f"{BEHIND}/32"
    guest = lab.vm(0, 20, "h1", pairs=[pair], port_security_enabled=HOW != "unsecured")
    other = lab.vm(0, 21, "h0", pairs=["10.96.0.0/24"])
    lab.routes(("10.96.0.0/16", guest.ip))
    sh(f"ip addr add {BEHIND}/32 dev lo", guest.ns)
    far, near = bound(lab.guests.outside, SERVER, 5000), bound(guest, BEHIND, 5001)
    lab.settle()
    require(near, far)
    near.sendto(b"hello", far.getsockname())
    time.sleep(0.3)
    to = far.recvfrom(100)[1]
    if not passing(far, near, to=to):
        raise Incomplete("no answers to begin with")
    if is_wide or not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    if HOW == "attached":
        network = lab.make("network")
        lab.attach(lab.router, 0, lab.make("subnet", network_id=network, cidr="10.96.0.0/24", ip_version=4))
        lab.make("port", network_id=network, fixed_ips=[{"ip_address": BEHIND}])
    else:
        lab.routes(*[("10.96.0.0/16", other.ip)] * (HOW == "repointed"))
    time.sleep(4)
    got, sent = passing(far, near, to=to), passing(near, far)
    return got, f"4 s later, {got} of the server's 20 datagrams came, and {sent} of the VM's left; {lab.drops('h1')}"


rig.main(case)
