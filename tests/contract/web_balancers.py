"""Web load balancers under faults. Two tenants have the same VIP and members, and share the hosts of their proxies."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import webs
from cloud import SERVER
from linux import now, spawn, wait_for
from run import Run, episode
from webs import LBAAS, Answer, Browser

VIP, HOSTS, SPARE = "192.168.0.251", ["h4", "h5", "h6"], "h7"
OWN_ANSWERS, ACTIVE_HOLDS, GOES_ON, COMES_BACK, KEYS_STAY = 214, 215, 216, 217, 218


class Visitor:
    """Asks all the time, and keeps every wrong answer and every failure."""

    def __init__(self, shop: "Shop", browser: Browser, source: str, keeps: bool) -> None:
        self.shop, self.browser, self.source, self.keeps = shop, browser, source, keeps
        self.what = f"{shop.name} from {source} on port {browser.port}" + " with keep-alive" * keeps
        self.wrong, self.stale, self.failures = list[str](), list[str](), list[tuple[float, str]]()
        self.answered, self.is_over = 0.0, False
        spawn(self.repeat)

    def repeat(self) -> None:
        while not self.is_over:
            began, edition = now(), self.shop.edition
            page = self.browser.get("/", self.keeps)
            if self.took(began, page, 200):
                is_right = page.body.startswith(f"served by {self.shop.name}\n") and f"x-forwarded-for: {self.source}\r" in page.body.lower()
                self.wrong += [page.body] * (not is_right)
            if self.took(began, moved := self.browser.get("/edition", self.keeps), 302):
                self.stale += [f"{moved.location} after {edition}"] * (int(moved.location.rsplit("/", 1)[1]) < edition)
            time.sleep(0.05)

    def took(self, began: float, answer: Answer, status: int) -> bool:
        if answer.status == status:
            self.answered = began
        elif "CertVerification" in answer.body or 0 < answer.status < 500:
            self.wrong.append(str(answer))
        else:
            self.failures.append((began, str(answer)[:120]))
        return answer.status == status


class Shop:
    """A tenant's balancer. `edition` is the last that has been ACTIVE, and /edition redirects to that or a later one."""

    def __init__(self, run: Run, tenant: Any, barbican: webs.Barbican) -> None:
        self.api, self.name, self.edition = run.api, tenant.name, 0
        for direction, low, high in ("ingress", 8080, 8080), ("egress", 80, 443):
            run.api.create(self.name, "security_group_rule", security_group_id=tenant.group, direction=direction, protocol="tcp",
                           port_range_min=low, port_range_max=high)
        self.client, *self.servers = [run.guest(host, tenant, number) for number, host in enumerate(("h0", "h1", "h2"), 230)]
        for server in self.servers:
            webs.mirror(server.ns, self.name)
        self.certificate = barbican.certify("shop.example")
        subnet = run.api.must("GET", f"/subnets?network_id={tenant.networks[0]}&ip_version=4")["subnets"][0]["id"]
        body = webs.tree(subnet, [it.ip for it in self.servers], self.certificate, vip_address=VIP)
        for listener in body["loadbalancer"]["listeners"]:
            rules = [{"type": "PATH", "compare_type": "EQUAL_TO", "value": "/edition"}]
            listener |= {"timeout_client_data": 600_000, "timeout_member_data": 600_000}
            listener["l7policies"] = [{"action": "REDIRECT_TO_URL", "redirect_url": "http://shop.example/0", "rules": rules}]
        made = run.api.must("POST", f"{LBAAS}/loadbalancers", body, self.name)["loadbalancer"]
        self.id = made["id"]
        self.public = run.api.create(self.name, "floatingip", floating_network_id=run.guests.public, port_id=made["vip_port_id"])["floating_ip_address"]
        self.policies = [it["id"] for it in run.api.must("GET", f"{LBAAS}/l7policies", who=self.name)["l7policies"]]
        webs.await_active(run.api, self.id)
        run.applied()

    def browsers(self) -> list[tuple[Browser, str]]:
        trust = webs.trusting(self.certificate)
        return [(Browser(self.client.ns, VIP), self.client.ip), (Browser("outside", self.public, trust), SERVER)]

    def edit(self) -> None:
        for policy in self.policies:
            self.api.must("PUT", f"{LBAAS}/l7policies/{policy}", {"l7policy": {"redirect_url": f"http://shop.example/{self.edition + 1}"}}, self.name)

    def settle(self) -> None:
        webs.await_active(self.api, self.id)
        self.edition += 1


def turn_on(run: Run) -> webs.Supervisors:
    """As an operator does it on a running cloud."""
    cloud = run.cloud
    webs.give_flags(cloud, [*HOSTS, SPARE])
    cloud.flags = cloud.flags | {"api": f"--barbican-url {webs.BARBICAN}"}
    for name in [*cloud.apis, *HOSTS, SPARE]:
        cloud.kill(name).end()
        wait_for(partial(cloud.healthy, name), 20)
    return webs.Supervisors(cloud, HOSTS)


