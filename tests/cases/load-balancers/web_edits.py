#!/usr/bin/env python3
"""An edit ends no request, and sends none to the wrong member."""

import pathlib
import time
from collections import Counter

from rig import clients, web
from rig.web import CONTROL, Crowd, Site, http, pool

import webs


def status_of(browser: webs.Browser) -> str:
    try:
        return str(browser.getresponse().status)
    except OSError as error:
        return repr(error)


def idle() -> tuple[bool, str]:
    """A browser's connection is idle for 35 of its 50 s, while the listener gets another pool or its members are replaced."""
    site = Site()
    network = site.dual(1)
    blue, green = site.member(network, "h0", "blue"), site.member(network, "h1", "green")
    swapped, rolled = site.tree(network, http(pool(blue))), site.tree(network, http(pool(blue)))
    browsers = {"a new default pool": webs.Browser("outside", swapped["public"], limit=90), "a replaced member": webs.Browser("outside", rolled["public"], limit=90)}
    for what, browser in browsers.items():
        site.check(f"before {what}", (answer := browser.get(keep=True)).status == 200, answer)
    other = site.edit(swapped, "POST", "pools", pool={"loadbalancer_id": swapped["id"], "protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN"})["id"]
    site.edit(swapped, "POST", f"pools/{other}/members", member=pool(green)["members"][0])
    site.edit(swapped, "PUT", f"listeners/{swapped['listeners'][0]['id']}", listener={"default_pool_id": other})
    members = f"pools/{rolled['pools'][0]['id']}/members"
    old = site.edit(rolled, "GET", members)[0]["id"]
    site.edit(rolled, "POST", members, member=pool(green)["members"][0])
    site.edit(rolled, "DELETE", f"{members}/{old}")
    time.sleep(0 if CONTROL else 35)
    for browser in browsers.values():
        browser.request("GET", "/")
    for what, browser in browsers.items():
        began = time.monotonic()
        status = status_of(browser)
        site.check(f"after {what}", status == "200", f"{status} after {time.monotonic() - began:.0f} s")
    return site.verdict("idle connections get their answers")


def kept() -> tuple[bool, str]:
    """Connections are idle during an edit. Each then gets an answer, and the member is told the same as on a new connection."""
    site = Site()
    network, certificate = site.dual(1), site.barbican.certify("shop.example")
    told = {f"X-Forwarded-{it}": "true" for it in ("For", "Proto", "Port")}
    made = site.tree(network, web.https(pool(site.member(network, "h0", "one")), certificate, insert_headers=told))
    trust, listener = webs.trusting(certificate), f"listeners/{made['listeners'][0]['id']}"
    optional = {"client_authentication": "OPTIONAL", "client_ca_tls_container_ref": site.barbican.put(pathlib.Path(certificate.pem).read_bytes())}
    for edits in [[{"hsts_max_age": 1}], [{"hsts_max_age": it} for it in (2, 3, 4)]] + [[optional], [{"client_authentication": "NONE"}]] * (not CONTROL):
        browsers = [webs.Browser("outside", it, trust, limit=60) for it in (made["public"], made["six"])]
        before = [it.get(keep=True) for it in browsers]
        for edit in edits:
            site.edit(made, "PUT", listener, listener=edit)
        after = [it.get() for it in browsers]
        site.check(f"after {edits[-1]}"[:50], [it.body.replace("connection: close\r\n", "") for it in after] == [it.body for it in before], after)
    return site.verdict("idle connections are served as new ones are")


def high_port() -> tuple[bool, str]:
    """A listener is added on port 33000, with another pool."""
    site = Site()
    network = site.dual(1)
    shop, other = site.member(network, "h0", "shop"), site.member(network, "h1", "other")
    made = site.tree(network, http(pool(shop)))
    idlers = [webs.Browser("outside", made["public"]) for _ in range(6)]
    for it in idlers:
        it.connect()
    sockets, crowd = [webs.Browser("outside", made["public"], limit=10).upgrade() for _ in range(2)], Crowd("outside", made["public"])
    listener = {"loadbalancer_id": made["id"], "protocol": "TCP", "protocol_port": 32000 if CONTROL else 33000}
    second = site.edit(made, "POST", "pools", pool={"loadbalancer_id": made["id"], "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"})["id"]
    site.edit(made, "POST", f"pools/{second}/members", member=pool(other)["members"][0])
    site.edit(made, "POST", "listeners", listener=listener | {"default_pool_id": second})
    seen = Counter(it.body[:14] for it in [it.get() for it in idlers] + [it[2] for it in crowd.take()])
    site.check("answers", all(it.startswith("shop") for it in seen), dict(seen))
    site.check("WebSockets", (echoes := {it.echoes() for it in sockets}) == {"yes"}, echoes)
    return site.verdict("the first listener is not disturbed")


