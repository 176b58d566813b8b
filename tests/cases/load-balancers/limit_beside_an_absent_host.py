#!/usr/bin/env python3
"""A listener has a limit of 20, a monitor, a healthy member and no connection. With `previous`, all run MG_LAST.

The other member's host has died, and its VM is evacuated, as docs/load-balancers.md advises.

shut_down: that VM serves on its new host, and is then shut down. In the control it was moved from a healthy host.
stopped:   it was stopped all along, and so is not started. The control is the same.
"""

import time

from rig.balancers import Balancer, Server, dial, need
from rig.firewall import Lab, main, rig, spawn

LIMIT = 20


def evacuate(is_started):
    lab = Lab(hosts=3)
    client, members = lab.vm(0, 10, "h1"), [lab.vm(0, 20 + n, f"h{n}") for n in range(2)]
    for member in members:
        Server(member, 8080)
    balancer = Balancer(lab, "red", lab.networks[0], floating=False)
    service = balancer.serve(80, [it.ip for it in members], 8080, connection_limit=LIMIT)
    service.monitor()

    def await_states(*states):
        need(lambda: (service.status(0), service.status(1)) == states, f"the members are not {states}")
        time.sleep(3)

    def room():
        made = []
        for thread in [spawn(lambda: made.append(dial(client, balancer.vip, 80))) for _ in range(LIMIT)]:
            thread.join()
        return len([it.close() for it in made if it])

    await_states("ONLINE", "ONLINE")
    counts = [room()]
    time.sleep(1)
    lab.guests._remove_device(members[0], "h0")
    if not rig.CONTROL:
        lab.cloud.kill("h0")
    lab.guests.bind(members[0], "h2")
    if is_started:
        lab.guests.boot(members[0], "h2")
        Server(members[0], 8080)
        await_states("ONLINE", "ONLINE")
        counts.append(room())
        time.sleep(1)
        lab.guests._remove_device(members[0], "h2")
    await_states("ERROR", "ONLINE")
    for _ in range(2):
        time.sleep(3)
        active = service.stats()["active_connections"]
        counts.append(room())
    return counts[
        -1
    ] + active < LIMIT, f"of {LIMIT} calls at a time, {counts} opened; {active} were active before the last"


main(shut_down=lambda: evacuate(True), stopped=lambda: evacuate(False))
