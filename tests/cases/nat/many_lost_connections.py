#!/usr/bin/env python3
"""LM2: a busy server is evacuated, and thousands of its clients never get their reset.

A client VM has 18,000 TCP connections to a server VM, and asks on each every 6 s, with Linux's own backing off.
Its host then dies, and it boots on another. At 1,000 resets a second, 18 s would do for all.

    many_lost_connections.py [control] [seconds=N]     the control asks every 24 s, so that fewer connections are found lost at once
"""
import time

from rig.crowds import Counters, Crowd, option, plain_tcp, rig, serve, world


def case():
    it = world(hosts=3, gateways=1)
    client, server = it.guests.create(it.red, 20, "h0"), it.guests.create(it.red, 21, "h1")
    it.guests.wait_until_active(client, server)
    plain_tcp(client.ns, server.ns)
    count = option("count", 18000)
    serve(server.ns, count)
    crowd = Crowd(client.ns, "tcp", count, option("gap", 24000 if rig.CONTROL else 6000), ip=server.ip, per_s=3000).settle()
    counters = Counters(it.cloud, "h2")
    it.cloud.kill("h1")
    it.guests.bind(server, "h2")
    it.guests.boot(server, "h2")
    began, ended, limit = time.monotonic(), 0, option("seconds", 70)
    while ended < count and time.monotonic() < began + limit:
        time.sleep(5)
        ended += crowd.look()["ended"]
        host = counters.news()["h2"]
        print(f"{time.monotonic() - began:3.0f} s: {ended} are reset; {host.get('no_flow', 0)} more segments, {host.get('resets_sent', 0)} more resets", flush=True)
    return count - ended > count / 50, f"{count - ended} of {count} lost connections still hang after {time.monotonic() - began:.0f} s"


rig.main(case)
