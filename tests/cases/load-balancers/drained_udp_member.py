#!/usr/bin/env python3
"""A UDP member is drained, or its pool's primary comes back. It must get no new connection then.

    expired    sockets on the outside send one-way datagrams, as syslog does, and rest until their connections have timed out
    answered   the same with answers, and a rest of 185 s
    backup     as the first, but the member is a backup whose primary has come back
    refused    sockets knock at a full listener from before the drain, and its limit is then raised

In the control, new sockets send the last datagrams.
"""
import sys
import time

from rig.balancers import need, now, rig, settle
from rig.udp_members import Flow, Lab, talk

MODE = sys.argv[1]


def case():
    lab = Lab(hosts=3, gateways=2)
    client, old, new = lab.vms("h0", "h1", "h2")
    balancer = lab.balancer()
    service = balancer.serve(514, [], 514, "UDP", connection_limit=1 if MODE == "refused" else -1)
    service.members = [service.add(it, 514, backup=MODE == "backup") for it in (old.ip, old.ip6)]
    for guest in (old, new):
        lab.serve(guest, 514)
    settle()
    ways = [(lab.outside, balancer.public), (lab.outside, balancer.vip6)]
    if MODE == "refused":
        ways += [(client, balancer.vip), (client, balancer.vip6)]
        talk([Flow(lab, client, balancer.vip, 514)], 1)
    flows, answer = [Flow(lab, *way, 514) for way in ways for _ in range(4)], int(MODE in ("answered", "refused"))
    talk(flows, 2, answer=answer)
    rested = now()
    need(lambda: all(bool(it.arrivals) != (MODE == "refused") for it in flows), "the first datagrams went wrong", 1)
    for number, address in enumerate((new.ip, new.ip6)):
        service.add(address, 514)
        if MODE != "backup":
            service.set_member(number, weight=0)
    settle()
    if MODE == "refused":
        service.set_listener(connection_limit=100)
        settle()
    else:
        time.sleep(rested + (185 if answer else 35) - now())
        need(lambda: service.stats()["active_connections"] == 0, "the connections have not timed out")
    before, began = service.stats(), now()
    if rig.CONTROL:
        flows = [Flow(lab, it.client, it.address, 514) for it in flows]
    talk(flows, 2, answer=answer)
    need(lambda: all(it.members(began) for it in flows), "the last datagrams did not arrive", 1)
    wrong = [it for it in flows if old.name in it.members(began)]
    opened = service.stats()["total_connections"] - before["total_connections"]
    return wrong, (f"with {before['active_connections']} active, {len(flows)} sockets open {opened} new connections, "
                   f"of which {len(wrong)} reach the {'backup beside a working primary' if MODE == 'backup' else 'member of weight 0'}")


rig.main(case)
