#!/usr/bin/env python3
"""What the API answers and refuses, and what it tells Nova."""

import http.server
import json
import os
import pathlib
import random
import socketserver
import subprocess
import time
import uuid

from rig.episodes import OUTSIDE, Lab, judge, part, passes, play
from rig.services import SWITCH, WORK, now, spawn, wait_for

EVENTS, TOKENS, NOVA = [], {}, {"status": 200}
LBAAS = "/load-balancer/v2/lbaas"


class StandIn(http.server.BaseHTTPRequestHandler):
    """Keystone for a GET, and Nova for a POST."""

    def reply(self, status, body):
        text = json.dumps(body).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    def do_GET(self):
        token = TOKENS.get(self.headers["X-Subject-Token"])
        if token and token["expires_at"] < "2020" and "allow_expired" not in self.path:
            token = None
        self.reply(200 if token else 404, {"token": token})

    def do_POST(self):
        events, status = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"], NOVA["status"]
        EVENTS.extend(events * (status == 200))
        self.reply(status, {"events": [it | {"code": 200} for it in events]})


def make():
    socketserver.ThreadingTCPServer.request_queue_size = 256
    spawn(socketserver.ThreadingTCPServer(("", 8774), StandIn).serve_forever)
    url = f"http://{SWITCH}:8774"
    flags = f"--keystone-url {url}/v3 --nova-url {url}/v2.1 --nova-auth {WORK}/nova.toml"
    return Lab(hosts=3, stores=3, hold_down=6, flags={"api": flags})


