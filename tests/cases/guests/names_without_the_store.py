#!/usr/bin/env python3
"""A project's names do not resolve once the relays have restarted while the store is down."""
import time

from rig.plain import Incomplete, Lab, now, open_socket, rig, wait_for

from guest_services import require_sandbox, resolve


def case():
    lab = Lab(hosts=2, proxy=True, stores=3)
    require_sandbox()
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24")
    for host in cloud.hosts:
        lab.start_proxy(host)
    guests = [lab.vm("red", network, host, dns_name=f"vm-{host}") for host in cloud.hosts]
    def answers(guest):
        return resolve(open_socket(guest.ns), "vm-h1", 0.25) == guests[1].ip
    if not wait_for(lambda: all(map(answers, guests)), 10):
        raise Incomplete("no answer before the fault")
    for name in cloud.stores:
        cloud.kill(name)
    time.sleep(3)
    if not rig.CONTROL:
        for fault in [cloud.kill(name) for name in cloud.relays]:
            fault.end()
    last, longest, end = dict.fromkeys(guests, now()), dict.fromkeys(guests, 0), now() + 20
    while now() < end:
        for guest in guests:
            last[guest] = now() if answers(guest) else last[guest]
            longest[guest] = max(longest[guest], now() - last[guest])
        time.sleep(0.05)
    return max(longest.values()) > 3, f"in 20 s, the two hosts' resolvers were silent for up to {[round(it, 1) for it in longest.values()]} s"


rig.main(case)
