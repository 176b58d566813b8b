#!/usr/bin/env python3
"""A floating IP is given to another VM while the relays do not reach the store, so the first VM goes on using it.

In the control nothing is cut.
"""

import time

from rig import tools
from rig.tools import CONTROL, OUTSIDE, Lab, require, send


def case():
    lab = Lab()
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24", lab.router("red"))
    first, second = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    floating = lab.floating("red", first.port)
    public = floating["floating_ip_address"]

    def sends_from_it(guest):
        return any(source == public for source, _ in send(guest, OUTSIDE))

    require(lambda: sends_from_it(first), "traffic from the floating IP")
    if not CONTROL:
        cloud.cut("s0", cloud.relays)
    lab.edit("floatingip", floating["id"], "red", port_id=second.port)
    time.sleep(10)
    at, senders = int(time.time()), [it.server for it in (first, second) if sends_from_it(it)]
    cloud.heal()
    time.sleep(6)
    whois = lab.ask(f"whois {public} --at {at}")
    named = [it["device_id"] for it in whois["holders"]]
    is_wrong = whois["certain"] and not set(senders) <= set(named)
    return is_wrong, f"server {senders} sent from {public}; whois names {named}; certain: {whois['certain']}"


tools.main(case)
