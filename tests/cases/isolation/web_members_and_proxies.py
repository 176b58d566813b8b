#!/usr/bin/env python3
"""Nobody reaches a member or a proxy by a way that no listener offers."""

import uuid
from http import server

from rig import clients as lab
from rig import web
from rig.web import CONTROL, LBAAS, OWNER, Site, http, pool

import webs

WAYS = (33000, 33001)


def get(ns: str, address: str, port: int = 80, limit: float = 20) -> str:
    return webs.Browser(ns, address, port=port, limit=limit).get().body


def only_vip(site: Site, project: str, *cidrs: str) -> list[str]:
    group = site.api.create(project, "security_group")["id"]
    for cidr in cidrs:
        site.api.create(project, "security_group_rule", security_group_id=group, direction="ingress", remote_ip_prefix=cidr, ethertype="IPv6" if ":" in cidr else "IPv4")
    return [group]


def clients() -> tuple[bool, str]:
    """Over both IP versions, from the outside, a neighbour, another subnet and the member itself."""
    site = Site()
    network, far = site.dual(1), site.dual(2)
    member, near, routed = site.member(far, "h0", "one"), site.guest(network, "h1"), site.guest(far, "h2")
    web.serve(member.ns, "one", 8081)
    ingress = {"protocol": "TCP", "protocol_port": 81, "default_pool": pool(member.six, name="six", protocol="PROXY")}
    made = site.tree(network, http(pool(member)), ingress, vip_address="10.7.1.100")
    groups = only_vip(site, OWNER, made["vip"] + "/32", made["six"] + "/128")
    site.api.must("PUT", f"/ports/{member.port}", {"port": {"security_groups": groups}}, OWNER)
    site.applied()
    calls = [("outside", made["public"], lab.SERVER), ("outside", made["six"], lab.OUTSIDE6)]
    calls += [(it.ns, made[vip], own) for it in (near, routed, member) for vip, own in (("vip", it.ip), ("six", it.six))]
    for ns, address, own in calls:
        site.check(f"{own} calls {address}", f"sees {made['vip']}\n" in (body := get(ns, address)) and f"x-forwarded-for: {own}\r" in body, repr(body))
        site.check(f"{own} calls the ingress", f" {own} " in (body := get(ns, address, 81)), repr(body))
    site.check("a VM calls the floating IP", "one sees" in (body := get(near.ns, made["public"])), repr(body))
    addresses = [it["ip_address"] for it in site.proxies(made)[0]["fixed_ips"]]
    hidden = [(ns, address, port) for ns, address, _ in calls[:4] for port in (*WAYS, 65535)]
    hidden += [(ns, address, 80) for ns in (near.ns, member.ns, "outside") for address in addresses]
    site.check("hidden ways", not (found := [it for it in hidden if "Error" not in get(*it, 0.7)]), found)
    host = site.proxies(made)[0]["binding:host_id"]
    lab.sh(f"ip netns attach proxy {site.web.pids(host)[0]}")
    web.serve(near.ns, "near")
    web.serve("outside", "outside")
    site.check("a proxy calls its VIP", "one sees" in (body := get("proxy", made["vip"])), repr(body))
    site.check("and nothing else", not (found := [it for it in (near.ip, near.six, member.ip, lab.SERVER) if "sees" in get("proxy", it, 8080, 1)]), found)
    listener = next(f"listeners/{it['id']}" for it in site.edit(made, "GET", "listeners") if it["protocol_port"] == 80)
    socket = webs.Browser(near.ns, made["vip"], limit=3).upgrade()
    site.edit(made, "PUT", listener, listener={"allowed_cidrs": [f"{lab.SERVER}/32"]})
    site.check("allowed_cidrs", (found := [own for ns, address, own in calls if "sees" in get(ns, address, limit=2)]) == [lab.SERVER], found)
    site.check("allowed_cidrs cut an open connection", socket.echoes() != "yes")
    site.edit(made, "PUT", listener, listener={"allowed_cidrs": [], "connection_limit": 3})
    held = [webs.Browser("outside", made["public"], limit=4) for _ in range(5)]
    site.check("connection_limit", (count := sum(it.get(keep=True).status == 200 for it in held)) <= 3, count)
    site.check("statistics", True, site.edit(made, "GET", f"{listener}/stats"))
    site.api.must("PUT", f"/ports/{member.port}", {"port": {"security_groups": only_vip(site, OWNER, *(it + "/32" for it in addresses[:1]))}}, OWNER)
    site.applied()
    site.check("a group without the VIP", "sees" not in (body := get("outside", made["public"], 81, 3)), body)
    return site.verdict("only the listeners lead to the member")


