#!/usr/bin/env python3
"""A port is bound to a host whose libvirt lacks the hook, while that host's agent or its relay restarts. The control restarts neither.

agent|relay
"""

import collections
import time

from rig.networks import ARGUMENTS, Incomplete, Lab, now, rig, sh, wait_for


def case():
    lab = Lab()
    port = lab.port("red", lab.red.networks[0])

    def bind():
        reply = lab.api.call("PUT", f"/ports/{port.port}", {"port": {"binding:host_id": "h0"}})
        if reply.ok:
            lab.edit(port, "admin", **{"binding:host_id": ""})
        return reply.status

    sh("mkdir -p /run/libvirt/qemu; printf 1 > /run/libvirt/qemu/driver.pid")  # in the sandbox's own /run
    if not wait_for(lambda: bind() == 409, 15, 0.3):
        raise Incomplete("the hook is not missed")
    time.sleep(2)
    statuses = collections.Counter()
    for _ in range(4):
        if not rig.CONTROL:
            lab.cloud.kill("h0" if "agent" in ARGUMENTS else lab.cloud.relay_of("h0"))
        for _ in range(2):
            end = now() + 1
            while now() < end:
                statuses[bind()] += 1
                time.sleep(0.01)
            lab.cloud.heal()
    return statuses[200], f"bindings got {dict(statuses)}"


rig.main(case)
