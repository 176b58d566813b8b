"""One project's dual-stack networks, groups, Linux guests, and counted datagrams."""

import contextlib
import ipaddress
import itertools
import json
import os
import socket
import struct
import sys
import time

import rig

from cloud import CALLER, PRIVATE_SERVER, SERVER  # noqa: F401
from guests import Guest
from linux import Incomplete, checksum, mac_bytes, now, open_socket, sh, sniffer, spawn, wait_for  # noqa: F401

ARGUMENTS = [it for it in sys.argv[1:] if it not in ("control", "previous")]
POOL6, SERVER6 = "2001:db8:100::/48", "2001:db8:ffff::2"


def address(net, last, six=False):
    return f"2001:db8:100:{net + 1}::{last}" if six else f"192.168.{net}.{last}"


def prefix(net, six=False):
    return address(net, "", True) + "/64" if six else address(net, 0) + "/24"


def ipv6_on(ns, *devices):
    sh("; ".join(f"sysctl -qw net.ipv6.conf.{it}.accept_dad=0 net.ipv6.conf.{it}.accept_ra=0 net.ipv6.conf.{it}.disable_ipv6=0"
                 for it in devices or ("lo", "eth0")), ns)


class Lab(rig.World):
    """Red has the networks 0 and 1 on one router. With `six`, each network has a public IPv6 subnet too."""

    def __init__(self, hosts=3, gateways=1, six=False, **layout):
        if "previous" in sys.argv:
            layout["programs"] = os.environ["MG_LAST"]
        super().__init__(hosts=hosts, gateways=gateways, flags={"host": "--log-format json"} | layout.pop("flags", {}), **layout)
        self.router, self.networks, self.six, self.subnets = self.red.router, self.red.networks, six, {}
        if six:
            self._wire_ipv6()
            self.api.create("admin", "subnetpool", name="public", prefixes=[POOL6], shared=True, is_default=True)
            for net in range(2):
                self.attach(self.router, net, self._subnet(net, True))

    def _wire_ipv6(self):
        hops = " ".join(f"nexthop via 2001:db8:fffe::{n}" for n, _ in enumerate(self.cloud.gateways, 2))
        ipv6_on(None, "lo", "underlay", "border")
        sh(f"""sysctl -qw net.ipv6.conf.all.forwarding=1
            ip addr add 2001:db8:fffe::1/64 dev underlay; ip addr add 2001:db8:ffff::1/64 dev border; ip route add {POOL6} {hops}""")
        ipv6_on("outside")
        sh(f"ip addr add {SERVER6}/64 dev eth0; ip -6 route add default via 2001:db8:ffff::1", "outside")
        for n, name in enumerate(self.cloud.gateways, 2):
            ipv6_on(name, "lo", "eth0", "meshgate0")
            sh(f"sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 2001:db8:fffe::{n}/64 dev eth0; ip -6 route add default via 2001:db8:fffe::1", name)

    def _subnet(self, net, six):
        more = {"ip_version": 6, "use_default_subnetpool": True, "enable_dhcp": False, "gateway_ip": address(net, 1, True)} if six else {"ip_version": 4}
        self.subnets[net, six] = self.make("subnet", network_id=self.networks[net], cidr=prefix(net, six), **more)
        return self.subnets[net, six]

    def make(self, kind, **attributes):
        return self.api.create("red", kind, **attributes)["id"]

    def edit(self, kind, id, who="red", **attributes):
        return self.api.must("PUT", f"/{kind.replace('_', '-')}s/{id}", {kind: attributes}, who)[kind]

    def delete(self, kind, id):
        self.api.must("DELETE", f"/{kind.replace('_', '-')}s/{id}", who="red")

    def network(self, router=None, **attributes):
        """Returns its number."""
        net = len(self.networks)
        self.networks.append(self.make("network", **attributes))
        for six in {False, self.six}:
            subnet = self._subnet(net, six)
            if router:
                self.attach(router, net, subnet)
        return net

    def attach(self, router, net, subnet=None, at=None):
        """Returns the interface's port."""
        how = {"port_id": self.make("port", network_id=self.networks[net], fixed_ips=[{"ip_address": at}])} if at else {"subnet_id": subnet}
        return self.api.must("PUT", f"/routers/{router}/add_router_interface", how, "red")["port_id"]

    def routes(self, *pairs, router=None):
        self.edit("router", router or self.router, routes=[{"destination": to, "nexthop": hop} for to, hop in pairs])

    def group(self, egress=True, ingress=False, **attributes):
        """It allows all or nothing in each direction."""
        group = self.api.create("red", "security_group", name="case", **attributes)
        for rule in [] if egress else group["security_group_rules"]:
            self.delete("security_group_rule", rule["id"])
        for six in (False, True) if ingress else ():
            self.rule(group["id"], six=six)
        return group["id"]

    def rule(self, group, protocol=None, port=None, direction="ingress", six=False, **more):
        ports = {"port_range_min": port, "port_range_max": port}
        return self.make("security_group_rule", security_group_id=group, direction=direction, protocol=protocol,
                         ethertype="IPv6" if six else "IPv4", **ports | more)

    def vm(self, net, last, host, *groups, pairs=(), **attributes):
        """Without `groups`, it gets one that allows all."""
        guest = Guest(self.red, last, net)
        guest.net, guest.ip6 = net, address(net, last, True)
        if attributes.get("port_security_enabled", True):
            attributes |= {"security_groups": list(groups) or [self.group(ingress=True)], "allowed_address_pairs": [{"ip_address": it} for it in pairs]}
        fixed = [{"ip_address": it} for it in [guest.ip, guest.ip6][:1 + self.six]]
        guest.port = self.make("port", network_id=self.networks[net], mac_address=guest.mac, fixed_ips=fixed, **attributes)
        self.guests.bind(guest, host)
        self.guests.boot(guest, host)
        self.guests.all.append(guest)
        if self.six:
            ipv6_on(guest.ns)
            sh(f"ip addr add {guest.ip6}/64 dev eth0; ip -6 route add default via {address(net, 1, True)}", guest.ns)
        self.guests.wait_until_active(guest)
        return guest

    def floating_ip(self, guest, **attributes):
        made = self.api.create("red", "floatingip", floating_network_id=self.guests.public, port_id=guest.port, **attributes)
        guest.floating_id, guest.floating_ip = made["id"], made["floating_ip_address"]
        return guest.floating_ip

    def policy(self, **rules):
        """Such as `bandwidth_limit={"max_kbps": 1000}`."""
        policy = self.api.must("POST", "/qos/policies", {"policy": {"name": "case", "shared": True}})["policy"]["id"]
        for kind, listed in rules.items():
            for rule in listed if isinstance(listed, list) else [listed]:
                self.api.must("POST", f"/qos/policies/{policy}/{kind}_rules", {f"{kind}_rule": rule})
        return policy

    def log(self, **attributes):
        return self.api.must("POST", "/log/logs", {"log": {"resource_type": "security_group", "project_id": "red", **attributes}})["log"]["id"]

    def logged(self, host, **wanted):
        """The host's firewall lines that have these values."""
        with open(f"{rig.LOGS}/{host}.log") as file:
            lines = [json.loads(line) for line in file if '"message":"firewall"' in line]
        return [line for line in lines if wanted.items() <= line.items()]

    def drops(self, agent):
        lines = (line.rsplit(" ", 1) for line in self.cloud.health(agent, path="/metrics")[1].splitlines() if 'reason="' in line and "drop" in line)
        return {name.split('reason="')[1].split('"')[0]: int(count) for name, count in lines if int(count) and "no_receiver" not in name}

    def trace(self, arguments):
        done = self.cloud.command(f"trace {arguments}", check=False)
        return (done.stdout + done.stderr).strip().splitlines()[-1]

    def settle(self):
        self.cloud.command("wait")
        time.sleep(0.3)


