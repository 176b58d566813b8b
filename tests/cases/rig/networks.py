"""Networks of each kind, Linux guests on them, physical machines, and numbered datagrams."""

import collections
import contextlib
import fcntl
import itertools
import os
import socket
import struct
import sys
import time
import types

import rig

from cloud import NO_IPV6
from guests import Guest, Place
from linux import Incomplete, checksum, inside, mac_bytes, now, open_socket, sh, sniffer, spawn, wait_for  # noqa: F401

PORT = 7600
BROADCAST = "ff:ff:ff:ff:ff:ff"
FLAT = {"provider:physical_network": "cable", "provider:network_type": "flat"}
ARGUMENTS = [it for it in sys.argv[1:] if it != "control"]


class Lab(rig.World):
    def __init__(self, cable=False, hosts=3, gateways=1, **layout):
        super().__init__(hosts=hosts, gateways=gateways, flags={"host": "--physical-network cable=eth1"} if cable else None, **layout)
        self.serial = itertools.count(1)
        if cable:
            sh("ip link add switch up type bridge mcast_snooping 0", "hubs")
            for host in self.cloud.hosts:
                sh(f"ip link add to-{host} up master switch type veth peer eth1 netns {host}", "hubs")
                sh("ip link set eth1 up", host)
            time.sleep(1)

    def network(self, owner, cidr, subnet=None, **attributes):
        """An admin makes it for the owner."""
        network = self.api.create("admin", "network", project_id=owner, **attributes)["id"]
        self.subnet = self.add_subnet(owner, network, cidr, **subnet or {})
        return network

    def add_subnet(self, owner, network, cidr, **attributes):
        return self.api.create(owner, "subnet", network_id=network, cidr=cidr, ip_version=6 if ":" in cidr else 4, **attributes)["id"]

    def open_group(self, project):
        """A group that admits everything."""
        group = self.api.create(project, "security_group", name="open")["id"]
        for family in ("IPv4", "IPv6"):
            self.api.create(project, "security_group_rule", security_group_id=group, direction="ingress", ethertype=family)
        return group

    def port(self, project, network, by=None, ip=None, is_open=True, **attributes):
        if is_open and attributes.get("port_security_enabled", True):
            attributes.setdefault("security_groups", [self.open_group(project)])
        if ip:
            attributes["fixed_ips"] = [{"ip_address": it} for it in ip.split()]
        port = self.api.create(by or project, "port", network_id=network, project_id=project, **attributes)
        guest = Guest(types.SimpleNamespace(name=project), next(self.serial), 0)
        addresses = [it["ip_address"] for it in port["fixed_ips"]]
        guest.port, guest.mac, guest.project = port["id"], port["mac_address"], project
        guest.ip = guest.calls_from = next(it for it in addresses if "." in it)
        guest.ip6 = [it for it in addresses if ":" in it]
        guest.router_ip = "198.18.0.1 dev eth0 onlink" if network == self.guests.public else guest.ip.rsplit(".", 1)[0] + ".1"
        return guest

    def vm(self, project, network, host, **attributes):
        guest = self.port(project, network, **attributes)
        self.guests.bind(guest, host)
        self.guests.boot(guest, host)
        self.guests.all.append(guest)
        if network == self.guests.public:
            sh(f"ip addr flush dev eth0; ip addr add {guest.ip}/22 dev eth0; ip route replace default via 198.18.0.1", guest.ns)
        self.guests.wait_until_active(guest)
        return guest

    def edit(self, guest, by=None, **attributes):
        return self.api.must("PUT", f"/ports/{guest.port}", {"port": attributes}, by or guest.project)["port"]

    def settle(self):
        self.cloud.command("wait")
        time.sleep(0.3)

    def machine(self, name, ip):
        """A physical machine on the flat network."""
        place = Place(name, ip, ip)
        place.mac = f"52:54:00:00:00:{next(self.serial):02x}"
        sh(f"ip netns add {name}")
        sh(f"ip link add to-{name} up master switch type veth peer eth0 netns {name} address {place.mac}", "hubs")
        sh(f"{NO_IPV6}; ip link set lo up; ip link set eth0 mtu 1370 up; ip addr add {ip}/24 dev eth0", name)
        return place

    def nested(self, guest, name, ip, mac):
        """A container on a macvlan of the guest's NIC."""
        place = Place(name, ip, ip)
        place.mac = mac
        sh(f"ip netns add {name}")
        sh(f"ip link add link eth0 name {name} address {mac} type macvlan mode bridge; ip link set dev {name} netns {name} name eth0", guest.ns)
        sh(f"{NO_IPV6}; ip link set lo up; ip link set eth0 up; ip addr add {ip}/24 dev eth0", name)
        return place


def in_vlan(end, outer, vlan, device="eth0"):
    """Gives `end` a namespace whose eth0 is that VLAN of a device in the namespace `outer`. The kernel may have no VLAN devices."""
    end.ns = end.name
    sh(f"ip netns add {end.ns}")
    sh(NO_IPV6, end.ns)
    cable, tag = sniffer(outer, device), struct.pack("!HH", 0x8100, vlan)
    cable.setsockopt(263, 8, 1)  # PACKET_AUXDATA, where the kernel puts the tag
    cable.setblocking(True)
    with inside(end.ns):
        tap = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH22x", b"eth0", 0x1002))  # TUNSETIFF

    def outwards():
        while frame := os.read(tap, 65536):
            with contextlib.suppress(OSError):
                cable.send(frame[:12] + tag + frame[12:])

    def inwards():
        while True:
            frame, notes, *_ = cable.recvmsg(65536, 256)
            if any(level == 263 and struct.unpack_from("H", note, 16)[0] & 0xFFF == vlan for level, _, note in notes):
                with contextlib.suppress(OSError):
                    os.write(tap, frame)

    sh(f"ip link set lo up; ip link set eth0 address {end.mac} mtu 1370 up; ip addr add {end.ip}/24 dev eth0", end.ns)
    spawn(outwards)
    spawn(inwards)


