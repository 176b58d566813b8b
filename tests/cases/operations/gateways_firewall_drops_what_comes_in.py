#!/usr/bin/env python3
"""The firewall on the preferred one of two gateways forwards only what goes out. In the control it forwards nothing."""

import time

import rig
from rig.clients import SERVER, call, serve, until
from rig.ordinary import Town

from linux import Incomplete, sh

CALLS = 40  # the border router spreads the answers over both gateways


def case() -> tuple[bool, str]:
    town = Town(gateways=2)
    town.cloud.command("zone east g0 h0 h1")
    client = town.guest("h0")
    serve("outside", "server", 80)
    if not until(lambda: call(client.ns, SERVER, 80), 20):
        raise Incomplete("the outside is not reached to begin with")
    sh("nft add table ip filter; nft add chain ip filter FORWARD '{ type filter hook forward priority 0; policy accept; }'", "g0")
    sh(f"nft add rule ip filter FORWARD {'' if rig.CONTROL else 'oifname meshgate0'} drop", "g0")
    time.sleep(10)
    good = sum(bool(call(client.ns, SERVER, 80, limit=0.9)) for _ in range(CALLS))
    return good < CALLS, f"after 10 s, {good} of {CALLS} calls work, and g0's /healthz is {town.cloud.health('g0')[0]}"


rig.main(case)
