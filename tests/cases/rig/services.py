"""A small cloud with ledgers, proxies, a stand-in for Nova and a name server."""

import contextlib
import itertools
import json
import pathlib
import random
import re
import socket
import subprocess
import sys
import time
import types
import uuid

import rig

from cloud import NO_IPV6, OTHER_SERVER, WORK
from guest_services import SECRET, play_name_server, play_nova, require_sandbox, resolve  # noqa: F401
from guests import Guest, Guests
from linux import SO_RCVBUFFORCE, Incomplete, mac_bytes, now, open_socket, sh, sniffer, spawn, wait_for  # noqa: F401

SWITCH = "10.0.0.254"
IPV6_ON = "sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.eth0.disable_ipv6=0"

# Sets the address and the routes of a lease, and writes no file.
UDHCPC_SCRIPT = """#!/bin/sh
case $1 in bound|renew)
    ip addr flush dev $interface; ip addr add $ip/$mask dev $interface
    set -- $staticroutes
    [ $# = 0 ] && [ -n "$router" ] && ip route add default via ${router%% *}
    while [ $# -gt 1 ]; do
        if [ $2 = 0.0.0.0 ]; then ip route add $1 dev $interface; else ip route add $1 via $2; fi; shift 2
    done; echo "dns=$dns domain=$domain"
esac; exit 0
"""


class NoTraffic:
    def join(self, *_, **__):
        return []

    leave = serve = join


class Lab:
    """With `proxy`, hosts serve metadata and names. With `cable`, they are on a physical network of that name."""

    def __init__(self, hosts=2, gateways=1, stores=1, proxy=False, cable=False, nova=play_nova, **layout):
        self.record = rig.Recorder()
        self.cloud = cloud = rig.Cloud(rig.PROJECT, rig.LOGS, self.record, hosts=hosts, gateways=gateways, stores=stores, **layout)
        pathlib.Path(f"{WORK}/metadata-secret").write_text(SECRET)
        for node in cloud.nodes.values():
            if node.role == "api":
                node.flags = f"--dir {node.disk}/data"
                node.flags += proxy * f" --metadata-listen {node.ip}:9698 --nova-metadata-url http://{SWITCH}:8775 --nova-metadata-secret {WORK}/metadata-secret"
            if node.role == "host":
                node.flags = proxy * f"--proxy-socket {node.home}/proxy" + cable * " --physical-network cable=eth1"
        cloud.build()
        self.api = rig.Api(cloud)
        self.guests = Guests(cloud, self.api, NoTraffic(), random.Random())
        self.public, self.numbers, self.proxies = self.guests.public, itertools.count(1), {}
        require_sandbox()
        if proxy:
            nova((SWITCH, 8775))
            self.name_server = play_name_server(SWITCH)
            for host in cloud.hosts:
                self.start_proxy(host)
        if cable:
            sh("ip link add switch up type bridge mcast_snooping 0", "hubs")
            for host in cloud.hosts:
                sh(f"ip link add to-{host} up master switch type veth peer eth1 netns {host}", "hubs")
                sh("ip link set eth1 up", host)

    def start_proxy(self, host, servers=None, forwarders=SWITCH):
        if old := self.proxies.get(host):
            old.kill()
            old.wait()
        node = self.cloud.nodes[host]
        line = (f"nsenter --net=/run/netns/{host} {node.bin}/meshgate proxy --agent-socket {node.home}/proxy --credentials {node.home}/keys/credentials "
                f"--dns-forwarders {forwarders} --metadata-servers {self.cloud.addresses(servers or self.cloud.apis, 9698)} --metrics-listen {node.ip}:9706")
        self.proxies[host] = subprocess.Popen(line.split(), stderr=open(f"{rig.LOGS}/{host}-proxy.log", "a"))

    def applied(self):
        self.api.must("GET", "/meshgate/v1/wait?timeout_ms=5000")

    def edit(self, kind, id, who="admin", server=None, **to):
        return self.api.must("PUT", f"/{kind}s/{id}", {kind: to}, who, server=server)[kind]

    def restart(self, *names):
        for name in names:
            self.cloud.kill(name).end()
        self.well(*names)

    def well(self, *names):
        if not wait_for(lambda: all(map(self.cloud.healthy, names)), 30):
            raise Incomplete(f"{names} did not come back")

    @contextlib.contextmanager
    def only(self, server):
        """The API's clients use only this server."""
        both, self.cloud.apis = self.cloud.apis, [server]
        yield
        self.cloud.apis = both

    def group(self, project):
        """One that admits everything."""
        group = self.api.create(project, "security_group", name="open")["id"]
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

    def flat(self, project, cidr, **more):
        provider = {"provider:network_type": "flat", "provider:physical_network": "cable"}
        return self.network(project, cidr, network=self.api.create("admin", "network", project_id=project, **provider)["id"], **more)

    def machine(self, name, ip):
        """A physical machine on the cable."""
        sh(f"ip netns add {name}")
        sh(f"ip link add to-{name} up master switch type veth peer eth0 netns {name}", "hubs")
        sh(f"{NO_IPV6}; ip link set lo up; ip link set eth0 mtu 1370 up; ip addr add {ip}/24 dev eth0", name)
        return types.SimpleNamespace(ns=name, ip=ip)

    def vm(self, project, network, host, port=None, **more):
        server = str(uuid.uuid4())
        port = port or self.api.create(project, "port", network_id=network.id, device_id=server, **more)
        guest = Guest(types.SimpleNamespace(name=project), next(self.numbers), 0)
        guest.port, guest.mac, guest.server = port["id"], port["mac_address"], port["device_id"]
        guest.addresses = [it["ip_address"] for it in port["fixed_ips"]]
        guest.ip = next((it for it in guest.addresses if ":" not in it), "192.0.0.2")
        guest.router_ip = guest.ip.rsplit(".", 1)[0] + (".254" if guest.ip.endswith(".1") else ".1")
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

    def usage(self, query="by=port", server="a0"):
        return self.api.must("GET", f"/meshgate/v1/usage?{query}", server=server, timeout=60)

    def bill(self, port, server="a0"):
        """The bytes to the outside, from it, to the inside and from it."""
        rows = self.usage(f"port={port}", server)["rows"]
        return [sum(it[side][way] for it in rows) for side in ("outside", "inside") for way in ("sent_bytes", "received_bytes")]

    def whois(self, words):
        return json.loads(self.cloud.command(f"whois {words} --json", check=False).stdout)