@part(228, 151, 152)
def differences(lab):
    router = lab.router("red")
    net, shared = lab.network("red", "172.20.1.0/24", router), lab.network("green", "172.20.2.0/24")
    lab.share("green", shared, "red")
    port, free = (lab.api.create("red", "port", network_id=net.id) for _ in range(2))
    bound = lab.api.create("admin", "port", network_id=net.id, **{"binding:host_id": "h0"})
    public, idle, group = lab.floating("red", port["id"]), lab.floating("red"), lab.group("red")
    interface = lab.api.must("GET", f"/ports?device_id={router['id']}&network_id={net.id}")["ports"][0]["id"]
    subnet, rule = {"network_id": net.id, "ip_version": 4}, {"security_group_id": group, "direction": "ingress"}
    forward = {
        "protocol": "tcp",
        "external_port": 1,
        "internal_port": 1,
        "internal_port_id": free["id"],
        "internal_ip_address": free["fixed_ips"][0]["ip_address"],
    }
    taken = {"internal_port_id": port["id"], "internal_ip_address": port["fixed_ips"][0]["ip_address"]}
    external = {"object_type": "network", "object_id": net.id, "action": "access_as_external", "target_tenant": "*"}
    on_net, forwards = {"network_id": net.id}, f"floatingips/{idle['id']}/port_forwardings"
    ports = {"port_range_min": 1, "port_range_max": 2}
    table = [
        (400, "POST", "subnets", "subnet", subnet | {"ip_version": 6, "subnetpool_id": "prefix_delegation"}),
        (400, "PUT", f"routers/{router['id']}/add_router_interface", None, {"subnet_id": shared.subnet}),
        (403, "POST", "rbac-policies", "rbac_policy", external),
        (409, "PUT!", f"networks/{lab.public}", "network", {"router:external": False}),
        (400, "PUT!", f"ports/{bound['id']}", "port", {"binding:host_id": "nowhere"}),
        (200, "PUT!", f"ports/{free['id']}", "port", {"binding:host_id": "nowhere"}),
        (200, "PUT!", f"ports/{free['id']}", "port", {"binding:host_id": ""}),
        (400, "POST", "ports", "port", on_net | {"binding:vnic_type": "direct"}),
        *((400, "POST!", "routers", "router", {it: False}) for it in ("ha", "distributed")),
        *(
            (400, "POST", "security-group-rules", "security_group_rule", rule | ports | {"protocol": it})
            for it in ("sctp", "dccp", "udplite")
        ),
        (400, "POST", forwards, "port_forwarding", forward | {"protocol": "sctp"}),
        *((400, "POST", "subnets", "subnet", subnet | {"cidr": it}) for it in ("240.0.0.0/24", "10.1.1.0/31")),
        (400, "POST", "subnets", "subnet", subnet | {"cidr": "10.1.1.0/24", "gateway_ip": "10.2.2.2"}),
        (400, "POST", "floatingips", "floatingip", {"floating_network_id": lab.public, "dns_name": "a"}),
        (400, "POST!", "ports", "port", on_net | {"device_owner": "network:router_interface"}),
        (400, "POST", "ports", "port", on_net | {"mac_address": "01:00:5e:00:00:01"}),
        (
            400,
            "PUT",
            f"routers/{router['id']}/add_extraroutes",
            "router",
            {"routes": [{"destination": "x", "nexthop": "y"}]},
        ),
        (409, "PUT", f"ports/{port['id']}", "port", {"fixed_ips": []}),
        (409, "POST", forwards, "port_forwarding", forward | taken),
        (409, "POST", f"floatingips/{public['id']}/port_forwardings", "port_forwarding", forward),
        (409, "PUT", f"ports/{interface}", "port", {"fixed_ips": [{"ip_address": "172.20.1.99"}]}),
        (409, "PUT!", f"ports/{interface}", "port", {"binding:host_id": "h0"}),
        (201, "POST", forwards, "port_forwarding", forward),
        (409, "DELETE", f"floatingips/{idle['id']}", None, None),
        *(
            (400, "POST", "security-group-rules", "security_group_rule", rule | {"protocol": it})
            for it in (41, 43, 44, 58, 59, 60)
        ),
        (400, "POST", "ports", "port", on_net | {"security_groups": [group, group]}),
        (201, "POST", "ports", "port", on_net | {"name": None, "description": None, "tags": ["a"]}),
        (200, "GET", "ports?sort_key=description&sort_dir=asc&dns_name=a", None, None),
        (201, "POST", "routers", "router", {"external_gateway_info": {"network_id": lab.public, "enable_snat": False}}),
        (
            201,
            "POST",
            "floatingips",
            "floatingip",
            {"floating_network_id": lab.public, "floating_ip_address": "198.18.3.200"},
        ),
        (200, "PUT", f"ports/{free['id']}", "port", {"mac_address": "fa:16:3e:01:02:03"}),
        (200, "PUT!", "quotas/red", "quota", {"router": 1}),
        (200, "PUT!", "quotas/red", "quota", {"router": 100}),
    ]
    for status, method, path, kind, body in table:
        who = "admin" if "!" in method else "red"
        judge(
            228,
            f"{method} {path} {body}",
            lab.status_of(method.strip("!"), f"/{path}", {kind: body} if kind else body, who),
            status,
        )
    names = []
    for project in ("blue", "spare"):
        big = lab.network(project, "172.16.0.0/16")
        names += [
            it["id"][:11]
            for it in lab.api.must("POST", "/ports?fields=id", {"ports": [{"network_id": big.id}] * 5000}, project)[
                "ports"
            ]
        ]
    judge(151, "device names of 10,000 ports", len(set(names)), 10000)
    lab.api.must("PUT", "/quotas/spare", {"quota": {"store_mib": 1}})
    long = {"network_id": big.id, "name": "n" * 255, "description": "d" * 255}
    judge(152, "a project over its size", lab.status_of("POST", "/ports", {"ports": [long] * 3000}, "spare"), 409)
    lab.api.must("DELETE", "/quotas/spare")
    judge(
        152, "10,001 in one write", lab.status_of("POST", "/networks", {"networks": [{}] * 10001}, "ledger"), 400, 413
    )


