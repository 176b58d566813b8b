#!/usr/bin/env python3
"""Two VMs talk UDP from one fixed port, as WireGuard and IKE do, and each admits the other. The second's rule is deleted.

The first's rule still admits the second's datagrams, but they are dropped until the flow has expired, after about 192 s.
There is no fault. In the control the second VM has spoken first.
"""

import time

from rig.services import Lab, drain, rig, udp

PORT = 51820


def case():
    lab = Lab()
    network = lab.network("red", "10.1.0.0/24")
    groups = [lab.api.create("red", "security_group")["id"] for _ in range(2)]
    rule = {"direction": "ingress", "protocol": "udp", "port_range_min": PORT, "port_range_max": PORT}
    rules = [lab.api.create("red", "security_group_rule", security_group_id=it, **rule)["id"] for it in groups]
    first, second = (lab.vm("red", network, f"h{it}", security_groups=[groups[it]]) for it in range(2))
    lab.applied()
    sockets = {it: udp(it.ns, port=PORT) for it in (first, second)}
    caller, callee = (second, first) if rig.CONTROL else (first, second)
    sockets[caller].sendto(b"x", (callee.ip, PORT))
    sockets[callee].sendto(*sockets[callee].recvfrom(9))
    sockets[caller].recv(9)

    lab.api.must("DELETE", f"/security-group-rules/{rules[1]}", who="red")
    time.sleep(4)
    for _ in range(20):
        sockets[second].sendto(b"x", (first.ip, PORT))
        time.sleep(0.25)
    arrived = len(drain(sockets[first]))
    said = lab.cloud.command(f"trace {second.port} {first.port} --udp {PORT}").stdout.strip().splitlines()[-1]
    return arrived < 20, f"{arrived} of 20 allowed datagrams arrived, and the trace says: {said.split()[0]}"


rig.main(case)
