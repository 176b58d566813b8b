#!/usr/bin/env python3
"""Everyday edits of a load balancer's parts."""

import itertools
import os
import signal
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler

from rig import sites
from rig.sites import CONTROL, LBAAS, OWNER, App, Site, browser, http, lab, pool, rule, web

import webs


def port() -> tuple[bool, str]:
    """A new listener has a number that a proxy's connection to a member has as its source port. The control's number is 8000."""
    site = Site(hosts=2)
    network = site.dual(1)
    made = site.tree(network, http(pool(site.member(network, "h0", "one")), timeout_client_data=600_000, timeout_member_data=600_000))
    sockets = [browser(made).upgrade() for _ in range(20)]
    first = lab.sh(f"nsenter -t {site.web.pids('h1')[0]} -n ss -Htn dst {made['vip']}").split()[3]
    number = 8000 if CONTROL else int(first.rpartition(":")[2])
    site.lbaas(OWNER, "listener", loadbalancer_id=made["id"], protocol="HTTP", protocol_port=number, insert_headers=web.FORWARDED, default_pool_id=made["pools"][0]["id"])
    lab.wait_for(lambda: webs.status(site.api, made["id"]) == "ACTIVE", 15)
    site.applied()
    answers = Counter(browser(made, port=number, limit=3).get().status for _ in range(20))
    site.check(f"a listener on {number}", (got := webs.status(site.api, made["id"])) == "ACTIVE" and set(answers) == {200}, f"{got}, answers {dict(answers)}")
    return site.verdict(f"it is served beside {len(sockets)} WebSockets")


def used() -> tuple[bool, str]:
    """A pool is deleted while a policy sends /api to it. The control deletes the policy first."""
    site = Site(hosts=2)
    network = site.dual(1)
    app = App(site.guest(network, "h0"), "one")
    made = site.tree(network, http(pool(app), l7policies=[{"action": "REDIRECT_TO_POOL", "redirect_pool": pool(app, name="api"), "rules": [rule("PATH", "/api")]}]))
    policy = site.edit(made, "GET", "l7policies")[0]
    if CONTROL:
        site.edit(made, "DELETE", f"l7policies/{policy['id']}")
    reply = site.api.judged("DELETE", f"{LBAAS}/pools/{policy['redirect_pool_id']}", who=OWNER)
    site.settle(made)
    saw = f"{reply.status}, /api gets {browser(made).get('/api').status}, and the policies are {[it['action'] for it in site.edit(made, 'GET', 'l7policies')]}"
    site.check("the deletion", reply.status == (204 if CONTROL else 409), saw)
    return site.verdict(saw)


def listed() -> tuple[bool, str]:
    """The request that openstacksdk's `l7_rules(policy)` sends. The control leaves its query out."""
    site = Site(hosts=2)
    made = site.tree(site.dual(1), http(pool(), l7policies=[{"action": "REJECT", "rules": [rule("PATH", "/admin")]}]))
    policy = site.edit(made, "GET", "l7policies")[0]["id"]
    reply = site.api.judged("GET", f"{LBAAS}/l7policies/{policy}/rules" + f"?l7policy_id={policy}" * (not CONTROL), who=OWNER)
    site.check("a policy's rules", reply.ok and len(reply.body["rules"]) == 1, (reply.status, reply.body))
    return site.verdict("they are listed")


def frozen() -> tuple[bool, str]:
    """Barbican hangs just after it has let a renewal be admitted, and one HAProxy freezes. In the control Barbican answers."""
    site = Site(hosts=2)
    network, old, new = site.dual(1), site.barbican.certify("shop.example"), site.barbican.certify("shop.example")
    made = site.tree(network, sites.https(pool(App(site.guest(network, "h0"), "one")), old))
    send, calls = BaseHTTPRequestHandler.send_response, itertools.count()

    def answer_once(handler: BaseHTTPRequestHandler, code: int, message: str | None = None) -> None:
        time.sleep(600 if next(calls) and not CONTROL else 0)
        send(handler, code, message)

    BaseHTTPRequestHandler.send_response = answer_once
    site.api.must("PUT", f"{LBAAS}/listeners/{made['listeners'][0]['id']}", {"listener": {"default_tls_container_ref": new.reference}}, OWNER)
    time.sleep(3)
    os.kill(pid := site.web.pids("h1")[0], signal.SIGSTOP)
    began = lab.now()
    site.check("a frozen HAProxy is replaced", lab.wait_for(lambda: pid not in site.web.pids("h1"), 60, 1), f"waited {lab.now() - began:.0f} s")
    return site.verdict("it is replaced")


sites.play(port, used, listed, frozen)
