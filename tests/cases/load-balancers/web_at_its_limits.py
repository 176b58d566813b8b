#!/usr/bin/env python3
"""Load balancers that are large, but within the manual's limits."""

import pathlib
import sys
import time

from rig import sites
from rig.sites import CONTROL, LBAAS, OWNER, App, Site, browser, http, lab, monitor, pool, rule

import webs


def outcome(site: Site, made: dict) -> str:
    began = lab.now()
    got = lab.until(lambda: (it := webs.status(site.api, made["id"])) in ("ACTIVE", "ERROR") and it, 50)
    return f"{got or 'pending'} after {lab.now() - began:.0f} s"


def policies() -> tuple[bool, str]:
    """One listener sends each of 256 sites to a pool. The control has 100 sites."""
    site = Site(hosts=2)
    network = site.dual(1)
    guest, count = site.guest(network, "h0"), 100 if CONTROL else 256
    App(guest, "one")
    listed = [{"action": "REDIRECT_TO_POOL", "redirect_pool": {"name": "pages"}, "rules": [rule("HOST_NAME", f"site{it}.example", "EQUAL_TO")]} for it in range(count)]
    made = site.balancer(network, pools=[pool(guest)], listeners=[http({"name": "pages"}, l7policies=listed)])
    site.check("its status", (got := outcome(site, made)).startswith("ACTIVE"), got)
    site.applied()
    site.check("a request", (answer := browser(made, limit=5).get()).status == 200, answer)
    return site.verdict(f"{count} policies are served")


def failed() -> tuple[bool, str]:
    """HTTP and HTTPS share a pool, of which 200 members fail their monitor. The certificate is then renewed. In the control 20 fail."""
    site = Site(hosts=2)
    network, old, new = site.dual(1), site.barbican.certify("shop.example"), site.barbican.certify("shop.example")
    guest, count = site.guest(network, "h0"), 20 if CONTROL else 200
    App(guest, "one")
    pages = pool(members=[{"address": guest.ip, "protocol_port": 8080 + it} for it in range(count + 1)], healthmonitor=monitor(delay=5))
    made = site.tree(network, sites.https({"name": "pages"}, old), http({"name": "pages"}), pools=[pages])
    sites.must_see("the failures", lambda: sites.shown(site, made).count("ERROR") == count)
    time.sleep(3)
    secure = next(it["id"] for it in site.edit(made, "GET", "listeners") if it["protocol_port"] == 443)
    site.api.must("PUT", f"{LBAAS}/listeners/{secure}", {"listener": {"default_tls_container_ref": new.reference}}, OWNER)
    site.check("its status", (got := outcome(site, made)).startswith("ACTIVE"), got)
    site.check("a request that trusts the new certificate", (answer := browser(made, webs.trusting(new), limit=5).get()).status == 200, answer)
    return site.verdict("the certificate is renewed")


def undeletable() -> tuple[bool, str]:
    """A pool of 2,000 members is replaced six times within its listener's timeout of an hour. The control replaces it once."""
    site = Site(hosts=2)
    site.api.must("PUT", f"/quotas/{OWNER}", {"quota": {"write_rate_percent": -1}})
    network = site.dual(1)
    guest = site.guest(network, "h0")
    made = site.tree(network, http(pool(healthmonitor=monitor(delay=3600)), timeout_client_data=3_600_000))
    for turn in range(1 if CONTROL else 6):
        listed = [{"address": guest.ip, "protocol_port": 10_000 + 2_000 * turn + it, "monitor_port": 30_000 + 2_000 * turn + it} for it in range(2_000)]
        reply = site.api.insist("PUT", f"{LBAAS}/pools/{made['pools'][0]['id']}/members", {"members": listed}, OWNER)
        if not reply.ok and not turn:
            raise lab.Incomplete(f"the first batch got {reply.status}")
    paths = [f"loadbalancers/{made['id']}?cascade=true", f"listeners/{made['listeners'][0]['id']}"]
    replies = [site.api.insist("DELETE", f"{LBAAS}/{it}", who=OWNER, limit=40) for it in paths]
    site.check("deleting the balancer, and then its listener", replies[0].ok, [(it.status, it.body and it.body["faultstring"]) for it in replies])
    return site.verdict("it is deleted")


def exhausted() -> tuple[bool, str]:
    """As `undeletable`, nine times. With the word `limited`, the project keeps its rate of writes, which takes minutes."""
    site = Site(hosts=2)
    if "limited" not in sys.argv:
        site.api.must("PUT", f"/quotas/{OWNER}", {"quota": {"write_rate_percent": -1}})
    network = site.dual(1)
    guest = site.guest(network, "h0")
    made = site.tree(network, http(pool(healthmonitor=monitor(delay=3600)), timeout_client_data=3_600_000))
    for turn in range(2 if CONTROL else 9):
        listed = [{"address": guest.ip, "protocol_port": 10_000 + 2_000 * turn + it, "monitor_port": 30_000 + 2_000 * turn + it} for it in range(2_000)]
        while (reply := site.api.call("PUT", f"{LBAAS}/pools/{made['pools'][0]['id']}/members", {"members": listed}, OWNER, "a0", timeout=20)).status == 429:
            time.sleep(1)
        print(f"{lab.now():7.2f} turn {turn}: {reply.status}", flush=True)
        time.sleep(2)
    stat = pathlib.Path(f"/proc/{site.cloud.nodes['a0'].process.pid}/stat")
    time.sleep(20)
    others = [site.api.call("POST", "/networks", {"network": {}}, it, "a0").status for it in ("red", "green", "blue")]
    own = site.api.judged("POST", "/networks", {"network": {}}, OWNER, "a0").status
    before = sum(map(int, stat.read_text().split()[13:15]))
    time.sleep(5)
    busy = (sum(map(int, stat.read_text().split()[13:15])) - before) // 5
    site.check("the last request", reply.status and busy < 50, f"it got {reply.status or 'no answer'}; afterwards that API server uses {busy}% of a core, the project's writes get {own}, and others' {others}")
    return site.verdict(f"it got {reply.status}, and the API server is idle")


sites.play(policies, failed, undeletable, exhausted)
