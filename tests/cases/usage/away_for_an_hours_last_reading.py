#!/usr/bin/env python3
"""A host, or the billing server, is away for the few seconds of an hour's last reading. In the controls neither is."""

import datetime
import time

from rig import tools

from cloud import Cloud

LEAD_S = 25


def bill(fault):
    end = (int(time.time()) // 3600 + 2) * 3600
    ahead, build = end - LEAD_S - int(time.time()), Cloud.build

    def with_clocks(cloud):
        for name in cloud.apis:
            cloud.nodes[name].clock = f"+{ahead}"
        build(cloud)

    def sleep_until(second):
        if (left := end + second - ahead - time.time()) < 0:
            raise tools.Incomplete("the cloud was too slow")
        time.sleep(left)

    Cloud.build = with_clocks
    lab = tools.Lab()
    network = lab.network("red", "172.20.1.0/24")
    source, sink = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    sleep_until(-10)
    sent = 1000 * len(tools.send(source, sink))
    sleep_until(-3)
    away = None if tools.CONTROL else fault(lab.cloud)
    sleep_until(1)
    if away:
        away.end()
    sleep_until(8)
    since, until = (f"{datetime.datetime.fromtimestamp(it, datetime.UTC):%Y-%m-%dT%H:%MZ}" for it in (end - 3600, end))
    first, second = lab.ask(f"usage --from {since} --to {until}"), lab.ask(f"usage --from {until}")
    own, later = (sum(row["inside"]["sent_bytes"] for row in it["rows"]) for it in (first, second))
    named = [it[key] for it in (first, second) for key in ("gaps", "silent_hosts") if it[key]]
    return own < sent and not named, f"of {sent} bytes, their hour has {own} and the next {later}; both name {named}"


def host():
    return bill(lambda cloud: cloud.kill("h0"))


def server():
    return bill(lambda cloud: cloud.kill("a0"))


tools.play(host, server)
