"""A small cloud, and guests on any network."""

import contextlib
import itertools
import random
import socket
import subprocess
import time
import types

import rig

from cloud import OTHER_SERVER, POOL, WORK  # noqa: F401
from guests import Guest, Guests
from linux import SO_RCVBUFFORCE, Incomplete, now, open_socket, sh, wait_for  # noqa: F401

LBAAS, SWITCH = "/load-balancer/v2/lbaas", "10.0.0.254"


class NoTraffic:
    def join(self, *_, **__):
        return []

    leave = serve = join


class Lab:
    """`ledger` gives each API server a folder. `proxy` gives each host's agent a socket for a proxy."""

    def __init__(self, hosts=2, gateways=1, stores=1, ledger=False, proxy=False, **layout):
        self.record = rig.Recorder()
        self.cloud = cloud = rig.Cloud(rig.PROJECT, rig.LOGS, self.record, hosts=hosts, gateways=gateways, stores=stores, **layout)
        for node in cloud.nodes.values():
            if ledger and node.role == "api":
                node.flags = f"--dir {node.disk}/data"
            if proxy and node.role == "host":
                node.flags = f"--proxy-socket {node.home}/proxy"
        cloud.build()
        self.api = rig.Api(cloud)
        self.guests = Guests(cloud, self.api, NoTraffic(), random.Random())
        self.public, self.numbers = self.guests.public, itertools.count(1)

    def applied(self):
        self.api.must("GET", "/meshgate/v1/wait?timeout_ms=5000")

    def restart(self, *names):
        for name in names:
            self.cloud.kill(name).end()
        self.well(*names)

    def well(self, *names):
        if not wait_for(lambda: all(map(self.cloud.healthy, names)), 30):
            raise Incomplete(f"{names} did not come back")

    def remove_public_network(self):
        for tenant in self.guests.tenants:
            self.api.must("PUT", f"/routers/{tenant.router}", {"router": {"external_gateway_info": None}}, tenant.name)
        self.api.must("DELETE", f"/networks/{self.public}")
        time.sleep(self.cloud.hold_down + 1)

    def group(self, project, **more):
        """One that admits everything."""
        group = self.api.create(project, "security_group", name="open", **more)["id"]
        for version in ("IPv4", "IPv6"):
            self.api.create(project, "security_group_rule", security_group_id=group, direction="ingress", ethertype=version)
        return group

    def router(self, project):
        return self.api.create(project, "router", external_gateway_info={"network_id": self.public})

    def network(self, project, cidr, router=None, network=None, **more):
        network = network or self.api.create(project, "network")["id"]
        subnet = self.api.create(project, "subnet", network_id=network, ip_version=6 if ":" in cidr else 4, cidr=cidr, **more)
        if router:
            self.api.must("PUT", f"/routers/{router['id']}/add_router_interface", {"subnet_id": subnet["id"]}, project)
        return types.SimpleNamespace(id=network, subnet=subnet["id"])

    def vm(self, project, network, host, **more):
        port = self.api.create(project, "port", network_id=network.id, **more)
        guest = Guest(types.SimpleNamespace(name=project), next(self.numbers), 0)
        guest.port, guest.mac = port["id"], port["mac_address"]
        guest.addresses = [it["ip_address"] for it in port["fixed_ips"]]
        guest.ip = next((it for it in guest.addresses if ":" not in it), "192.0.0.2")
        guest.router_ip = guest.ip.rsplit(".", 1)[0] + ".1"
        self.guests.bind(guest, host)
        self.guests.boot(guest, host)
        self.guests.all.append(guest)
        self.guests.wait_until_active(guest)
        return guest

    def delete(self, guest):
        self.guests._remove_device(guest, guest.host)
        self.guests.all.remove(guest)
        self.api.must("DELETE", f"/ports/{guest.port}")

    def floating(self, project, port=None, **more):
        return self.api.create(project, "floatingip", floating_network_id=self.public, **({"port_id": port} if port else {}), **more)

    def lbaas(self, project, kind, **attributes):
        return self.api.must("POST", f"{LBAAS}/{kind}s", {kind.rsplit("/", 1)[-1]: attributes}, project)[kind.rsplit("/", 1)[-1]]

    def balancer(self, project, network, members, port, protocol="UDP", **more):
        made = self.lbaas(project, "loadbalancer", vip_subnet_id=network.subnet, **more)
        made["listener"] = self.lbaas(project, "listener", loadbalancer_id=made["id"], protocol=protocol, protocol_port=port)["id"]
        made["pool"] = self.lbaas(project, "pool", listener_id=made["listener"], protocol=protocol, lb_algorithm="ROUND_ROBIN")["id"]
        made["members"] = [self.lbaas(project, f"pools/{made['pool']}/member", address=it.ip, protocol_port=port)["id"] for it in members]
        return made

    def policy(self, kbps=None, direction="egress", dscp=None, kpps=None, **more):
        policy = self.api.must("POST", "/qos/policies", {"policy": {"name": "limit", "shared": True} | more})["policy"]["id"]
        rules = [("bandwidth_limit", {"max_kbps": kbps, "direction": direction})] * bool(kbps)
        rules += [("packet_rate_limit", {"max_kpps": kpps, "direction": direction})] * bool(kpps) + [("dscp_marking", {"dscp_mark": dscp})] * bool(dscp)
        for kind, rule in rules:
            self.api.must("POST", f"/qos/policies/{policy}/{kind}_rules", {f"{kind}_rule": rule})
        return policy

    def usage(self, query="by=port", server="a0"):
        return self.api.must("GET", f"/meshgate/v1/usage?{query}", server=server)

    def start_proxy(self, host, flags=""):
        node = self.cloud.nodes[host]
        line = f"nsenter --net=/run/netns/{host} {node.bin}/meshgate proxy --agent-socket {node.home}/proxy --credentials {node.home}/keys/credentials {flags}"
        return subprocess.Popen(line.split(), stderr=open(f"{rig.LOGS}/{host}-proxy.log", "a"))


