#!/usr/bin/env python3
"""Monitors that the proxies run."""

import time
from collections import Counter

from rig import sites
from rig.sites import CONTROL, LBAAS, OWNER, App, Crowd, Site, browser, http, https, lab, monitor, pool

import webs


def beside(is_tls: bool) -> tuple[bool, str]:
    """A member serves its pool's protocol on 8080, and plain HTTP for checks on its `monitor_port`. The control's pool is plain."""
    site = Site(hosts=2)
    network, shop = site.dual(1), site.barbican.certify("shop.example")
    guest = site.guest(network, "h0")
    App(guest, "node", certificate=shop if is_tls and not CONTROL else None, takes_preamble=True)
    checked = App(guest, "health", 8081)
    more = {} if CONTROL else {"tls_enabled": True} if is_tls else {"protocol": "PROXY"}
    listed = [{"address": guest.ip, "protocol_port": 8080, "monitor_port": 8081}]
    made = site.tree(network, http(pool(members=listed, healthmonitor=monitor(), **more)))
    sites.must_see("two checks", lambda: len(checked.log) >= 2)
    time.sleep(3)
    answers = Counter(browser(made).get().status for _ in range(10))
    saw = f"the member is {sites.shown(site, made)[0]}, answers {dict(answers)}, and its monitor_port read {checked.log[-1][1]}"
    site.check("a member that is well", set(answers) == {200} and sites.shown(site, made) == ["ONLINE"], saw)
    return site.verdict(saw)


def preamble() -> tuple[bool, str]:
    return beside(False)


def encrypted() -> tuple[bool, str]:
    return beside(True)


def weight() -> tuple[bool, str]:
    """A member has failed its monitor, and its weight is edited. The control edits the other's."""
    site = Site(hosts=2)
    network = site.dual(1)
    good, bad = App(site.guest(network, "h0"), "good"), App(site.guest(network, "h1"), "bad")
    bad.well = False
    made = site.tree(network, http(pool(good, bad, healthmonitor=monitor())))
    sites.must_see("the member in ERROR", lambda: sites.shown(site, made) == ["ERROR", "ONLINE"])
    time.sleep(5)
    path = f"pools/{made['pools'][0]['id']}/members/{sites.members(site, made)[(good if CONTROL else bad).ip, 8080]['id']}"
    began, crowd = lab.now(), Crowd("outside", made["public"], keeps=(False,) * 6)
    for number in range(2, 6):
        site.edit(made, "PUT", path, member={"weight": number})
        time.sleep(2)
    seen = Counter(it[2].status for it in crowd.take())
    site.check("requests at the member in ERROR", not bad.requests(began), f"{len(bad.requests(began))} in 4 edits; answers {dict(seen)}")
    return site.verdict(f"none of {seen.total()} requests went to the failed member")


def blip() -> tuple[bool, str]:
    """Checks fail for 2 s, and it takes 5 in a row, 5 s apart, to put the member out. An edit comes in those 2 s, but not in the control."""
    site = Site(hosts=2)
    network = site.dual(1)
    app = App(site.guest(network, "h0"), "one")
    made = site.tree(network, http(pool(app, healthmonitor=monitor(delay=5, max_retries=3, max_retries_down=5))))
    sites.must_see("the member ONLINE", lambda: sites.shown(site, made) == ["ONLINE"])
    time.sleep(7)
    began, crowd, app.health = lab.now(), Crowd("outside", made["public"]), False
    if not CONTROL:
        site.edit(made, "PUT", f"listeners/{made['listeners'][0]['id']}", listener={"timeout_member_data": 60_000})
    time.sleep(6 if CONTROL else 2)
    app.health = True
    time.sleep(18)
    failed = [it[0] for it in crowd.take() if it[2].status != 200]
    checks = sum(it[0] >= began and it[2] == 500 for it in app.log)
    site.check("failed requests", not failed, f"{len(failed)} over {max(failed, default=0) - min(failed, default=0):.1f} s, after {checks} failed checks of two proxies together")
    return site.verdict(f"no request failed, after {checks} failed checks")


