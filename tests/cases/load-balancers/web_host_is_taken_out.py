#!/usr/bin/env python3
"""A proxy's host is taken out with `meshgate proxies 0`, or is lost."""

import time
from collections import Counter

from rig import sites
from rig.sites import CONTROL, OWNER, App, Crowd, Site, browser, http, lab, pool


def kept() -> tuple[bool, str]:
    """Twelve browsers keep their connections, and ask once a second. The control marks the host again instead."""
    site = Site(hosts=4, marked="h1 h2")
    network = site.dual(1)
    made = site.tree(network, http(pool(App(site.guest(network, "h0"), "one"))))
    site.cloud.command("proxies 200 h3")
    browsers, seen = [browser(made) for _ in range(12)], Counter[int]()
    for second in range(14):
        if second == 1:
            site.cloud.command(f"proxies {200 if CONTROL else 0} h1")
        answers = [it.get(keep=True).status for it in browsers]
        print(second, answers, flush=True)
        seen.update(answers)
        time.sleep(1)
    site.check("answers", set(seen) == {200}, dict(seen))
    return site.verdict(f"{seen[200]} requests on kept connections were served")


def sick() -> tuple[bool, str]:
    """One member of two has failed its monitor long before. The control takes out a host that has no proxy."""
    site = Site(hosts=4, marked="h1 h2")
    network = site.dual(1)
    good, bad = App(site.guest(network, "h0"), "good"), App(site.guest(network, "h0"), "bad")
    bad.well = False
    made = site.tree(network, http(pool(good, bad, healthmonitor=sites.monitor())))
    sites.must_see("the member in ERROR", lambda: sites.shown(site, made) == ["ERROR", "ONLINE"])
    time.sleep(5)
    site.cloud.command("proxies 200 h3")
    began, crowd = lab.now(), Crowd("outside", made["public"], keeps=(False,) * 6)
    time.sleep(2)
    site.cloud.command(f"proxies 0 {'h0' if CONTROL else 'h1'}")
    time.sleep(10)
    seen, got = Counter(it[2].status for it in crowd.take()), [it[0] for it in bad.requests(began)]
    site.check("requests at the member in ERROR", not got, f"{len(got)} over {max(got, default=0) - min(got, default=0):.1f} s; answers {dict(seen)}")
    return site.verdict(f"none of {seen.total()} requests went to the failed member")


def full() -> tuple[bool, str]:
    """The VIP's subnet has no free address. The control has one."""
    site = Site(hosts=4, marked="h1 h2")
    network = site.network(OWNER, "10.7.1.0/24", site.edge, allocation_pools=[{"start": "10.7.1.10", "end": "10.7.1.19"}])
    made = site.tree(network, http(pool(App(site.guest(network, "h0"), "one"))))
    ports = []
    while (reply := site.api.judged("POST", "/ports", {"port": {"network_id": network.id}}, OWNER)).ok:
        ports.append(reply.body["port"]["id"])
    if CONTROL:
        site.api.must("DELETE", f"/ports/{ports[0]}", who=OWNER)
    site.cloud.command("proxies 200 h3")
    site.cloud.command("proxies 0 h1")
    has_left = lab.wait_for(lambda: "h1" not in sites.places(site, made), 100, 1)
    said = site.cloud.command("status", check=False).stdout.partition("is live.")[2].split("\n")
    is_told = any("h1" in it and it.startswith("PROBLEM") for it in said)
    site.check("the proxies' hosts", has_left or is_told, f"{sites.places(site, made)} up to 100 s after h1 was taken out, and status ends {said[-3:]}")
    return site.verdict("the host was emptied, or status says why not")


def unlisted() -> tuple[bool, str]:
    """`status` is read while the host still has its proxy and key. The control lowers its count to 1."""
    site = Site(hosts=4, marked="h1 h2")
    network, shop = site.dual(1), site.barbican.certify("shop.example")
    made = site.tree(network, sites.https(pool(App(site.guest(network, "h0"), "one")), shop))
    site.cloud.command("proxies 200 h3")
    site.cloud.command(f"proxies {int(CONTROL)} h1")
    time.sleep(1)
    lines = [it for it in site.cloud.command("status", check=False).stdout.splitlines() if "prox" in it.lower()]
    if "h1" not in sites.places(site, made) or not site.web.pids("h1"):
        raise lab.Incomplete("the proxy has gone already")
    site.check("what status says while h1 runs a proxy", any("h1" in it for it in lines), lines)
    return site.verdict("status shows the proxy")


def zones() -> tuple[bool, str]:
    """The only host of one zone in three is cut off for 15 s. In the control that lasts 3 s."""
    site = Site(hosts=5, marked="h1 h2 h3 h4")
    zone_of = {"h1": "a", "h2": "a", "h3": "b", "h4": "c"}
    for host, zone in zone_of.items():
        site.cloud.command(f"zone {zone} {host}")
    site.applied()
    network = site.dual(1)
    made = site.tree(network, http(pool(App(site.guest(network, "h0"), "one"))))

    def used() -> list[str]:
        return sorted(zone_of[it] for it in sites.places(site, made))

    sites.must_see("one in each zone", lambda: used() == ["a", "b", "c"])
    fault = site.cloud.cut("h4")
    time.sleep(3 if CONTROL else 15)
    fault.end()
    site.check("the proxies' zones, up to 100 s after it is back", lab.wait_for(lambda: set(used()) == {"a", "b", "c"}, 100, 1), used())
    return site.verdict("there is one in each zone")


sites.play(kept, sick, full, unlisted, zones)