def bound(end, ip, port=0, kind=socket.SOCK_DGRAM):
    sock = open_socket(end.ns, kind, socket.AF_INET6 if ":" in ip else socket.AF_INET)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    sock.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
    sock.bind((ip, port))
    sock.settimeout(0 if kind == socket.SOCK_DGRAM else 5)
    return sock


def listening(end, ip, port):
    sock = bound(end, ip, port, socket.SOCK_STREAM)
    sock.listen(64)
    return sock


def waiting(sock):
    """All that a non-blocking socket has."""
    found = []
    with contextlib.suppress(BlockingIOError):
        while True:
            with contextlib.suppress(ConnectionError):
                found.append(sock.recv(70000))
    return found


def passing(sender, *receivers, to=None, count=20, size=20, gap=0.02):
    """Sends datagrams, and returns how many the receiver got, or a list for several."""
    for receiver in receivers:
        waiting(receiver)
    for _ in range(count):
        with contextlib.suppress(OSError):
            sender.sendto(bytes(size), to or receivers[0].getsockname()[:2])
        time.sleep(gap)
    time.sleep(0.4)
    counts = [len(waiting(it)) for it in receivers]
    return counts if len(counts) > 1 else counts[0]


def require(sender, receiver, **more):
    if not wait_for(lambda: passing(sender, receiver, count=1, **more), 10):
        raise Incomplete(f"{sender.getsockname()} does not reach {receiver.getsockname()} to begin with")


def raw(ip):
    return ipaddress.ip_address(ip).packed


def summed(source, destination, protocol, body, at):
    pseudo = b"" if protocol == 1 else raw(source) + raw(destination) + struct.pack("!HH", protocol, len(body))
    total = checksum(pseudo + body)
    return body[:at] + (b"\xff\xff" if total == bytes(2) else total) + body[at + 2:]


def packets(source, destination, protocol, body, number, pieces=False, options=False):
    parts = [(at, body[at:at + 400], at + 400 < len(body)) for at in range(0, len(body), 400)] if pieces else [(0, body, False)]
    for at, part, more in parts:
        if ":" not in source:
            head = struct.pack("!BBHHHBB", 0x45 + options, 0, 20 + 4 * options + len(part), number & 0xFFFF, more << 13 | at // 8, 64, protocol)
            rest = raw(source) + raw(destination) + b"\1\1\1\0" * options
            yield head + checksum(head + rest) + rest + part
            continue
        first = protocol
        if pieces:
            first, part = 44, struct.pack("!BBHI", first, 0, at | more, number) + part
        if options:
            first, part = 60, bytes([first, 0, 1, 4, 0, 0, 0, 0]) + part
        yield struct.pack("!IHBB", 6 << 28, len(part), first, 64) + raw(source) + raw(destination) + part


def main(**cases):
    rig.main(cases[ARGUMENTS[0]])


serial = itertools.count(1)


def calls(client, source, to, count=5):
    """How many new TCP connections open within a second each."""
    opened = 0
    for _ in range(count):
        with bound(client, source, 0, socket.SOCK_STREAM) as sock, contextlib.suppress(OSError):
            sock.settimeout(0.9)
            sock.connect(to)
            opened += 1
    return opened


def restart(cloud, name, programs=None):
    fault = cloud.kill(name)
    cloud.nodes[name].bin = programs or cloud.nodes[name].bin
    fault.end()
    if not wait_for(lambda: cloud.healthy(name), 60):
        raise Incomplete(f"{name} did not start")