@part(232)
def keystone(lab):
    def token(*roles, **more):
        TOKENS[name := uuid.uuid4().hex] = {
            "expires_at": "2099-01-01T00:00:00.000000Z",
            "user": {"name": "u"},
            "roles": [{"name": it} for it in roles],
            **more,
        }
        return name

    def call(name, method="GET", path="/networks", service=None):
        headers = {"X-Auth-Token": name} | ({"X-Service-Token": service} if service else {})
        return lab.api.call(method, path, {"network": {}} if method == "POST" else None, headers=headers)

    red = {"project": {"id": "red"}}
    member, service = token("member", **red), token("service", project={"id": "service"})
    expired = token("member", **red, expires_at="2019-01-01T00:00:00.000000Z")
    rules = {"access_rules": [{"service": "network", "method": "GET", "path": "/v2.0/networks"}]}
    limited = token("member", **red, application_credential=rules)
    judge(
        232,
        "member, reader, unknown",
        [call(it, "POST").status for it in (member, token("reader", **red), "x")],
        [201, 403, 401],
    )
    judge(232, "a trust", call(token("member", **red, **{"OS-TRUST:trust": {"id": "t"}}), "POST").status, 201)
    judge(
        232,
        "expired: with a service's token, alone, with a member's",
        [call(expired, service=it).status for it in (service, None, member) * 2],
        [200, 401, 401] * 2,
    )
    judge(
        232,
        "access rules",
        [
            call(limited).status,
            call(limited, path="/ports").status,
            call(limited, "POST").status,
            call(limited, path="/ports", service=service).status,
        ],
        [200, 401, 401, 200],
    )
    for name, it in (
        ("system", token("admin", system={"all": True})),
        ("domain", token("admin", domain={"id": "d"})),
        ("no role", token("other", **red)),
    ):
        judge(
            232, name, [[one["id"] for one in call(it).body["networks"]], call(it, "POST").status], [[lab.public], 403]
        )
    del TOKENS[member]
    time.sleep(2.3)
    judge(232, "a revoked token", [call(member).status for _ in range(6)], [401] * 6)


@part(233)
def links(lab):
    node, audit = lab.cloud.nodes["a0"], pathlib.Path("/run/audit.log")

    def link(**headers):
        headers = {name.replace("_", "-"): it for name, it in headers.items()}
        return (
            lab.api.call("GET", "/networks?limit=1", server="a0", headers=headers)
            .body["networks_links"][0]["href"]
            .split("/v2.0")[0]
        )

    judge(
        233,
        "by address, and by name",
        [link(), link(Host="net.example:9696")],
        [f"http://{node.ip}:9696", "https://net.example:9696"],
    )
    for trusted in ("10.0.0.253", SWITCH):
        flags, node.flags = node.flags, f"{node.flags} --trusted-proxies {trusted}/32 --audit-log {audit}"
        lab.restart("a0")
        node.flags = flags
        lab.api.judged("POST", "/networks", {"network": {}}, "red", "a0", {"X-Forwarded-For": "192.0.2.1, 192.0.2.2"})
        time.sleep(0.5)
        saw = [
            link(Host="net.example", X_Forwarded_Host="front.example"),
            json.loads(audit.read_text().splitlines()[-1])["source"],
        ]
        judge(
            233,
            f"with {trusted} as the proxy",
            saw,
            ["https://front.example", "192.0.2.2"] if trusted == SWITCH else ["https://net.example", SWITCH],
        )


@part(234, 147)
def addresses(lab):
    one = lab.floating("green")
    lab.api.must("DELETE", f"/floatingips/{one['id']}")
    body = {"floatingip": {"floating_network_id": lab.public, "floating_ip_address": one["floating_ip_address"]}}
    time.sleep(1)
    reply = lab.api.judged("POST", "/floatingips", body, "blue")
    judge(
        234,
        "a claim in quarantine",
        [reply.status, reply.body],
        lambda it: it[0] == 409 and any(f" {n} s" in str(it) for n in range(3, 8)),
    )
    router = lab.router("ledger")
    net = lab.network("ledger", "172.20.3.0/24", router)

    def count():
        return len(lab.show("router", router["id"])["external_gateway_info"]["external_fixed_ips"])

    bulk = [{"network_id": net.id, "binding:host_id": "h0", "project_id": "ledger"}] * 70
    ports = lab.api.must("POST", "/ports", {"ports": bulk})["ports"]
    judge(234, "a router with 70 VMs takes another address", wait_for(lambda: count() == 2, 5), True)
    for port in ports:
        lab.api.must("DELETE", f"/ports/{port['id']}")
    judge(234, "and releases it", wait_for(lambda: count() == 1, 20, 0.3), True)

    first = lab.open_vm("ledger", net, "h0")
    public = lab.floating("ledger", first.port)
    address, second = public["floating_ip_address"], lab.network("ledger", "172.20.4.0/24")
    guest = lab.open_vm("ledger", second, "h1")
    judge(147, "the floating IP is used", passes(first, OUTSIDE), [address] * 3)
    lab.api.must("DELETE", f"/floatingips/{public['id']}")
    began = now()
    gateway = {"network_id": lab.public, "external_fixed_ips": [{"ip_address": address}]}
    router = lab.api.create("admin", "router", project_id="ledger", external_gateway_info=gateway)
    lab.api.must("PUT", f"/routers/{router['id']}/add_router_interface", {"subnet_id": second.subnet})
    seen = []
    while now() - began < 5.5:
        seen += passes(guest, OUTSIDE, wait=0.1)
    judge(
        147,
        "sources during its quarantine",
        [address in seen, wait_for(lambda: passes(guest, OUTSIDE), 15)],
        [False, True],
    )


