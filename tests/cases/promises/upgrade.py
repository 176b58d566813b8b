#!/usr/bin/env python3
"""An upgrade from the release in MG_LAST, and its rollback."""

import os
import socket
import time

from rig.episodes import OUTSIDE, Lab, judge, part, passes, play
from rig.services import SWITCH, WORK, curl, drain, open_socket, play_nova, rig, sh, udp, wait_for

OLD, NEW = os.environ["MG_LAST"], f"{rig.PROJECT}/bin"
KINDS = "networks subnets ports routers floatingips security-groups security-group-rules".split()
CHANGED = {"status", "revision_number", "updated_at", "port_forwardings", "security_group_rules", "port_details"}


class Talk:
    """A TCP connection and a UDP flow through NAT."""

    def __init__(self, guest):
        with open_socket("outside", socket.SOCK_STREAM) as listener:
            listener.bind((OUTSIDE.ip, 0))
            listener.listen()
            self.near = open_socket(guest.ns, socket.SOCK_STREAM)
            self.near.settimeout(8)
            self.near.connect(listener.getsockname())
            self.far = listener.accept()[0]
        self.far.settimeout(6)
        self.sock, self.sink, self.sources = udp(guest.ns), udp("outside", OUTSIDE.ip), set()
        self.datagrams()

    def stream(self):
        try:
            self.near.sendall(b"x")
            self.far.sendall(self.far.recv(9))
            return bool(self.near.recv(9))
        except OSError:
            return False

    def datagrams(self):
        def arrives():
            self.sock.sendto(b"x", self.sink.getsockname())
            time.sleep(0.05)
            for _, source in (got := drain(self.sink)):
                self.sources.add(source)
                self.sink.sendto(b"x", source)
            return got

        return wait_for(arrives, 6) and len(self.sources) == 1


def everything(lab):
    return {it["id"]: it for kind in KINDS for it in lab.api.must("GET", f"/{kind}")[kind.replace("-", "_")]}


def differences(old, new, path=""):
    if isinstance(old, dict) and isinstance(new, dict):
        return [it for key in old if key not in CHANGED for it in differences(old[key], new.get(key), key)]
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return [it for pair in zip(old, new, strict=True) for it in differences(*pair, path)]
    return [(path, old, new)] * (old != new)


def metadata(lab, guest):
    play_nova((SWITCH, 8775))
    for name in [*lab.cloud.apis, guest.host]:
        node = lab.cloud.nodes[name]
        nova = f"--nova-metadata-url http://{SWITCH}:8775 --nova-metadata-secret {WORK}/metadata-secret"
        flags = node.flags
        node.flags += (
            f" --proxy-socket {node.home}/proxy" if name == guest.host else f" --metadata-listen {node.ip}:9698 {nova}"
        )
        lab.restart(name)
        node.flags = flags
    lab.start_proxy(guest.host)
    lab.edit("port", guest.port, "red", name="updated")
    judge(324, "metadata once the port is updated", wait_for(lambda: curl(guest) == f"{guest.server} red 200", 8), True)
    lab.proxies[guest.host].kill()


def borrower(lab):
    """The request for a port that borrows an address of green's, which came with format 5."""
    network = lab.network("green", "172.20.2.0/24")
    lab.api.create("green", "port", network_id=network.id, fixed_ips=[{"ip_address": "172.20.2.99"}])
    return network, {"port": {"network_id": network.id, "project_id": "admin", "allowed_address_pairs": [{"ip_address": "172.20.2.99"}]}}


def too_old(lab):
    """A host goes back although one of its tenants uses what that release lacks."""
    time.sleep(lab.cloud.hold_down + 2)
    plain, (newer, request) = lab.network("blue", "172.20.2.0/24"), borrower(lab)
    lab.api.must("POST", "/ports", request)
    others, users = ([lab.vm(who, network, "h0") for _ in range(2)] for who, network in (("blue", plain), ("green", newer)))
    lab.applied()
    fault = lab.cloud.kill("h0")
    lab.cloud.nodes["h0"].bin = OLD
    fault.end()
    saw = [wait_for(lambda: passes(*others), 10), passes(*users), lab.run("status").returncode]
    judge(323, "another tenant, that tenant, and `status` under too old an agent", saw, [True, [], 1])


