#!/usr/bin/env python3
"""Four idle TCP connections fill a limit of 4. Their member leaves, four others open at a second member, and the first comes back.

Only four may work then.

    address    its port gets another address, and then its own again
    unbound    its port is unbound, and bound to the same host again
    down       it is set down beside its dead agent, as the guide says, and up again before that agent returns

In the control it is set down and up while its agent runs.
"""

import concurrent.futures
import sys

from rig.balancers import Server, ask, dial, need, rig, settle
from rig.udp_members import Lab

LIMIT, MODE = 4, "control" if rig.CONTROL else sys.argv[1]


def case():
    lab = Lab(hosts=3, gateways=1)
    client, first, second = lab.vms("h0", "h1", "h2")
    for guest in (first, second):
        Server(guest, 9000)
    balancer = lab.balancer()
    service = balancer.serve(80, [first.ip], 9000, connection_limit=LIMIT)
    settle()
    old = [dial(client, balancer.vip, 80, timeout=8) for _ in range(LIMIT)]
    need(lambda: all(map(ask, old)), "no traffic at the start", 0)
    service.add(second.ip, 9000)
    service.set_member(0, weight=0)
    settle()

    def turn(there):
        edits = {
            "address": {"fixed_ips": [{"ip_address": first.ip if there else "192.168.0.222"}]},
            "unbound": {"binding:host_id": "h1" if there else ""},
        }
        if MODE in edits:
            lab.api.must("PUT", f"/ports/{first.port}", {"port": edits[MODE]})
        else:
            service.set_member(0, admin_state_up=there)
        settle()

    if MODE == "down":
        lab.cloud.kill("h1")
    turn(False)
    new = [dial(client, balancer.vip, 80, timeout=8) for _ in range(LIMIT)]
    turn(True)
    lab.cloud.heal()
    settle()
    with concurrent.futures.ThreadPoolExecutor(2 * LIMIT) as threads:
        working = sum(map(bool, threads.map(ask, old + new)))
    return (
        working > LIMIT,
        f"under a limit of {LIMIT}, {working} connections work at once, and active_connections is {service.stats()['active_connections']}",
    )


rig.main(case)