def ports() -> tuple[bool, str]:
    """A guest's balancer on a shared network. Neither it nor the owner can put a proxy's port to another use."""
    site = Site()
    network, guest = site.dual(1), "red"
    share = {"object_type": "network", "object_id": network.id, "action": "access_as_shared", "target_tenant": guest}
    share = site.api.must("POST", "/rbac-policies", {"rbac_policy": share}, OWNER)["rbac_policy"]["id"]
    member, owners = site.vm(guest, network, "h0", security_groups=[site.group(guest)]), site.member(network, "h1", "owner")
    web.serve(member.ns, "guest")
    certificate = site.barbican.certify("shop.example")
    rules = [{"type": "PATH", "compare_type": "STARTS_WITH", "value": "/admin"}]
    made = site.lbaas(guest, "loadbalancer", vip_subnet_id=network.subnet, listeners=[web.https(pool(member), certificate, l7policies=[{"action": "REJECT", "rules": rules}])])
    public = site.floating(guest, made["vip_port_id"])["floating_ip_address"]
    site.settle(made)

    def works(when: str) -> None:
        site.applied()
        answers = [webs.Browser("outside", public, webs.trusting(certificate)).get() for _ in range(6)]
        site.check(when, all(it.body.startswith("guest sees") for it in answers), answers[0])

    works("a guest's balancer")
    proxy = site.proxies(made)[0]
    port, address, pages = proxy["id"], proxy["fixed_ips"][0]["ip_address"], made["pools"][0]["id"]
    listener = made["listeners"][0]["id"]
    policy = site.api.must("GET", f"{LBAAS}/l7policies", who=guest)["l7policies"][0]["id"]
    for who in (guest, OWNER):
        router = site.router(who)
        parent = site.api.create(who, "port", network_id=network.id)["id"]
        subports = [{"port_id": port, "segmentation_type": "vlan", "segmentation_id": 5}]
        edits = [{"port_security_enabled": False, "security_groups": []}, {"admin_state_up": False}, {"device_owner": ""}, {"device_id": "x"}, {"fixed_ips": []},
                 {"allowed_address_pairs": [{"ip_address": "10.7.1.77"}]}, {"security_groups": [site.group(who)]}]
        requests = [("PUT", f"/ports/{port}", {"port": it}) for it in edits] + [
            ("PUT", f"/routers/{router}/add_router_interface", {"port_id": port}),
            ("POST", "/trunks", {"trunk": {"port_id": port}}),
            ("POST", "/trunks", {"trunk": {"port_id": parent, "sub_ports": subports}}),
            ("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": {"vip_port_id": port}}),
            ("POST", f"{LBAAS}/pools/{pages}/members", {"member": {"address": address, "protocol_port": 443}}),
            ("POST", f"{LBAAS}/pools/{pages}/members", {"member": {"address": owners.ip, "protocol_port": 8080}}),
            ("POST", "/ports", {"port": {"network_id": network.id, "security_groups": [made["id"]]}}),
            ("POST", "/ports", {"port": {"network_id": network.id, "fixed_ips": [{"ip_address": address}]}}),
            ("DELETE", f"/ports/{port}", None), ("DELETE", f"/rbac-policies/{share}", None)]
        if who == OWNER:
            requests += [("GET", f"{LBAAS}/{it}", None) for it in (f"l7policies/{policy}", f"l7policies/{policy}/rules", f"listeners/{listener}")]
            requests += [("POST", f"{LBAAS}/l7policies", {"l7policy": {"listener_id": listener, "action": "REJECT"}}),
                         ("POST", f"{LBAAS}/l7policies/{policy}/rules", {"rule": rules[0]})]
        for method, path, body in requests:
            reply = site.api.judged(method, path, body, who)
            site.check(f"{who}: {method} {path[:40]} {str(body)[:70]}", 400 <= reply.status < 500 or reply.status == 501, f"{reply.status} {reply.body}"[:170])
    site.check("the owner's list of policies", not (seen := site.api.must("GET", f"{LBAAS}/l7policies", who=OWNER)["l7policies"]), seen)
    works("after those requests")
    site.check("the owner deletes the VIP", (reply := site.api.judged("DELETE", f"/ports/{made['vip_port_id']}", who=OWNER)).ok, reply.body)
    site.check("its proxies go", lab.wait_for(lambda: not any(site.web.jails(it) for it in site.cloud.hosts), 30) and not site.proxies(made))
    site.check("its policies go", not (seen := site.api.must("GET", f"{LBAAS}/l7policies")["l7policies"]), seen)
    return site.verdict("a guest's proxies are out of reach")


