#!/usr/bin/env python3
"""The manual's recipes for TLS, cookies and monitors, and an upgrade from the last release."""

import contextlib
import os
import pathlib
import socket
import ssl
import time

from rig import clients
from rig import web as stall
from rig.web import LBAAS, OWNER, Site, http, https, pool

import webs
from linux import open_socket, sh, spawn


def serve_tls(ns: str, certificate: webs.Certificate, port: int) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate.pem, certificate.key)
    listener = open_socket(ns, socket.SOCK_STREAM)
    listener.bind(("", port))
    listener.listen(128)

    def talk(plain: socket.socket) -> None:
        with contextlib.suppress(OSError), context.wrap_socket(plain, server_side=True) as it:
            it.recv(65536)
            it.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 6\r\n\r\nsecure")

    def accept() -> None:
        while True:
            spawn(talk, listener.accept()[0])

    spawn(accept)


def manual() -> tuple[bool, str]:
    """Every command of docs/web-load-balancers.md but Barbican's, by the real client."""
    site = Site(hosts=2)
    network = site.network(OWNER, "10.0.0.0/24", site.edge, name="web")
    member = site.member(network, "h0", "pages", fixed_ips=[{"ip_address": "10.0.0.20"}])
    client, certificate = site.guest(network, "h1"), site.barbican.certify("shop.example")
    authority = site.barbican.put(pathlib.Path(certificate.pem).read_bytes())
    text = pathlib.Path(clients.rig.PROJECT, "docs/web-load-balancers.md").read_text().replace("\\\n", "")
    lines = [it for it in text.splitlines() if it.startswith("openstack loadbalancer ")]
    options = ["listener set https " + it for it in ("--hsts-max-age 31536000", "--insert-headers X-Forwarded-For=true,X-Forwarded-Proto=true", "--tls-version TLSv1.3")]
    for line in lines + [f"openstack loadbalancer {it}" for it in options]:
        done = site.run(OWNER, line, shop=certificate.reference, authority=authority)
        site.check(line[23:], not done.returncode, done.stdout[-200:] * bool(done.returncode))
    made = site.api.must("GET", f"{LBAAS}/loadbalancers")["loadbalancers"][0]
    site.settle(made)
    site.check("the redirect", (got := webs.Browser(client.ns, made["vip_address"]).get("/a?b")).location == "https://shop.example/a?b", (got, member.ip))
    return site.verdict("the manual's commands work")