@part(272, 273, 280)
def shares(lab):
    net = lab.network("green", "172.20.5.0/24", lab.router("green"))
    lab.share("green", net, "ledger")
    group = lab.api.create("ledger", "security_group", name="copied")["id"]
    sender, guest = lab.open_vm("green", net, "h0"), lab.vm("ledger", net, "h1", security_groups=[group])
    body, wrong, unknown = {"security_group_id": group, "direction": "ingress", "protocol": "udp"}, [], 0
    for turn in range(10):
        rule = lab.api.create("ledger", "security_group_rule", **body)["id"]
        lab.applied()
        wrong += [("closed", turn)] * (not passes(sender, guest, wait=0.1))
        faults = []
        killer = spawn(
            lambda: turn > 2 and (time.sleep(random.random() * 0.008) or faults.append(lab.cloud.kill("a0")))
        )
        status = lab.api.call("DELETE", f"/security-group-rules/{rule}", who="ledger", server="a0").status
        killer.join()
        unknown += status != 204
        time.sleep(0.3 if status == 204 else 1.5)
        is_gone = lab.api.judged("GET", f"/security-group-rules/{rule}", server="a1").status == 404
        wrong += [(status, is_gone, turn)] * (bool(passes(sender, guest, wait=0.1)) == is_gone)
        for fault in faults:
            fault.end()
        lab.well("a0")
        lab.api.insist("DELETE", f"/security-group-rules/{rule}")
    judge(272, f"packets that differ from the API after deletions, of which a kill met {unknown}", wrong, [])

    def make(path, kind, who="ledger", **body):
        return lab.api.judged("POST", f"{LBAAS}/{path}", {kind: body}, who)

    balancer = make("loadbalancers", "loadbalancer", vip_subnet_id=net.subnet).body["loadbalancer"]
    pool = make("pools", "pool", loadbalancer_id=balancer["id"], protocol="TCP", lb_algorithm="ROUND_ROBIN").body[
        "pool"
    ]["id"]
    judge(
        273,
        "its own member, and the owner's",
        [make(f"pools/{pool}/members", "member", address=it.ip, protocol_port=80).status for it in (guest, sender)],
        [201, 501],
    )
    for project, status in (("green", 201), ("ledger", 409)):
        lab.api.must("PUT", f"{LBAAS}/quotas/{project}", {"quota": {"load_balancer": 0}})
        judge(
            273,
            f"{project} has no quota",
            make("loadbalancers", "loadbalancer", vip_subnet_id=net.subnet).status,
            status,
        )
    lab.api.must("DELETE", f"/ports/{balancer['vip_port_id']}", who="green")
    judge(
        273, "it goes with its port", lab.status_of("GET", f"{LBAAS}/loadbalancers/{balancer['id']}", who="ledger"), 404
    )

    def policy(**more):
        return lab.api.must("POST", "/qos/policies", {"policy": {"name": "q", **more}})["policy"]["id"]

    hidden, offered, router = policy(), policy(shared=True), lab.router("ledger")["id"]
    own, public = lab.api.create("ledger", "network")["id"], lab.floating("ledger")["id"]
    for kind, id in (("port", guest.port), ("network", own), ("floatingip", public)):
        lab.edit(kind, id, qos_policy_id=hidden)
        tried = [
            lab.status_of("PUT", f"/{kind}s/{id}", {kind: {"qos_policy_id": it}}, "ledger") for it in (None, offered)
        ]
        judge(280, f"a {kind}'s imposed policy after {tried}", lab.show(kind, id)["qos_policy_id"], hidden)
    gateway = {"network_id": lab.public}
    lab.edit("router", router, external_gateway_info=gateway | {"qos_policy_id": hidden})
    for more in ({}, {"qos_policy_id": None}, {"qos_policy_id": offered}, {"enable_snat": False}):
        lab.status_of("PUT", f"/routers/{router}", {"router": {"external_gateway_info": gateway | more}}, "ledger")
        judge(
            280,
            f"a router's after {more}",
            lab.show("router", router)["external_gateway_info"]["qos_policy_id"],
            hidden,
        )
    default = policy(project_id="ledger", is_default=True)
    judge(280, "a default policy", lab.api.create("ledger", "network")["qos_policy_id"], default)


