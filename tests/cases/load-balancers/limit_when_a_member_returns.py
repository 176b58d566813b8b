#!/usr/bin/env python3
"""Four idle TCP connections fill a limit of 4. Their member is away while four others open, and then the first four come back.

Only four may work then.

    rebound     beside its dead agent its port is bound to another host, where no guest comes, and then back
    restore     it is set down beside its dead agent, and a restore undoes that
    address     its port gets another address, and a restore undoes that
    recreated   it is deleted beside its dead agent, and made again
    restart     the pool's only member is migrated off a paused host, and its new agent restarts before that host wakes

In the controls, the port stays bound, the edit is undone through the API, or the agent does not restart.
"""

import concurrent.futures
import sys
import time

from rig.routed_members import Lab, Server, ask, dial, need, rig, settle

LIMIT, MODE = 4, sys.argv[1]


def case():
    lab = Lab(hosts=4, gateways=1)
    cloud, guests = lab.cloud, lab.guests
    client, first, second = lab.vms("h0", "h1", "h2")
    for guest in (first, second):
        Server(guest, 9000)
    balancer = lab.balancer()
    service = balancer.serve(80, [first.ip], 9000, connection_limit=LIMIT)
    settle()
    old = [dial(client, balancer.vip, 80, timeout=8) for _ in range(LIMIT)]
    need(lambda: all(map(ask, old)), "no traffic at the start", 0)
    if MODE != "restart":
        service.add(second.ip, 9000)
        service.set_member(0, weight=0)
    settle()

    def give(address):
        lab.api.must("PUT", f"/ports/{first.port}", {"port": {"fixed_ips": [{"ip_address": address}]}})

    cloud.backup()
    if MODE == "restart":
        cloud.pause("h1")
        guests.move(first, "h3", "bound first")
    elif MODE == "address":
        give("192.168.0.222")
    else:
        if "alive" not in sys.argv:
            cloud.kill("h1")
        if MODE == "restore":
            service.set_member(0, admin_state_up=False)
        elif MODE == "recreated":
            service.request("DELETE", f"pools/{service.pool}/members/{service.members[0]}")
        elif not rig.CONTROL:
            guests.bind(first, "h3")
    time.sleep(4.5)
    with concurrent.futures.ThreadPoolExecutor(2 * LIMIT) as threads:
        new = list(threads.map(lambda _: dial(client, balancer.vip, 80, timeout=5), range(LIMIT)))
        opened = sum(map(bool, threads.map(ask, new)))
        if MODE == "rebound":
            guests.bind(first, "h1")
        elif MODE == "recreated":
            service.add(first.ip, 9000)
        elif MODE == "restart":
            if not rig.CONTROL:
                cloud.kill("h3").end()
        elif not rig.CONTROL:
            cloud.restore(1000)
        elif MODE == "restore":
            service.set_member(0, admin_state_up=True)
        else:
            give(first.ip)
        settle()
        cloud.heal()
        settle()
        settle()
        working = sum(map(bool, threads.map(ask, old + new)))
    active = service.stats()["active_connections"]
    return (
        working > LIMIT,
        f"under a limit of {LIMIT}, {opened} opened meanwhile, {working} work at once, and active_connections is {active}",
    )


rig.main(case)