def floating() -> tuple[bool, str]:
    """A guest of a shared network gives its floating IP to its own proxy's port, and then closes a group."""
    site = Site()
    network, guest = site.dual(1), "red"
    site.api.must("POST", "/rbac-policies", {"rbac_policy": {"object_type": "network", "object_id": network.id, "action": "access_as_shared", "target_tenant": guest}}, OWNER)
    group = site.group(guest)
    member, near = site.vm(guest, network, "h0", security_groups=[group]), site.guest(network, "h1")
    web.serve(member.ns, "guest")
    made = site.lbaas(guest, "loadbalancer", vip_subnet_id=network.subnet, listeners=[http(pool(member))])
    site.settle(made)
    path = f"/floatingips/{site.floating(guest)['id']}"
    reply = site.api.call("PUT", path, {"floatingip": {"port_id": member.port if CONTROL else site.proxies(made)[0]["id"]}}, guest)
    site.check("the association", reply.status in ((200,) if CONTROL else (400, 409)), f"{reply.status}, and its port_id is {site.api.must('GET', path)['floatingip']['port_id']}")
    for rule in site.api.must("GET", f"/security-group-rules?security_group_id={group}&direction=ingress")["security_group_rules"]:
        site.check("deleting a rule", (reply := site.api.call("DELETE", f"/security-group-rules/{rule['id']}", who=guest)).ok, reply.status)
    site.check("the operator's wait", (reply := site.api.call("GET", "/meshgate/v1/wait?timeout_ms=20000", timeout=30)).ok, reply.body)
    site.check("the closed group", "guest" not in (body := get(near.ns, member.ip, 8080, 2)), repr(body))
    return site.verdict("the association is refused")


def borrowed() -> tuple[bool, str]:
    """A VM's address pair covers the proxies' addresses, but neither the VIP nor the `allowed_cidrs`."""
    site = Site()
    network = site.dual(1)
    member = site.member(network, "h0", "secret", security_groups=only_vip(site, OWNER, "10.7.1.100/32"))
    node = site.guest(network, "h1", allowed_address_pairs=[] if CONTROL else [{"ip_address": "10.7.1.0/28"}])
    made = site.tree(network, http(pool(member), allowed_cidrs=[f"{lab.SERVER}/32"]), vip_address="10.7.1.100")
    site.check("the listener works", "secret" in (body := get("outside", made["public"])), body)
    proxy = site.proxies(made)[0]["fixed_ips"][0]["ip_address"]
    lab.sh(f"ip addr add {proxy}/32 dev eth0", node.ns)
    with lab.connect(node.ns, made["vip"], WAYS[0], source=(proxy, 0), limit=3) as sock:
        try:
            sock.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
            body = sock.recv(999).decode()
        except OSError as error:
            body = repr(error)
    site.check(f"{proxy} calls the VIP's port {WAYS[0]}", "secret" not in body, repr(body))
    return site.verdict("a borrowed address opens nothing")


def readers() -> tuple[bool, str]:
    """A secret is read in the name of the balancer's project: not of the network's owner. An admin's request is checked in its own."""
    site, seen = Site(hosts=2), list[str | None]()
    network, guest, certificate = site.dual(1), "red", site.barbican.certify("shop.example")
    site.api.must("POST", "/rbac-policies", {"rbac_policy": {"object_type": "network", "object_id": network.id, "action": "access_as_shared", "target_tenant": guest}}, OWNER)
    handler = server.BaseHTTPRequestHandler
    send = handler.send_response

    def note(self: server.BaseHTTPRequestHandler, code: int, message: str | None = None) -> None:
        seen.append(self.headers["X-Project-Id"])
        send(self, code, message)

    handler.send_response = note  # type: ignore[method-assign]
    for who, more in ((guest, {}), ("admin", {"project_id": guest})):
        made = site.lbaas(who, "loadbalancer", vip_subnet_id=network.subnet, listeners=[web.https(pool(), certificate)], **more)
        site.settle(made)
        site.edit(made, "PUT", f"listeners/{made['listeners'][0]['id']}", who, listener={"sni_container_refs": [site.barbican.certify("b.example").reference]})
        site.check(f"made by {who}", set(seen) == {guest, who}, seen)
        seen.clear()
    return site.verdict("each secret is read as its balancer's project")