def tls() -> tuple[bool, str]:
    site = Site(hosts=2)
    network = site.dual(1)
    member, client = site.member(network, "h0", "one"), site.guest(network, "h1")
    shop, blog, alice, other = (site.barbican.certify(it) for it in ("shop.example", "blog.example", "alice", "alice"))
    made = site.tree(network, https(pool(member), shop, sni_container_refs=[blog.reference]))
    listener, pages = f"listeners/{made['listeners'][0]['id']}", f"pools/{made['pools'][0]['id']}"

    def get(own: webs.Certificate | None = None, of: webs.Certificate = shop, name: str = "shop.example", **headers: str) -> webs.Answer:
        trust = webs.trusting(of)
        if own:
            trust.load_cert_chain(own.pem, own.key)
        return webs.Browser("outside", made["public"], trust, name=name).get(**headers)

    def public(it: webs.Certificate) -> str:
        return site.barbican.put(pathlib.Path(it.pem).read_bytes())

    site.check("SNI", (got := [get().status, get(of=blog, name="blog.example").status]) == [200, 200], got)
    got = sh(f"curl -sk --noproxy '*' --http2 -o /dev/null -w '%{{http_version}} %{{http_code}}' https://{made['vip']}/", client.ns, check=False)
    site.check("HTTP/2", got.strip() == "2 200", got)
    told = {f"X-SSL-Client-{it}": "true" for it in ("CN", "DN", "Has-Cert", "Verify")}
    site.edit(made, "PUT", listener, listener={"client_authentication": "OPTIONAL", "client_ca_tls_container_ref": public(alice), "insert_headers": told})
    site.check("a forged name", "mallory" not in (body := get(**{"X-SSL-Client-CN": "mallory", "Connection": "x-ssl-client-has-cert"}).body) and "has-cert: 0" in body, repr(body))
    site.edit(made, "PUT", listener, listener={"client_authentication": "MANDATORY"})
    site.check("MANDATORY", (got := [get(it).status for it in (alice, other, None)]) == [200, 0, 0], got)
    site.check("the client's name", "cn: alice" in (body := get(alice).body), repr(body))
    site.edit(made, "PUT", listener, listener={"client_authentication": "NONE", "tls_versions": ["TLSv1.2"], "tls_ciphers": "ECDHE-RSA-AES128-GCM-SHA256"})
    site.check("TLS 1.2", (answer := get()).status == 200, answer)
    serve_tls(member.ns, shop, 8443)
    site.edit(made, "PUT", f"{pages}/members", members=[{"address": member.ip, "protocol_port": 8443}])
    site.edit(made, "PUT", pages, pool={"tls_enabled": True, "ca_tls_container_ref": public(shop)})
    site.edit(made, "POST", "healthmonitors", healthmonitor={"pool_id": made["pools"][0]["id"], "type": "HTTPS", "delay": 1, "timeout": 1, "max_retries": 1, "max_retries_down": 1})
    site.check("an HTTPS monitor", clients.wait_for(lambda: site.edit(made, "GET", f"{pages}/members")[0]["operating_status"] == "ONLINE", 30))
    site.check("TLS to a member", (answer := get()).body == "secure", answer)
    site.edit(made, "PUT", pages, pool={"ca_tls_container_ref": public(other)})
    site.check("a member of another authority", (answer := get()).status == 503, answer.status)
    site.check("it is shown", clients.wait_for(lambda: site.edit(made, "GET", f"{pages}/members")[0]["operating_status"] == "ERROR", 30))
    for more in ({"tls_ciphers": "NOPE"}, {"tls_ciphers": "TLS_NOPE"}, {"tls_ciphers": "a b#$"}, {"tls_ciphers": "HIGH:!aNULL"}, {"tls_versions": ["SSLv3"]}, {"tls_versions": []},
                 {"alpn_protocols": []}, {"timeout_client_data": 0, "timeout_member_connect": 0}, {"hsts_max_age": 2**31 - 1}, {"client_crl_container_ref": public(alice)}):
        reply = site.api.judged("PUT", f"{LBAAS}/{listener}", {"listener": more}, OWNER)
        got = clients.until(lambda: (it := webs.status(site.api, made["id"])) in ("ACTIVE", "ERROR") and it, 30)
        site.check(str(more), got == "ACTIVE", (reply.status, got))
        site.edit(made, "PUT", listener, listener={"tls_ciphers": "ECDHE-RSA-AES128-GCM-SHA256", "tls_versions": ["TLSv1.2"]})
    return site.verdict("TLS does what the manual says")


def states() -> tuple[bool, str]:
    """A member that has failed its monitor stays out through edits and crashes, and a cookie holds at every proxy."""
    site = Site()
    network = site.dual(1)
    one, two, dead = site.member(network, "h0", "one"), site.member(network, "h1", "two"), site.guest(network, "h2", security_groups=[])
    monitor = {"type": "HTTP", "delay": 2, "timeout": 2, "max_retries": 2, "max_retries_down": 2}
    made = site.tree(network, http(pool(one, two, dead, healthmonitor=monitor, session_persistence={"type": "HTTP_COOKIE"})))
    listener, members = f"listeners/{made['listeners'][0]['id']}", f"pools/{made['pools'][0]['id']}/members"

    def shown() -> list[str]:
        return sorted(it["operating_status"] for it in site.edit(made, "GET", members))

    site.check("statuses", clients.wait_for(lambda: shown() == ["ERROR", "ONLINE", "ONLINE"], 40), shown())
    time.sleep(4)
    browser = webs.Browser("outside", made["public"])
    browser.request("GET", "/")
    reply = browser.getresponse()
    cookie, first = reply.getheader("Set-Cookie", "").split(";")[0], reply.read()[:3].decode()
    crowd = stall.Crowd("outside", made["public"])
    for number in range(5):
        site.edit(made, "PUT", listener, listener={"timeout_member_data": 60_000 + number})
        time.sleep(0.5)
    site.check("no request waits for the dead member", not (slow := [it[:2] for it in crowd.take() if it[1] > 4.5 or it[2].status != 200]), slow)
    site.check("the cookie", (got := {webs.Browser("outside", made["public"]).get(Cookie=cookie).body[:3] for _ in range(20)}) == {first}, got)
    for kind, path in (("listener", listener), ("loadbalancer", f"loadbalancers/{made['id']}"), ("pool", members.removesuffix("/members"))):
        site.edit(made, "PUT", path, **{kind: {"admin_state_up": False}})
        site.check(f"a {kind} that is down", (answer := webs.Browser("outside", made["public"], limit=2).get()).status != 200, answer)
        site.edit(made, "PUT", path, **{kind: {"admin_state_up": True}})
        site.check(f"a {kind} that is up again", (got := {webs.Browser("outside", made["public"]).get().status for _ in range(6)}) == {200}, got)
    site.api.must("PUT", f"/networks/{network.id}", {"network": {"mtu": 1280}}, OWNER)
    site.settle(made)
    site.check("a long request at a lower MTU", (answer := webs.Browser("outside", made["public"]).get(A="a" * 9000)).status == 200, answer.body[:60])
    return site.verdict("monitors, cookies and states hold")


