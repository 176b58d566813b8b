#!/usr/bin/env python3
"""A remote caller's UDP flow goes from one VPN VM to its standby, and the first datagram after that is an answer of the server's.
Then the server's only ingress rule is deleted. In the control the first datagram is the caller's."""

import time

from rig.firewall import Lab, bound, passing, require, rig, sh

SITE, REMOTE = "10.99.0.0/24", "10.99.0.5"


def case():
    lab = Lab()
    group = lab.group()
    rule, server = lab.rule(group, "udp", 1194), lab.vm(0, 20, "h2", group)
    vpns = [lab.vm(1, 30 + n, f"h{n}", pairs=[SITE]) for n in range(2)]
    for vpn in vpns:
        sh(f"ip addr add {REMOTE}/32 dev eth0", vpn.ns)
    (before, after), inbox = (bound(vpn, REMOTE, 40000) for vpn in vpns), bound(server, server.ip, 1194)
    lab.routes((SITE, vpns[0].ip))
    lab.settle()
    require(before, inbox), require(inbox, before)
    lab.routes((SITE, vpns[1].ip))
    lab.settle()
    for ends in [(inbox, after), (after, inbox)][::-1 if rig.CONTROL else 1]:
        require(*ends)
    lab.delete("security_group_rule", rule)
    lab.settle()
    time.sleep(5)
    count = passing(after, inbox)
    return count, f"5 s after every host had the rule's deletion, {count} of the caller's 20 datagrams arrived"


rig.main(case)
