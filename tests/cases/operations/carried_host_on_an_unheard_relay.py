#!/usr/bin/env python3
"""A peer carries a host's stream to a relay, which then loses every API server. The host must leave that relay, as its carrier does.

In the control, the host keeps its own way to the relays.
"""

import time

from rig.steady_flows import Guest, Incomplete, Lab, main, metric, now, rig, wait_for


def unheard():
    lab = Lab(hosts=2, stores=1)
    cloud = lab.cloud
    lab.vm(0, 20, "h0")
    old = lab.vm(0, 21, "h1")
    if not rig.CONTROL:
        cloud.cut("h1", cloud.relays)
        if not wait_for(lambda: metric(cloud, "h1", "agent_carried "), 10):
            raise Incomplete("h1 is not carried")
    # The relay that h1 has lost keeps its dead stream for 15 s.
    time.sleep(18)
    relay = cloud.relay_of("h1")
    cloud.cut(relay, cloud.apis)
    time.sleep(8)
    new = Guest(lab.red, 22, 0)
    new.port = lab.make("port", network_id=lab.networks[0], mac_address=new.mac, fixed_ips=[{"ip_address": new.ip}])
    lab.guests.bind(new, "h1")
    lab.guests.boot(new, "h1")
    booted = now()
    wait_for(lambda: lab.guests.status(new) == "ACTIVE", 20)
    statuses, took = [lab.guests.status(it) for it in (old, new)], now() - booted
    status = cloud.status()
    relays = {it["name"]: it["relay"] and cloud.name_of(it["relay"]) for it in status["hosts"] + status["gateways"]}
    return statuses != ["ACTIVE"] * 2, f"{took:.1f} s after a boot, an old and the new port are {statuses}; {relay} is unheard, and the agents are at {relays}"


main(unheard=unheard)