@episode(100, hosts=8)
def web_balancers(run: Run) -> None:
    """Edits, restarts of agents and supervisors, an absent supervisor, an outage, crashed proxies, and a dead host."""
    cloud, barbican, supervisors = run.cloud, webs.Barbican(), turn_on(run)

    @run.also_if_cut_short
    def note_proxy_ports() -> None:
        for port in run.api.must("GET", "/ports")["ports"]:
            if port["binding:host_id"] in [*HOSTS, SPARE]:
                run.record.add("proxy_port", project=port["project_id"], host=port["binding:host_id"])

    shops = [Shop(run, tenant, barbican) for tenant in (run.red, run.green)]
    note_proxy_ports()
    run.conclusions.remove(note_proxy_ports)  # the opening may end in the outage, when nobody would answer
    visitors = [Visitor(shop, *way, keeps) for shop in shops for keeps in (False, True) for way in shop.browsers()]

    @run.also_if_cut_short
    def conclude() -> None:
        for it in visitors:
            it.is_over = True
            run.fact([OWN_ANSWERS], f"wrong answers to {it.what}", it.wrong[:3], [])
            run.fact([ACTIVE_HOLDS], f"answers by a config older than the ACTIVE one, to {it.what}", it.stale[:3], [])

    def expect(promise: int, why: str, seconds: float = 10) -> None:
        since = now()
        wait_for(lambda: all(it.answered >= since for it in visitors), seconds)
        run.timely([promise], f"without an answer for {seconds} s, {why}", [it.what for it in visitors if it.answered < since], [])

    @contextmanager
    def unbroken(why: str) -> Iterator[None]:
        since, sockets = now(), [browser.upgrade() for shop in shops for _ in range(4) for browser, _ in shop.browsers()]
        yield
        expect(GOES_ON, why)
        run.fact([GOES_ON], f"WebSockets, {why}", sorted({it.echoes() for it in sockets}), ["yes"], stalled=lambda saw: "broken" not in saw)
        run.timely([GOES_ON], f"failed requests, {why}", [(it.what, *one) for it in visitors for one in it.failures if one[0] >= since][:3], [])
        for socket in sockets:
            socket.close()

    def edit(times: int = 1) -> None:
        for shop in shops * times:
            shop.edit()
            shop.settle()

    with unbroken("as policies are edited"):
        edit(8)
    with unbroken("as each agent and each supervisor is killed during an edit"):
        for host in HOSTS:
            shops[0].edit()
            supervisors.kill(host)
            supervisors.start(host)
            cloud.kill(host).end()
            shops[0].settle()
    with unbroken("as a supervisor is away for an edit"):
        host = next(it for it in HOSTS if len(supervisors.jails(it)) == len(shops))
        supervisors.kill(host)
        shops[0].edit()
        run.applied()
        time.sleep(1)
        run.fact([ACTIVE_HOLDS], "ACTIVE beside a proxy that lacks the edit", webs.status(run.api, shops[0].id) == "ACTIVE", False, stalled=bool)
        supervisors.start(host)
        shops[0].settle()

    cloud.backup()
    for shop in shops:
        holders = supervisors.holders(shop.certificate.key)
        run.fact([KEYS_STAY], f"whether a proxy has {shop.name}'s key", bool(holders), True)
        run.fact([KEYS_STAY], "other files with that key", [it for it in holders if "/jail/secrets/" not in it], [])

    with unbroken("without the store and the API servers"):
        outage = run.lose_majority() + [cloud.kill(it) for it in cloud.apis]
        time.sleep(3)
    for host in HOSTS:
        supervisors.crash_proxies(host)
    time.sleep(1)
    expect(COMES_BACK, "after every proxy has crashed in that outage")
    for fault in outage:
        fault.end()
    run.store_recovers([17], "After the outage")
    edit()

    webs.Supervisors(cloud, [SPARE])
    host = next(it for it in HOSTS if len(supervisors.jails(it)) == len(shops))
    supervisors.kill(host)
    supervisors.crash_proxies(host)
    death = cloud.kill(host)
    time.sleep(4)
    since = now()
    is_replaced = wait_for(lambda: supervisors.jails(SPARE), 40)
    run.timely([COMES_BACK], "a dead host's proxies are replaced within 45 s", is_replaced, True)
    edit()
    expect(COMES_BACK, "after a host has died", 25)
    late = [(it.what, *one) for it in visitors if not it.keeps for one in it.failures if one[0] >= since]
    run.timely([COMES_BACK], "failed new connections, from 4 s after a host has died", late[:3], [])
    death.end()
    supervisors.start(host)
    run.timely([KEYS_STAY], "that host gives up their keys when it is back", wait_for(lambda: not supervisors.jails(host), 20), True)
    edit()
    note_proxy_ports()
    conclude()