@part(313)
def nova(lab):
    net = lab.network("red", "172.20.6.0/24", lab.router("red"))
    ports = [
        lab.api.create("red", "port", network_id=net.id, device_owner="compute:nova", device_id=str(uuid.uuid4()))
        for _ in range(12)
    ]
    public = lab.floating("red", ports[0]["id"])["id"]
    gone = lab.floating("red", ports[6]["id"])["id"]
    time.sleep(2)
    NOVA["status"] = 503
    time.sleep(0.2)
    EVENTS.clear()
    lab.edit("floatingip", public, "red", port_id=ports[1]["id"])
    lab.edit("port", ports[2]["id"], "red", fixed_ips=[{"ip_address": "172.20.6.99"}])
    lab.edit("port", ports[3]["id"], "red", mac_address="fa:16:3e:09:09:09")
    lab.edit("port", ports[4]["id"], "red", admin_state_up=False)
    lab.floating("red", ports[5]["id"])
    lab.api.must("DELETE", f"/floatingips/{gone}", who="red")
    for port in ports[7:]:
        lab.api.must("DELETE", f"/ports/{port['id']}", who="red")
    faults = [lab.cloud.reboot(it, "empty") for it in lab.cloud.apis] + [lab.cloud.kill(lab.cloud.stores[0])]
    NOVA["status"] = 200
    for fault in faults:
        fault.end()
    wanted = {("network-changed" if n < 7 else "network-vif-deleted", it["device_id"]) for n, it in enumerate(ports)}

    def missing():
        return wanted - {(it["name"], it["server_uuid"]) for it in EVENTS}

    wait_for(lambda: not missing(), 60)
    judge(313, "events that are missing after all servers lost their disks", missing(), set())
    lab.well(*lab.cloud.control)


@part(313)
def side_effects(lab):
    """Writes that change or delete a server's port without naming it."""

    def server(project, net, **more):
        return lab.api.create(
            project, "port", network_id=net.id, device_owner="compute:nova", device_id=str(uuid.uuid4()), **more
        )

    def tells(what, name, port, method, path, body=None, who="admin"):
        time.sleep(0.7)
        EVENTS.clear()
        reply = lab.api.insist(method, path, body, who)
        is_told = wait_for(
            lambda: any((it["name"], it["server_uuid"]) == (name, port["device_id"]) for it in EVENTS), 4
        )
        judge(313, f"{name} for {what}, which got {reply.status}", is_told, reply.ok)
        return reply.body

    changed, deleted = "network-changed", "network-vif-deleted"
    net = lab.network("green", "172.20.16.0/24", lab.router("green"))
    lab.share("green", net, "blue")
    for project in ("green", "blue"):
        port = server(project, net)
        body = {"floating_network_id": lab.public, "port_id": port["id"]}
        made = tells(
            f"{project}'s floating IP in bulk", changed, port, "POST", "/floatingips", {"floatingips": [body]}, project
        )
        path = f"/floatingips/{made['floatingips'][0]['id']}"
        tells(
            f"{project}'s floating IP taken off", changed, port, "PUT", path, {"floatingip": {"port_id": None}}, project
        )
        tells(f"{project}'s put back", changed, port, "PUT", path, {"floatingip": {"port_id": port["id"]}}, project)
        elsewhere = server(project, lab.network(project, "172.20.17.0/24", lab.router(project)))
        tells(
            f"{project}'s moved to another network",
            changed,
            port,
            "PUT",
            path,
            {"floatingip": {"port_id": elsewhere["id"]}},
            project,
        )
        tells(
            f"{project}'s moved back", changed, elsewhere, "PUT", path, {"floatingip": {"port_id": port["id"]}}, project
        )
        tells(f"{project}'s deleted", changed, port, "DELETE", path, None, project)
        slaac = {
            "network_id": net.id,
            "ip_version": 6,
            "cidr": "fd00:16::/64",
            "ipv6_address_mode": "slaac",
            "ipv6_ra_mode": "slaac",
        }
        made = tells(
            f"a SLAAC subnet under {project}'s port", changed, port, "POST", "/subnets", {"subnet": slaac}, "green"
        )
        tells(
            f"its deletion under {project}'s port",
            changed,
            port,
            "DELETE",
            f"/subnets/{made['subnet']['id']}",
            None,
            "green",
        )
        tells(
            f"the owner's deletion of {project}'s port", deleted, port, "DELETE", f"/ports/{port['id']}", None, "green"
        )
    own = lab.network("blue", "172.20.18.0/24")
    tells("a network's deletion", deleted, server("blue", own), "DELETE", f"/networks/{own.id}", None, "blue")