def upgrade() -> tuple[bool, str]:
    """From the last release, with a plain balancer under load, and back."""
    site = clients.Site(hosts=2, programs=os.environ["MG_LAST"])
    cloud, old, new, wrong = site.cloud, site.cloud.bin, f"{clients.rig.PROJECT}/bin", []
    network = site.dual(1)
    member = site.guest(network, "h0")
    stall.serve(member.ns, "one")
    made = site.balancer(network, listeners=[http(pool(member), insert_headers={})])
    site.applied()
    plain, order = webs.Browser("outside", made["public"]).upgrade(), cloud.control + cloud.gateways + cloud.hosts
    web = {"listener": {"loadbalancer_id": made["id"], "protocol": "HTTP", "protocol_port": 81, "insert_headers": stall.FORWARDED, "default_pool_id": made["pools"][0]["id"]}}

    def replace(name: str, programs: str) -> None:
        cloud.nodes[name].bin = programs
        cloud.kill(name).end()
        clients.wait_for(lambda: cloud.healthy(name), 30)

    def check(what: str, holds: object, saw: object) -> None:
        print(what, bool(holds), str(saw)[:600], flush=True)
        wrong.extend([f"{what}: {str(saw)[:160]}"] * (not holds))

    for name in order[:-1]:
        replace(name, new)
    cloud.bin = new
    cloud.command("proxies 200 h0")
    check("beside a host of the last release", not (reply := site.api.judged("POST", f"{LBAAS}/listeners", web, OWNER)).ok, reply.body)
    replace(order[-1], new)
    clients.wait_for(lambda: "UPGRADING" not in cloud.command("status", check=False).stdout, 30)
    supervisors = webs.Supervisors(cloud, cloud.hosts)
    listener = site.api.must("POST", f"{LBAAS}/listeners", web, OWNER)["listener"]["id"]
    webs.await_active(site.api, made["id"])
    check("after the upgrade", (answer := webs.Browser("outside", made["public"], port=81).get()).status == 200, answer)
    rollback = f"check-rollback 0.4.0 {cloud.store_flags()}"
    check("a rollback is warned of", (done := cloud.command(rollback, check=False)).returncode, done.stdout + done.stderr)
    site.api.must("DELETE", f"{LBAAS}/listeners/{listener}", who=OWNER)
    cloud.command("proxies 0 h0 h1")
    check("once the listener is gone", not (done := cloud.command(rollback, check=False)).returncode, done.stdout + done.stderr)
    clients.wait_for(lambda: not any(supervisors.jails(it) for it in cloud.hosts), 60)
    for name in reversed(order):
        replace(name, old)
    site.api.create(OWNER, "network")
    check("the plain listener", (got := (plain.echoes(), webs.Browser("outside", made["public"]).get().status)) == ("yes", 200), got)
    return bool(wrong), "; ".join(wrong) or "an upgrade brings proxies, and a rollback works without them"


stall.play(manual, tls, states, upgrade)