def take_lease(guest):
    script = pathlib.Path("/run/udhcpc.sh")
    script.write_text(UDHCPC_SCRIPT)
    script.chmod(0o755)
    return sh(f"ip addr flush dev eth0; udhcpc -i eth0 -n -q -f -t 3 -T 1 -O staticroutes -s {script} 2>&1", guest.ns)


def curl(guest, words="", host="169.254.169.254", path="/latest", seconds=5):
    return sh(f"curl -sg -m {seconds} --noproxy '*' -w ' %{{http_code}}' {words} 'http://{host}{path}'", guest.ns, check=False).replace("\n", "")


def dig(guest, words, server="169.254.169.253"):
    text = sh(f"dig +tries=1 +time=2 +noall +comments +answer @{server} {words}", guest.ns, check=False)
    status = (re.findall(r"status: (\w+)", text) or ["no answer"])[0]
    return sorted(line.split()[-1] for line in text.splitlines() if line and line[0] != ";") or status


def udp(ns, address="0.0.0.0", port=0):
    sock = open_socket(ns, family=socket.AF_INET6 if ":" in address else socket.AF_INET)
    sock.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    sock.bind((address, port))
    sock.settimeout(1)
    return sock


def drain(sock):
    got = []
    sock.setblocking(False)
    with contextlib.suppress(OSError):
        while True:
            got.append(sock.recvfrom(70000))
    sock.settimeout(1)
    return got


def send(guest, to=("outside", OTHER_SERVER), count=200, length=1000, source="0.0.0.0"):
    """Sends datagrams of that IP length. Returns the bytes, all of which have arrived, and the source that they had there."""
    with udp(*to) as sink, udp(guest.ns, source) as sock:
        for _ in range(count):
            sock.sendto(bytes(length - (48 if ":" in source else 28)), sink.getsockname())
            time.sleep(0.002)
        time.sleep(0.7)
        if len(arrived := drain(sink)) != count:
            raise Incomplete(f"only {len(arrived)} of {count} datagrams arrived")
    return count * length, arrived[0][1]


def main(cases):
    rig.main(cases[sys.argv[1]])


def set_clock(lab, name, seconds):
    """Restarts a node with its time of day that far ahead."""
    lab.cloud.nodes[name].clock = f"{int(seconds):+}" if seconds else None
    lab.restart(name)


def hour(seconds):
    return time.strftime("%Y-%m-%dT%H:00Z", time.gmtime(seconds))
