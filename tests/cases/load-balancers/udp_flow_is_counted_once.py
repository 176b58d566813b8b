#!/usr/bin/env python3
"""Four UDP sockets use a listener with a limit of 8. Their member's agent is paused, so they change members, and then it runs again.

They are still four, so four more must get in. In the control the member fails its monitor while its agent runs.
"""

from rig.balancers import need, rig, settle
from rig.udp_members import Flow, Lab, talk


def case():
    lab = Lab(hosts=3, gateways=1)
    client, first, second = lab.vms("h0", "h1", "h2")
    for guest in (first, second):
        lab.serve(guest, 5000)
    balancer = lab.balancer()
    service = balancer.serve(80, [first.ip], 5000, "UDP", connection_limit=8)
    service.add(second.ip, 5000, backup=True)
    service.monitor("UDP-CONNECT")
    settle()
    flows = [Flow(lab, client, balancer.vip, 80) for _ in range(4)]
    talk(flows, 1)
    if rig.CONTROL:
        lab.stop(first.name, 5000)
        need(lambda: service.status(0) == "ERROR", "the member passes its monitor")
    else:
        lab.cloud.pause("h1")
    talk(flows, 8)
    need(lambda: all(it.members() == [first.name, second.name] for it in flows), "the flows did not change members", 0)
    if rig.CONTROL:
        lab.serve(first, 5000)
    lab.cloud.heal()
    talk(flows, 10)
    active = service.stats()["active_connections"]
    more = [Flow(lab, client, balancer.vip, 80) for _ in range(4)]
    talk(flows + more, 20)
    opened = sum(bool(it.answers) for it in more)
    return (
        opened < 4 or active != 4,
        f"4 sockets count as {active} active connections, and {opened} of 4 more get in within 20 s",
    )


rig.main(case)
