#!/usr/bin/env python3
"""A web shop's load balancer. TLS ends there, /api has its own pool, HTTP is redirected, and an ingress gets the PROXY header. Another has a public VIP."""

from typing import Any

import rig
from rig import clients

import webs

TENANT = "spare"


def case() -> tuple[bool, str]:
    site = clients.Lab(hosts=3, flags={"api": f"--barbican-url {webs.BARBICAN}"})
    certificate, wrong = webs.Barbican().certify("shop.example"), []
    network, group = site.network(TENANT, "10.7.1.0/24", site.router(TENANT)), site.group(TENANT)
    servers = {name: site.vm(TENANT, network, host, security_groups=[group]) for name, host in (("pages", "h0"), ("api", "h1"))}
    for name, server in servers.items():
        webs.mirror(server.ns, name)
    balancer = site.lbaas(TENANT, "loadbalancer", vip_subnet_id=network.subnet)
    public = site.floating(TENANT, balancer["vip_port_id"])["floating_ip_address"]

    def make(path: str, kind: str, **attributes: Any) -> str:
        made = site.api.must("POST", f"{clients.LBAAS}/{path}", {kind: attributes}, TENANT)[kind]["id"]
        webs.await_active(site.api, balancer["id"])
        return made

    def pool(name: str, protocol: str = "HTTP") -> str:
        made = make("pools", "pool", loadbalancer_id=balancer["id"], protocol=protocol, lb_algorithm="ROUND_ROBIN")
        make(f"pools/{made}/members", "member", address=servers[name].ip, protocol_port=8080, subnet_id=network.subnet)
        return made

    def listener(protocol: str, port: int, **more: Any) -> str:
        return make("listeners", "listener", loadbalancer_id=balancer["id"], protocol=protocol, protocol_port=port, **more)

    def route(listener: str, prefix: str, **action: str) -> None:
        policy = make("l7policies", "l7policy", listener_id=listener, **action)
        make(f"l7policies/{policy}/rules", "rule", type="PATH", compare_type="STARTS_WITH", value=prefix)

    def sees(wanted: str, port: int, path: str = "/") -> None:
        """At the first try, since it is ACTIVE."""
        answer = webs.Browser("outside", public, webs.trusting(certificate) if port == 443 else None, port).get(path)
        wrong.extend([f"{answer} lacks {wanted}"] * (wanted not in answer.location + answer.body))

    secure = listener("TERMINATED_HTTPS", 443, default_tls_container_ref=certificate.reference, default_pool_id=pool("pages"))
    sees("served by pages", 443)
    route(secure, "/api", action="REDIRECT_TO_POOL", redirect_pool_id=pool("api"))
    sees("served by api", 443, "/api/cart")
    listener("HTTP", 8080, insert_headers={"X-Forwarded-For": "true"}, default_pool_id=pool("pages"))
    sees(f"x-forwarded-for: {clients.SERVER}", 8080)
    route(listener("HTTP", 80), "/", action="REDIRECT_PREFIX", redirect_prefix="https://shop.example")
    sees("https://shop.example/cart", 80, "/cart")
    listener("TCP", 8443, default_pool_id=pool("api", "PROXY"))
    sees(f"PROXY TCP4 {clients.SERVER} ", 8443)

    site.api.must("DELETE", f"{clients.LBAAS}/loadbalancers/{balancer['id']}?cascade=true", who=TENANT)
    if not clients.wait_for(lambda: not any(site.web.jails(host) for host in site.cloud.hosts), 30):
        wrong.append("its proxies outlive it")

    outer = site.api.must("GET", f"/subnets?network_id={site.public}")["subnets"][0]["id"]
    balancer = site.lbaas(TENANT, "loadbalancer", vip_subnet_id=outer)
    public = balancer["vip_address"]
    listener("HTTP", 80, default_pool_id=pool("pages"))
    sees("served by pages", 80)
    listener("TERMINATED_HTTPS", 443, default_tls_container_ref=certificate.reference, insert_headers={"X-Forwarded-For": "true"}, default_pool_id=pool("api"))
    sees(f"x-forwarded-for: {clients.SERVER}", 443)
    return bool(wrong), "; ".join(wrong) or "the shop's load balancer works"


rig.main(case)
