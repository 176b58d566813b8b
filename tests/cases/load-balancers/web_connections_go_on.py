#!/usr/bin/env python3
"""A listener's open WebSockets must outlive a request to the API. In each control that request only renames the listener."""

import time
from collections import Counter

from rig import play
from rig.web import CONTROL, FORWARDED, OWNER, Site, http, pool

import webs
from linux import Incomplete


def outlive(headers: dict[str, str], path: str, who: str, **body: object) -> tuple[bool, str]:
    site = Site()
    network = site.dual(1)
    made = site.tree(network, http(pool(site.member(network, "h0", "shop")), insert_headers=headers))
    if bool(site.proxies(made)) != bool(headers):
        raise Incomplete(f"it begins with {len(site.proxies(made))} proxies")
    sockets = [webs.Browser("outside", made["public"], limit=5).upgrade() for _ in range(4)]
    if CONTROL:
        path, who, body = "listeners/{listener}", OWNER, {"listener": {"name": "renamed"}}
    site.edit(made, "PUT", path.format(balancer=made["id"], listener=made["listeners"][0]["id"]), who, **body)
    time.sleep(5)
    fates = Counter(it.echoes() for it in sockets)
    return fates["yes"] < len(sockets), f"whether {len(sockets)} WebSockets still echo: {dict(fates)}"


def first_feature() -> tuple[bool, str]:
    """The listener gets a header, which needs proxies."""
    return outlive({}, "listeners/{listener}", OWNER, listener={"insert_headers": FORWARDED})


def failover() -> tuple[bool, str]:
    """An admin fails the load balancer over."""
    return outlive(FORWARDED, "loadbalancers/{balancer}/failover", "admin")


play(first_feature, failover)