def rerouted() -> tuple[bool, str]:
    """A policy is deleted while a request of 40 s and a WebSocket go to its pool. No member is deleted or set down."""
    site = Site()
    network = site.dual(1)
    old, new = site.member(network, "h0", "old"), site.member(network, "h1", "new")
    policy = {"action": "REDIRECT_TO_POOL", "redirect_pool": pool(old, name="old"), "rules": [{"type": "PATH", "compare_type": "STARTS_WITH", "value": "/"}]}
    made = site.tree(network, http(pool(new), l7policies=[policy], timeout_client_data=600_000, timeout_member_data=600_000))
    socket, slow = webs.Browser("outside", made["public"], limit=10).upgrade(), webs.Browser("outside", made["public"], limit=60)
    slow.request("GET", "/slow/40")
    path = f"l7policies/{site.edit(made, 'GET', 'l7policies')[0]['id']}"
    site.edit(made, "PUT", path, l7policy={"name": "other"}) if CONTROL else site.edit(made, "DELETE", path)
    site.check("the request", (status := status_of(slow)) == "200", status)
    site.check("the WebSocket", (echo := socket.echoes()) == "yes", echo)
    return site.verdict("they outlast the edit")


def stuck() -> tuple[bool, str]:
    """In ERROR, a proxy serves the last config that worked. A member is replaced meanwhile."""
    site = Site()
    network, first, second = site.dual(1), site.barbican.certify("shop.example"), site.barbican.certify("shop.example")
    old, new = site.member(network, "h0", "old"), site.member(network, "h1", "new")
    made = site.tree(network, web.https(pool(old), first))
    marked = [it["binding:host_id"] for it in site.proxies(made)]
    for host in marked:
        site.web.kill(host)
    site.api.must("PUT", f"{web.LBAAS}/listeners/{made['listeners'][0]['id']}", {"listener": {"default_tls_container_ref": second.reference}}, web.OWNER)
    site.barbican.secrets.clear()
    for host in marked:
        site.web.start(host)
    site.check("ERROR", clients.wait_for(lambda: webs.status(site.api, made["id"]) == "ERROR", 60))
    if not CONTROL:
        site.api.must("PUT", f"{web.LBAAS}/pools/{made['pools'][0]['id']}/members", {"members": pool(new)["members"]}, web.OWNER)
    time.sleep(35)
    site.check("a request", (answer := webs.Browser("outside", made["public"], webs.trusting(first), limit=30).get()).status == 200, answer)
    return site.verdict("the last config goes on")


def around() -> tuple[bool, str]:
    """Edits of the network, its router and the members' ports."""
    site = Site()
    network = site.network(web.OWNER, "10.7.1.0/24", site.edge)
    member = site.member(network, "h0", "one")
    made = site.tree(network, http(pool(member), timeout_client_data=600_000, timeout_member_data=600_000))
    crowd, sockets = Crowd("outside", made["public"]), [webs.Browser("outside", made["public"], limit=8).upgrade() for _ in range(4)]
    six = {"network_id": network.id, "ip_version": 6, "cidr": "fd00::/64", "ipv6_ra_mode": "slaac", "ipv6_address_mode": "slaac"}
    second = {"loadbalancer_id": made["id"], "protocol": "HTTP", "protocol_port": 65535, "insert_headers": web.FORWARDED, "default_pool_id": made["pools"][0]["id"]}

    def step(method: str, path: str, **body: web.Json) -> str:
        reply = site.api.must(method, path, body or None, web.OWNER)
        site.settle(made)
        time.sleep(2)
        seen = crowd.failures(), {it.echoes() for it in sockets}
        site.check(f"{method} {body or path}", seen == ([], {"yes"}), seen)
        return next(iter(reply.values()))["id"] if reply else ""

    step("DELETE", f"/subnets/{step('POST', '/subnets', subnet=six)}")
    step("PUT", f"/networks/{network.id}", network={"mtu": 1300})
    step("PUT", f"/networks/{network.id}", network={"port_security_enabled": False})
    step("PUT", f"/subnets/{network.subnet}", subnet={"enable_dhcp": False})
    high = step("POST", f"{web.LBAAS}/listeners", listener=second)
    step("PUT", f"{web.LBAAS}/listeners/{high}", listener={"admin_state_up": False})
    step("DELETE", f"{web.LBAAS}/listeners/{high}")
    step("PUT", f"/ports/{member.port}", port={"fixed_ips": [{"ip_address": member.ip}, {"ip_address": "10.7.1.99"}]})
    return site.verdict("no edit around a balancer fails a request")