def ipv6_on(ns, *devices):
    sh("; ".join(f"sysctl -qw net.ipv6.conf.{it}.accept_dad=0 net.ipv6.conf.{it}.disable_ipv6=0" for it in devices or ("lo", "eth0")), ns)


def wire_ipv6(cloud, pool="2001:db8:100::/48"):
    """Routes the pool to the gateways, and returns the outside's address."""
    hops = " ".join(f"nexthop via 2001:db8:fffe::{n}" for n, _ in enumerate(cloud.gateways, 2))
    ipv6_on(None, "lo", "underlay", "border")
    sh(f"""sysctl -qw net.ipv6.conf.all.forwarding=1
        ip addr add 2001:db8:fffe::1/64 dev underlay; ip addr add 2001:db8:ffff::1/64 dev border; ip route add {pool} {hops}""")
    ipv6_on("outside")
    sh("ip addr add 2001:db8:ffff::2/64 dev eth0; ip -6 route add default via 2001:db8:ffff::1", "outside")
    for n, name in enumerate(cloud.gateways, 2):
        ipv6_on(name, "lo", "eth0", "meshgate0")
        sh(f"sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 2001:db8:fffe::{n}/64 dev eth0; ip -6 route add default via 2001:db8:fffe::1", name)
    return "2001:db8:ffff::2"


class Post:
    """Numbered datagrams from ordinary sockets, and the NICs at which each arrived."""

    def __init__(self, *ends):
        self.taps, self.sockets, self.got, self.numbers = {}, {}, collections.defaultdict(list), itertools.count()
        for end in ends:
            self.join(end)

    def join(self, end):
        self.taps[end.name] = sniffer(end.ns, "eth0")
        sock = self.sockets[end.name] = open_socket(end.ns, family=socket.AF_INET6)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        sock.bind(("::", PORT))

    def send(self, sender, address, count=10, gap=0.02, source=None):
        """Returns, for each datagram, the names of those that got it."""
        sock, numbers = self.sockets[sender.name], []
        mapped = lambda it: it if ":" in it else f"::ffff:{it}"  # noqa: E731
        if source:
            sock = open_socket(sender.ns, family=socket.AF_INET6)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            sock.bind((mapped(source), 0))
        for _ in range(count):
            numbers.append(next(self.numbers))
            with contextlib.suppress(OSError):
                sock.sendto(b"letter%08d" % numbers[-1], (mapped(address), PORT))
            time.sleep(gap)
        time.sleep(0.4)
        for name, tap in self.taps.items():
            for frame in frames(tap):
                is_udp = frame[12:14] == b"\x08\x00" and frame[23] == 17 or frame[12:14] == b"\x86\xdd" and frame[20] == 17
                if is_udp and (at := frame.find(b"letter")) > 0:
                    self.got[int(frame[at + 6:at + 14])].append(name)
        return [self.got[it] for it in numbers]

    def tally(self, *arguments, **more):
        return dict(collections.Counter("+".join(it) or "nobody" for it in self.send(*arguments, **more)))

    def require(self, sender, address, receiver, limit=10, **more):
        if not wait_for(lambda: self.send(sender, address, 1, **more) == [[receiver.name]], limit):
            raise Incomplete(f"{sender.name} does not reach {receiver.name} at {address} to begin with")


def frames(tap):
    with contextlib.suppress(OSError):
        while True:
            yield tap.recv(65536)


def emit(ns, *some):
    with open_socket(ns, socket.SOCK_RAW, socket.AF_PACKET) as sock:
        sock.bind(("eth0", 0))
        for frame in some:
            sock.send(frame)


def ethernet(destination, source, kind, body):
    return mac_bytes(destination) + mac_bytes(source) + struct.pack("!H", kind) + body


def arp_request(mac, sender, target):
    body = bytes.fromhex("0001080006040001") + mac_bytes(mac) + socket.inet_aton(sender) + bytes(6) + socket.inet_aton(target)
    return ethernet(BROADCAST, mac, 0x0806, body)


def six(address):
    return socket.inet_pton(socket.AF_INET6, address)


def icmpv6(source, destination, kind, body):
    ends, length = six(source) + six(destination), 4 + len(body)
    head = bytes([kind, 0])
    total = checksum(ends + struct.pack("!II", length, 58) + head + body)
    return struct.pack("!IHBB", 6 << 28, length, 58, 255) + ends + head + total + body


def link_local(mac):
    a = mac_bytes(mac)
    return socket.inet_ntop(socket.AF_INET6, b"\xfe\x80" + bytes(6) + bytes([a[0] ^ 2]) + a[1:3] + b"\xff\xfe" + a[3:])


def neighbour(end, address):
    """The MAC that its kernel has for an address, or None."""
    words = sh(f"ip neighbour show {address} dev eth0", end.ns).split()
    return words[words.index("lladdr") + 1] if "lladdr" in words else None