@part(104, 310, 317, 148)
def operators(lab):
    net = lab.network("red", "172.20.7.0/24")
    ports = [
        lab.api.create("admin", "port", network_id=net.id, device_owner=it, **{"binding:host_id": "h2"})["id"]
        for it in ("", "", "compute:nova")
    ]

    def hosts():
        return [lab.show("port", it)["binding:host_id"] == "h2" for it in ports]

    for flags in ("", "--dry-run", "--dry-run --force", "--force"):
        lab.run(f"evacuate h2 {flags}")
        judge(310, f"still there after evacuate {flags}", hosts(), [flags != "--force"] * 3)
    lab.api.must("DELETE", f"/ports/{ports.pop()}")
    os.makedirs("/run/libvirt/qemu")
    daemon = subprocess.Popen(["sleep", "60"])
    pathlib.Path("/run/libvirt/qemu/driver.pid").write_text(str(daemon.pid))
    wait_for(lambda: "hook" in lab.run("status").stdout, 15, 0.5)
    time.sleep(2)
    judge(
        104,
        "a move, a prepared move and a new port",
        [
            lab.status_of("PUT", f"/ports/{ports[0]}", {"port": {"binding:host_id": "h2"}}, "admin"),
            lab.status_of("POST", f"/ports/{ports[0]}/bindings", {"binding": {"host": "h2"}}, "admin"),
            lab.status_of("POST", "/ports", {"port": {"network_id": net.id, "binding:host_id": "h2"}}, "admin"),
        ],
        [409] * 3,
    )
    daemon.kill()
    daemon.wait()
    move = {"port": {"binding:host_id": "h2"}}
    judge(
        104,
        "without libvirt",
        wait_for(lambda: lab.status_of("PUT", f"/ports/{ports[0]}", move, "admin") == 200, 15, 0.5),
        True,
    )

    lab.cloud.backup()
    marker = lab.api.create("red", "network")["id"]
    lab.cloud.in_service.discard("h2")
    for words in (
        f"restore {WORK}/backup {lab.cloud.store_flags()}",
        f"restore {WORK}/backup --replace {lab.cloud.rebuild_flags()}",
        f"new-epoch {lab.cloud.rebuild_flags()}",
    ):
        failed = lab.run(f"{words} --epoch 1000").returncode != 0
        enrolled = lab.api.must("GET", "/meshgate/v1/hosts/h2")["enrolled"]
        judge(
            317,
            words.split(" --store")[0],
            [failed, lab.status_of("GET", f"/networks/{marker}"), enrolled],
            [True, 200, True],
        )

    net = lab.network("red", "172.20.8.0/24", lab.router("red"))
    one, two = lab.open_vm("red", net, "h0"), lab.open_vm("red", net, "h1")
    judge(
        148,
        "before any fault",
        wait_for(lambda: not lab.cloud.status()["problems"], 15, 0.5) or lab.cloud.status()["problems"],
        True,
    )
    for other, target in (("h1", two), ("g0", OUTSIDE)):
        fault = lab.cloud.cut("h0", [other])
        named = wait_for(lambda: passes(one, target) or "h0" in str(lab.cloud.status()["problems"]), 30)
        judge(148, f"h0 does not reach {other}", [named, lab.run("status").returncode], [True, 1])
        fault.end()
        wait_for(lambda: passes(one, target) and not lab.cloud.status()["problems"], 20)
    lab.run("retire h2 --force")
    judge(148, "ports on a retired host", wait_for(lambda: "h2" in str(lab.cloud.status()["problems"]), 10, 0.5), True)


play(make)