def lose_secret(site: Site, made: dict) -> None:
    """The listener gets a certificate that is deleted before the proxies have fetched it."""
    second = site.barbican.certify("shop.example")
    for host in (marked := sites.places(site, made)):
        site.web.kill(host)
    site.api.must("PUT", f"{LBAAS}/listeners/{made['listeners'][0]['id']}", {"listener": {"default_tls_container_ref": second.reference}}, OWNER)
    del site.barbican.secrets[second.reference.rsplit("/", 1)[1]]
    for host in marked:
        site.web.start(host)
    sites.must_see("ERROR", lambda: webs.status(site.api, made["id"]) == "ERROR")


def statuses(site: Site, made: dict) -> tuple[str, str, str]:
    tree = site.api.must("GET", f"{LBAAS}/loadbalancers/{made['id']}/status")["statuses"]["loadbalancer"]
    pages = tree["listeners"][0]["pools"][0]
    return tree["operating_status"], pages["operating_status"], pages["members"][0]["operating_status"]


def edited() -> tuple[bool, str]:
    """The only member fails every check. Statuses are read during ten edits of the listener. The control edits only its name."""
    site = Site(hosts=2)
    network = site.dual(1)
    app = App(site.guest(network, "h0"), "one")
    app.well = False
    made = site.tree(network, http(pool(app, healthmonitor=monitor())))
    sites.must_see("ERROR", lambda: statuses(site, made) == ("ERROR",) * 3)
    time.sleep(3)
    seen = Counter[tuple[str, str, str]]()
    for number in range(10):
        edit = {"name": str(number)} if CONTROL else {"timeout_member_data": 60_000 + number}
        site.api.must("PUT", f"{LBAAS}/listeners/{made['listeners'][0]['id']}", {"listener": edit}, OWNER)
        seen[statuses(site, made)] += 1
        site.settle(made)
    site.check("the balancer, the pool and the member", set(seen) == {("ERROR",) * 3}, dict(seen))
    return site.verdict("they stay in ERROR")


def stuck() -> tuple[bool, str]:
    """The proxies serve the last config that worked, and the only member then fails. In the control they serve the newest."""
    site = Site(hosts=2)
    network, shop = site.dual(1), site.barbican.certify("shop.example")
    app = App(site.guest(network, "h0"), "one")
    made = site.tree(network, https(pool(app, healthmonitor=monitor()), shop))
    sites.must_see("ONLINE", lambda: statuses(site, made) == ("ONLINE",) * 3)
    if not CONTROL:
        lose_secret(site, made)
    time.sleep(3)
    site.check("while the member serves", (got := statuses(site, made)) == ("ONLINE",) * 3, (got, browser(made, webs.trusting(shop)).get().status))
    app.well = False
    time.sleep(20)
    site.check("20 s after it has failed", (got := statuses(site, made)) == ("ERROR",) * 3, (got, browser(made, webs.trusting(shop)).get().status))
    return site.verdict("the statuses follow the member")


def dark() -> tuple[bool, str]:
    """The secret is deleted, and a failover then leaves no proxy that serves. The control keeps the secret."""
    site = Site(hosts=2)
    network, shop = site.dual(1), site.barbican.certify("shop.example")
    made = site.tree(network, https(pool(App(site.guest(network, "h0"), "one")), shop))
    if not CONTROL:
        site.barbican.secrets.clear()
    is_taken = site.api.judged("PUT", f"{LBAAS}/loadbalancers/{made['id']}/failover").ok
    time.sleep(15)
    answers, got = {browser(made, webs.trusting(shop), limit=2).get().status for _ in range(3)}, statuses(site, made)[0]
    site.check("operating_status", (got == "ONLINE") == (200 in answers), f"{got}, with answers {answers}; failover taken: {is_taken}")
    return site.verdict(f"it is {got}")


sites.play(preamble, encrypted, weight, blip, edited, stuck, dark)
