#!/usr/bin/env python3
"""The store has no majority, and processes restart meanwhile. In the controls none restarts."""

import time

from rig import tools


def begin(*roles):
    lab = tools.Lab(stores=3)
    for name in lab.cloud.stores[1:]:
        lab.cloud.kill(name)
    for name in [] if tools.CONTROL else [it for role in roles for it in getattr(lab.cloud, role)]:
        lab.cloud.kill(name).end()
    time.sleep(12)
    return lab


def blame():
    lab = begin("relays")
    blamed = [it for it in lab.problems() if "not connected" in it]
    return blamed, f"status blames these: {blamed}"


def first():
    """Only the first API server restarts. A host is dead, as the second one knows."""
    lab = tools.Lab(stores=3)
    for name in [*lab.cloud.stores[1:], "h1"]:
        lab.cloud.kill(name)
    if not tools.CONTROL:
        lab.cloud.kill("a0").end()
    time.sleep(8)
    text = lab.cloud.command("status", check=False).stdout
    verdict = next(it for it in text.splitlines() if "is saved" in it)
    return "not connected: h1" not in text, f"status says {verdict!r}; it names h1: {'h1' in text}"


def query(*roles):
    lab = begin(*roles)
    replies = [
        lab.api.call("POST", "/meshgate/v1/hosts/h0/query", {"query": "versions"}, server=it) for it in lab.cloud.apis
    ]
    errors = [(it.status, it.body["NeutronError"]["message"]) for it in replies if not it.ok]
    return errors, f"a question to h0 gets these errors: {errors}"


def relays():
    return query("relays")


def servers():
    return query("apis")


def both():
    return query("relays", "apis")


tools.play(blame, first, relays, servers, both)