def wide() -> tuple[bool, str]:
    """100 listeners share a pool of 2,000 members, which is within the limits."""
    site = Site(hosts=2)
    network = site.dual(1)
    member = site.member(network, "h0", "one")
    members = [{"address": member.ip, "protocol_port": 8080 + it, "weight": int(not it)} for it in range(20 if CONTROL else 2000)]
    made = site.balancer(network, pools=[pool(members=members)], listeners=[http({"name": "pages"}, 80 + it) for it in range(100)])
    began = time.monotonic()
    got = clients.until(lambda: (it := webs.status(site.api, made["id"])) in ("ACTIVE", "ERROR") and it, 120)
    site.check("its status", got == "ACTIVE", f"{got} after {time.monotonic() - began:.0f} s")
    site.applied()
    site.check("a request", (answer := webs.Browser("outside", made["public"], port=179).get()).status == 200, answer)
    return site.verdict("it is served")


def many() -> tuple[bool, str]:
    """Each kind of edit, under load."""
    site = Site()
    network, certificate = site.dual(1), site.barbican.certify("shop.example")
    one, two = site.member(network, "h0", "one"), site.member(network, "h1", "two")
    made = site.tree(network, web.https(pool(one, two), certificate, timeout_client_data=600_000, timeout_member_data=600_000))
    trust, pages, listener = webs.trusting(certificate), f"pools/{made['pools'][0]['id']}", f"listeners/{made['listeners'][0]['id']}"
    renewed = site.barbican.certify("shop.example")
    trust.load_verify_locations(renewed.pem)
    second = next(f"{pages}/members/{it['id']}" for it in site.edit(made, "GET", f"{pages}/members") if it["address"] == two.ip)
    crowd, sockets = Crowd("outside", made["public"], trust), [webs.Browser("outside", made["public"], trust).upgrade() for _ in range(4)]

    def step(method: str, path: str, wanted: str, **body: web.Json) -> str:
        reply = site.edit(made, method, path, **body)
        seen = {webs.Browser("outside", made["public"], trust).get().body[:3] for _ in range(24)}
        failures = crowd.failures()
        site.check(f"{method} {body or path}", seen == set(wanted.split()) and not failures, (seen, failures))
        return reply["id"] if reply else ""

    step("PUT", second, "one", member={"weight": 0})
    step("PUT", second, "one two", member={"weight": 1})
    monitor = {"pool_id": made["pools"][0]["id"], "type": "HTTP", "delay": 5, "timeout": 5, "max_retries": 3}
    monitored = step("POST", "healthmonitors", "one two", healthmonitor=monitor)
    step("PUT", second, "one", member={"backup": True})
    step("PUT", second, "one two", member={"backup": False})
    step("PUT", second, "one", member={"weight": 0})
    step("PUT", second, "one two", member={"weight": 1})
    step("PUT", listener, "one two", listener={"default_tls_container_ref": renewed.reference})
    step("PUT", listener, "one two", listener={"allowed_cidrs": [f"{clients.SERVER}/32"]})
    step("PUT", listener, "one two", listener={"connection_limit": 100})
    step("PUT", pages, "one two", pool={"session_persistence": {"type": "HTTP_COOKIE"}})
    step("PUT", pages, "one two", pool={"lb_algorithm": "SOURCE_IP_PORT"})
    step("DELETE", f"healthmonitors/{monitored}", "one two")
    site.check("WebSockets", (echoes := {it.echoes() for it in sockets}) == {"yes"}, echoes)
    step("PUT", second, "one", member={"admin_state_up": False})
    step("PUT", second, "one two", member={"admin_state_up": True})
    step("DELETE", second, "one")
    return site.verdict("no edit fails a request")


web.play(idle, kept, high_port, rerouted, stuck, around, wide, many)
