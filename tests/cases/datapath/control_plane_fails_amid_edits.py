#!/usr/bin/env python3
"""The control plane fails amid edits that one host misses. No flow may stop, also while agents restart.

The first argument is what fails: relays or store. Agents that are named run MG_LAST. In the control, no host misses an edit.
With `quiet`, h1's VMs send nothing, so it shows no version unasked, and the edit that it misses takes no permission away.
"""

import time

from rig.steady_flows import ARGUMENTS, LAST, WORKERS, Lab, Pump, calls, guest_of, listening, main, now, restart, rig


def outage(failing):
    lab, pump = Lab(hosts=2, stores=1, flags={"host": WORKERS}), Pump(tick=0.03)
    cloud, outside = lab.cloud, lab.guests.outside
    for name in set(ARGUMENTS) & set(cloud.agents):
        restart(cloud, name, LAST)
    lab.edit("network", lab.networks[0], "admin", shared=True)
    a, b, green = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1"), guest_of(lab, "green", 22, "h1")
    public, spare = lab.floating_ip(b), lab.group()
    rules = [lab.rule(spare, "udp", 100 + n) for n in range(2)]
    ways = {"a-b": (a, b, None), "b-a": (b, a, None), "a-green": (a, green, None), "green-a": (green, a, None), "outside-b": (outside, b, public)}
    is_quiet = "quiet" in ARGUMENTS
    if is_quiet:
        ways = {name: ways[name] for name in ("a-b", "outside-b")}
    for n, (name, (client, server, to)) in enumerate(ways.items()):
        if not is_quiet:
            pump.udp(name, client, server, 5000 + n, to=to)
        pump.udp(f"{name} one way", client, server, 5100 + n, to=to, one_way=True)
        pump.udp(f"{name} one way, full", client, server, 5200 + n, to=to, one_way=True, size=1342)
    pump.require()
    lab.delete("security_group_rule", rules[0])
    lab.settle()
    time.sleep(3)
    start = now()
    if not rig.CONTROL:
        cloud.deafen("h1", cloud.relays)
    if is_quiet:
        lab.make("port", network_id=lab.networks[1])
    else:
        lab.delete("security_group_rule", rules[1])
    time.sleep(0.2)
    for name in getattr(cloud, failing):
        cloud.kill(name)
    found = {}

    def look(step, start):
        time.sleep(6)
        gaps = {it.name: gap for it in pump.flows if (gap := it.gap(start, now() - 0.3)) > 1.5}
        for name, (client, server, to) in ways.items() if not is_quiet else ():
            with listening(server, server.ip, 80):
                gaps |= {f"{name} new": 0} if calls(client, client.calls_from, (to or server.ip, 80), 2) == 0 else {}
        print(step, gaps, {it: lab.drops(it) for it in cloud.agents}, flush=True)
        found.update({step: gaps} if gaps else {})

    look("outage", start)
    for name in cloud.agents:
        cloud.kill(name).end()
        time.sleep(1.5)
        look(f"restart of {name}", now())
    doubles = sum(it.doubles() + it.strays for it in pump.flows)
    return bool(found or doubles), f"flows that stopped: {found}; {doubles} doubled or astray"


main(relays=lambda: outage("relays"), store=lambda: outage("stores"))
