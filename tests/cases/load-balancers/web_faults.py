#!/usr/bin/env python3
"""A web load balancer beside moves, lost hosts, outages and restores."""

import os
import signal
import time

from rig import clients, web
from rig.web import CONTROL, LBAAS, OWNER, Crowd, Site, https, pool

import webs
from linux import now


class Shop(Site):
    """Its guests are on h0, and its two proxies on h1 and h2."""

    def __init__(self) -> None:
        super().__init__(hosts=4, marked="h1 h2")
        self.net, self.certificate = self.dual(1), self.barbican.certify("shop.example")
        self.server, self.client, self.trust = self.member(self.net, "h0", "one"), self.guest(self.net, "h0"), webs.trusting(self.certificate)
        self.made = self.tree(self.net, https(pool(self.server), self.certificate, timeout_client_data=600_000, timeout_member_data=600_000))
        self.listener, self.ways = f"listeners/{self.made['listeners'][0]['id']}", [("outside", self.made["public"]), (self.client.ns, self.made["vip"])]
        self.crowds = [Crowd(*it, self.trust, (False, False)) for it in self.ways]

    def sockets(self) -> list[webs.Browser]:
        return [webs.Browser(*it, self.trust, limit=8).upgrade() for it in self.ways * 3]

    def unbroken(self, what: str, sockets: list[webs.Browser]) -> None:
        self.check(f"requests, {what}", not (failures := [one for it in self.crowds for one in it.failures()]), failures)
        self.check(f"WebSockets, {what}", set(echoes := [it.echoes() for it in sockets]) <= {"yes"}, echoes)

    def recovers(self, what: str) -> None:
        def is_whole() -> bool:
            return webs.status(self.api, self.made["id"]) == "ACTIVE" and all(webs.Browser(*it, self.trust, limit=3).get().status == 200 for it in self.ways * 6)

        began = now()
        self.check(what, clients.wait_for(is_whole, 90), f"{now() - began:.1f} s after {began:.1f}, on {self.places()}; {[it.failures()[:6] for it in self.crowds]}")

    def places(self) -> list[str]:
        return sorted(it["binding:host_id"] for it in self.proxies(self.made))


def moves() -> tuple[bool, str]:
    site = Shop()
    sockets = site.sockets()
    for guest, host, how in ((site.server, "h1", "prepared"), (site.client, "h2", "prepared"), (site.server, "h3", "bound first"), (site.client, "h1", "resumed first")):
        site.guests.move(guest, host, how)
        site.unbroken(f"as {guest.ip} moves to {host}, {how}", sockets)
    return site.verdict("moves break nothing")


def outages() -> tuple[bool, str]:
    """Each lasts longer than a lost host is waited for. A third host is marked, so that a proxy could be replaced."""
    site = Shop()
    cloud = site.cloud
    cloud.command("proxies 200 h3")
    for what, names, how in (("the relays", cloud.relays, cloud.kill), ("the store", cloud.stores, cloud.kill), ("all control", cloud.control, cloud.kill),
                             ("frozen API servers", cloud.apis, cloud.pause), ("frozen relays", cloud.relays, cloud.pause)):
        sockets, faults = site.sockets(), [how(it) for it in names]
        time.sleep(14)
        for fault in faults:
            fault.end()
        site.edit(site.made, "PUT", site.listener, listener={"hsts_max_age": len(what)})
        time.sleep(3)
        site.unbroken(f"without {what}", sockets)
    return site.verdict("outages break nothing")


def hosts() -> tuple[bool, str]:
    """A proxy's host is cut off, frozen and rebooted, and comes back each time."""
    site = Shop()
    cloud = site.cloud
    cloud.command("proxies 200 h3")
    for what in ("cut off", "rebooted", "with a frozen HAProxy", "without relays"):
        host = site.places()[0]
        if what == "with a frozen HAProxy":
            for pid in site.web.pids(host):
                os.kill(pid, signal.SIGSTOP)
            time.sleep(17)
            site.recovers(what)
            continue
        if what == "rebooted":
            site.web.kill(host)
            site.web.crash_proxies(host)
            clients.sh(f"rm -r {site.web.folder(host)}")
        fault = {"cut off": cloud.cut, "rebooted": cloud.reboot, "without relays": lambda it: cloud.deafen(it, cloud.control)}[what](host)
        time.sleep(2)
        if what != "rebooted":
            site.edit(site.made, "PUT", site.listener, listener={"hsts_max_age": len(what)})
            site.recovers(f"a host is {what}")
        fault.end()
        if what == "rebooted":
            site.web.start(host)
        site.recovers(f"it is back, having been {what}")
        site.check("only proxies' hosts have keys", clients.wait_for(lambda: [it for it in cloud.hosts if site.web.jails(it)] == site.places(), 30))
    return site.verdict("the balancer outlives each fault")