@part(159, 320, 321, 322, 323, 324)
def there_and_back(lab):
    cloud = lab.cloud

    def replace(name, programs):
        fault = cloud.kill(name)
        cloud.nodes[name].bin = programs
        fault.end()
        lab.well(name)

    router, idle = lab.router("red"), lab.router("green")
    net = lab.network("red", "172.20.1.0/24", router, dns_nameservers=["192.0.2.53"])
    pair = [{"ip_address": "172.20.1.100"}]
    stayer, mover = lab.open_vm("red", net, "h0", allowed_address_pairs=pair), lab.open_vm("red", net, "h1")
    vip = lab.floating("red", lab.api.create("red", "port", network_id=net.id, fixed_ips=pair)["id"])
    _, feature = borrower(lab)
    talks, before = [Talk(stayer), Talk(mover)], everything(lab)
    cloud.backup()
    for name in ["h2", *cloud.control, *cloud.gateways, "h0", "h1"]:
        if name == "h1":
            statuses = {lab.status_of("POST", "/ports", feature, "admin", server=it) for it in cloud.apis}
            judge(159, "a new feature beside an old host", statuses, {409})
        replace(name, NEW)
        if name == "a1":
            cloud.bin = NEW
        new = lab.open_vm("red", net, "h2" if name in cloud.stores else "h1")
        lab.guests.move(mover, "h2" if mover.host == "h1" else "h1", "prepared")
        saw = [[it.stream(), it.datagrams()] for it in talks], wait_for(lambda: passes(new, OUTSIDE), 3)
        judge(321, f"a boot, a move and open connections after {name}", saw, ([[True, True]] * 2, True))
        lab.delete(new)
    if mover.host != "h1":
        lab.guests.move(mover, "h1", "prepared")
    judge(320, "attributes that read otherwise", differences(before, everything(lab)), [])
    wait_for(lambda: "UPGRADING" not in lab.run("status").stdout, 20, 0.5)
    made = lab.api.judged("POST", "/ports", feature, "admin")
    judge(159, "a new feature afterwards", made.status, 201)
    lab.api.must("DELETE", f"/ports/{made.body['port']['id']}")
    lab.edit("floatingip", vip["id"], "red", port_id=None)
    lab.edit("floatingip", vip["id"], "red", port_id=vip["port_id"])
    lab.edit("router", idle["id"], "green", name="updated")
    lab.applied()
    sh("ip addr add 172.20.1.100/24 dev eth0", stayer.ns)
    judge(324, "a virtual IP's floating IP", len(passes(OUTSIDE, stayer, vip["floating_ip_address"])), 3)
    address = idle["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
    with open_socket("outside", socket.SOCK_RAW, protocol=1) as sock:
        sock.sendto(b"\x08\0\xf7\xfd\0\x01\0\x01", (address, 0))
        time.sleep(0.5)
        judge(324, "a router without a VM answers", [it[20] for it, _ in drain(sock)], [0])
    metadata(lab, stayer)
    group = lab.api.create("red", "security_group", name="six")["id"]
    lab.api.create("red", "security_group_rule", security_group_id=group, direction="ingress", ethertype="IPv6")
    closed = lab.vm("red", net, "h0", security_groups=[group], dns_name="kept")
    judge(322, "check-rollback", lab.run(f"check-rollback 0.4.0 {cloud.store_flags()}").returncode, 0)
    for name in ["h2", "h1", "h0", *cloud.gateways, *reversed(cloud.control)]:
        replace(name, OLD)
        if name == "h2":
            time.sleep(2)
            lab.guests.move(mover, "h2", "prepared")
        saw = [talks[1].stream(), [it.datagrams() for it in talks], Talk(stayer).stream()]
        judge(322, f"after {name} is rolled back", saw, [True, [True, True], True])
    judge(323, "an IPv6 rule under the old release", passes(stayer, closed), [])
    lab.edit("port", closed.port, "red", name="edited")
    for name in cloud.control + cloud.gateways + cloud.hosts:
        replace(name, NEW)
    judge(323, "a field that the old release did not know", lab.show("port", closed.port)["dns_name"], "kept")
    wait_for(lambda: "UPGRADING" not in lab.run("status").stdout, 20, 0.5)
    began = time.monotonic()
    while (done := lab.run(f"restore {WORK}/backup --replace --epoch 1000 {cloud.store_flags()}")).returncode:
        print(f"after {time.monotonic() - began:.1f} s: {done.stderr}")  # the store learns a moment after `status`
        if time.monotonic() > began + 10:
            break
        time.sleep(0.2)
    judge(320, "the old release's backup", [done.returncode, differences(before, everything(lab))], [0, []])
    too_old(lab)


def make():
    lab = Lab(hosts=3, gateways=2, programs=OLD)
    lab.groups = {"red": lab.api.create("red", "security_group", name="open")["id"]}
    lab.api.create("red", "security_group_rule", security_group_id=lab.groups["red"], direction="ingress")
    return lab


play(make)