def udp(ns, address="0.0.0.0", port=0):
    sock = open_socket(ns, family=socket.AF_INET6 if ":" in address else socket.AF_INET)
    sock.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    sock.bind((address, port))
    sock.settimeout(1)
    return sock


def drain(sock):
    got = []
    sock.setblocking(False)
    with contextlib.suppress(OSError):
        while True:
            got.append(sock.recv(70000))
    sock.settimeout(1)
    return got


def send_out(guest, count=200, length=1000):
    """Sends datagrams of that IP length to the outside. Returns the bytes that have arrived there."""
    with udp("outside", OTHER_SERVER) as sink, udp(guest.ns) as sock:
        for _ in range(count):
            sock.sendto(bytes(length - 28), sink.getsockname())
            time.sleep(0.002)
        time.sleep(0.7)
        if (arrived := len(drain(sink))) != count:
            raise Incomplete(f"only {arrived} of {count} datagrams arrived")
    return count * length


def clear_of_a_reading(seconds, period=300):
    """API servers read the hosts 2 s before each fifth minute. Waits until the next reading is that far off."""
    left = period - (time.time() + 2) % period
    if left < seconds:
        time.sleep(left + 3)


class Tally:
    """Many small checks in one cloud."""

    def __init__(self):
        self.count, self.wrong = 0, []

    def __call__(self, what, saw, *wanted):
        self.count += 1
        if saw not in wanted:
            self.wrong.append(what)
            print(f"WRONG {what}: saw {saw!r}, wanted {' or '.join(map(repr, wanted))}", flush=True)

    def result(self):
        return bool(self.wrong), f"{len(self.wrong)} of {self.count} checks failed {self.wrong[:4] or ''}"