def drain() -> tuple[bool, str]:
    """The manual's way to take a host out, and an admin's failover."""
    site = Shop()
    site.cloud.command("proxies 200 h3")
    site.crowds += [Crowd(*it, site.trust) for it in site.ways]
    slow, answers = [webs.Browser(*it, site.trust) for it in site.ways * 4], list[int]()
    for it in slow:
        clients.spawn(lambda it=it: answers.append(it.get("/slow/4").status))
    time.sleep(1)
    site.cloud.command(f"proxies {200 if CONTROL else 0} h1")
    clients.wait_for(lambda: len(answers) == len(slow), 60)
    site.check("requests of 4 s, as a host is taken out", set(answers) == {200}, answers)
    site.unbroken("as a host is taken out", [])
    if not CONTROL:
        site.api.must("PUT", f"{LBAAS}/loadbalancers/{site.made['id']}/failover")
        site.recovers("a failover")
    return site.verdict("a host is taken out with no failed request")


def restores() -> tuple[bool, str]:
    site = Shop()
    cloud, rules = site.cloud, [{"type": "PATH", "compare_type": "STARTS_WITH", "value": "/late"}]
    cloud.backup()
    sockets = site.sockets()
    cloud.restore(1000)
    site.settle(site.made)
    site.unbroken("in a restore that changes nothing", sockets)
    site.edit(site.made, "POST", "l7policies", l7policy={"listener_id": site.made["listeners"][0]["id"], "action": "REJECT", "rules": rules})
    key = site.barbican.certify("shop.example")
    site.settle(later := site.lbaas(OWNER, "loadbalancer", vip_subnet_id=site.net.subnet, listeners=[https(pool(site.server), key)]))
    cloud.command("proxies 200 h3")
    cloud.command("proxies 0 h1")
    clients.wait_for(lambda: site.places() == ["h2", "h3"], 60)
    cloud.restore(2000)
    site.recovers("a restore from before an edit and a new proxy")
    site.check("the edit is undone", (got := {webs.Browser(*it, site.trust).get("/late").status for it in site.ways * 4}) == {200}, got)
    site.check("a later balancer's key is given up", clients.wait_for(lambda: not site.web.holders(key.key), 30), later["id"])
    site.api.must("DELETE", f"{LBAAS}/loadbalancers/{site.made['id']}?cascade=true", who=OWNER)
    cloud.restore(3000)
    site.recovers("a restore from before its deletion")
    site.check("keys", not (found := [it for it in site.web.holders(site.certificate.key) if "/jail/secrets/" not in it]), found)
    return site.verdict("restores bring back what the backup had")


def secrets() -> tuple[bool, str]:
    """The secret is deleted, and then the hosts of both proxies reboot."""
    site = Shop()
    plain = {"loadbalancer_id": site.made["id"], "protocol": "HTTP", "protocol_port": 80, "insert_headers": web.FORWARDED, "default_pool_id": site.made["pools"][0]["id"]}
    site.edit(site.made, "POST", "listeners", listener=plain)
    kept = dict(site.barbican.secrets)
    site.barbican.secrets.clear()
    sockets = site.sockets()
    site.edit(site.made, "PUT", site.listener, listener={"hsts_max_age": 5})
    site.unbroken("in an edit without the secret", sockets)
    for bad in (site.certificate.reference, site.barbican.put(b"-----BEGIN CERTIFICATE-----\n"), "http://127.0.0.1:1/v1/secrets/x", "../../x"):
        reply = site.api.judged("POST", f"{LBAAS}/listeners", {"listener": plain | {"protocol": "TERMINATED_HTTPS", "protocol_port": 444, "default_tls_container_ref": bad}}, OWNER)
        site.check("a bad reference", reply.status == 400, reply.body)
    for host in site.places():
        site.web.kill(host)
        site.web.crash_proxies(host)
        clients.sh(f"rm -r {site.web.folder(host)}")
        site.cloud.reboot(host).end()
        site.web.start(host)
        site.check("ERROR", clients.wait_for(lambda: webs.status(site.api, site.made["id"]) == "ERROR", 40))
    site.barbican.secrets.update(kept)
    site.recovers("the secret is back")
    site.check("keys", not (found := [it for it in site.web.holders(site.certificate.key) if "/jail/secrets/" not in it]), found)
    return site.verdict("a deleted secret harms no proxy that has it")


web.play(moves, outages, hosts, drain, restores, secrets)