def keys() -> tuple[bool, str]:
    """Wherever a request can name a secret, Barbican is asked for it before that is saved."""
    site = Site(hosts=2)
    network, own = site.dual(1), site.barbican.certify("shop.example")
    member, foreign = site.member(network, "h0", "one"), f"{webs.BARBICAN}/v1/secrets/{uuid.uuid4()}"
    made = site.tree(network, web.https(pool(member), own))
    listener, pages = made["listeners"][0]["id"], made["pools"][0]["id"]
    rules = [{"type": "PATH", "compare_type": "STARTS_WITH", "value": "/"}]
    secure = {"protocol": "TERMINATED_HTTPS", "protocol_port": 444, "default_tls_container_ref": own.reference}
    ends = [{"default_tls_container_ref": foreign}, {"sni_container_refs": [own.reference, foreign]}, {"client_ca_tls_container_ref": foreign},
            {"default_tls_container_ref": foreign.upper().replace("HTTP", "http")}, {"default_tls_container_ref": foreign.rsplit("/", 1)[1]}, {"default_tls_container_ref": foreign + "/"}]
    toward = [{"tls_enabled": is_on, field: foreign} for field in ("tls_container_ref", "ca_tls_container_ref") for is_on in (True, False)]
    policies = [{"action": "REDIRECT_TO_POOL", "redirect_pool": pool(**it), "rules": rules} for it in toward]
    listeners = [secure | it for it in ends] + [secure | {"default_pool": pool(**it)} for it in toward] + [secure | {"l7policies": [it]} for it in policies]
    requests = [("PUT", f"listeners/{listener}", {"listener": it}) for it in ends] + [("PUT", f"pools/{pages}", {"pool": it}) for it in toward]
    requests += [("POST", "pools", {"pool": pool(loadbalancer_id=made["id"], **it)}) for it in toward]
    requests += [("POST", "l7policies", {"l7policy": it | {"listener_id": listener}}) for it in policies]
    requests += [("POST", "listeners", {"listener": it | {"loadbalancer_id": made["id"]}}) for it in listeners]
    trees = [{"listeners": [it]} for it in listeners] + [{"pools": [pool(**it)]} for it in toward]
    requests += [("POST", "loadbalancers", {"loadbalancer": it | {"vip_subnet_id": network.subnet}}) for it in trees]
    requests += [("POST", path, {path: list(body.values())}) for method, path, body in requests if method == "POST"]
    for root in (LBAAS, "/lbaas"):
        replies = [(body, site.api.judged(method, f"{root}/{path}", body, OWNER)) for method, path, body in requests]
        asked = sum("Barbican does not have it" in str(it.body) for _, it in replies)
        taken = [body for body, it in replies if it.ok]
        site.check(f"of {len(requests)} requests to {root}, {asked} asked Barbican. Taken", asked and not taken, taken)
    return site.verdict("a secret that cannot be read is refused everywhere")


def public() -> tuple[bool, str]:
    """Two projects' VIPs on the public subnet, with members of one address."""
    site = Site()
    subnet = site.api.must("GET", f"/subnets?network_id={site.public}&ip_version=4")["subnets"][0]["id"]
    made, guests = {}, {}
    for who in (OWNER, "red"):
        network = site.network(who, "10.7.1.0/24", site.router(who))
        guests[who] = site.vm(who, network, "h0", security_groups=[site.group(who)], fixed_ips=[{"ip_address": "10.7.1.20"}])
        web.serve(guests[who].ns, who)
        pages = pool(members=[{"address": "10.7.1.20", "protocol_port": 8080, "subnet_id": network.subnet}])
        ingress = {"protocol": "TCP", "protocol_port": 81, "default_pool": pages | {"name": "in", "protocol": "PROXY"}}
        made[who] = site.lbaas(who, "loadbalancer", vip_subnet_id=subnet, listeners=[http(pages), ingress])
        site.settle(made[who])
    for who, it in made.items():
        vip = it["vip_address"]
        site.check(f"{who} from the outside", (body := get("outside", vip)).startswith(who) and f"for: {lab.SERVER}\r" in body, repr(body))
        site.check(f"{who}'s PROXY header", f"PROXY TCP4 {lab.SERVER} " in (body := get("outside", vip, 81)), repr(body))
        for name, guest in guests.items():
            site.check(f"{who} from {name}'s VM", (body := get(guest.ns, vip)).startswith(who), repr(body))
        inner = body.split()[2]
        hidden = [("outside", vip, WAYS[0]), (guests[who].ns, vip, WAYS[0]), (guests[who].ns, inner, WAYS[0])]
        hidden += [(guests[who].ns, one["fixed_ips"][0]["ip_address"], 80) for one in site.proxies(it)]
        site.check("hidden ways", not (found := [one for one in hidden if "Error" not in get(*one, 1)]), found)
        site.api.must("DELETE", f"{LBAAS}/loadbalancers/{it['id']}?cascade=true", who=who)
    site.check("the proxies go", lab.wait_for(lambda: not any(site.web.jails(it) for it in site.cloud.hosts), 30))
    return site.verdict("each public VIP leads to its own member")


web.play(clients, ports, floating, borrowed, readers, keys, public)
