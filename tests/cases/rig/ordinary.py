"""The cloud of clients.py, with the set-ups of ordinary guests and servers."""

import contextlib
import hashlib
import os
import socket
import struct
import time

from rig.clients import (
    OWNER,
    Cloud,
    Incomplete,
    Lab,
    Site,
    ask,
    connect,
    family,
    inside,
    now,
    open_socket,
    rig,
    sh,
    spawn,
    wait_for,
)

CONTROL = rig.CONTROL
BARE = {"port_security_enabled": False, "security_groups": []}
BLOCK = os.urandom(1 << 20)


class Town(Lab):
    """One project with a router, a subnet, and a group that admits everything."""

    def __init__(self, **layout):
        super().__init__(**layout)
        self.edge, self.open = self.router(OWNER), self.group(OWNER)
        self.net = self.network(OWNER, "10.7.1.0/24", self.edge)

    def guest(self, host, network=None, **more):
        return self.vm(OWNER, network or self.net, host, **{"security_groups": [self.open]} | more)

    def public_ip(self, port):
        address = self.floating(OWNER, port)["floating_ip_address"]
        self.applied()
        return address

    def reserve(self):
        """A virtual IP, and its floating IP."""
        port = self.api.create(OWNER, "port", network_id=self.net.id)
        return port["fixed_ips"][0]["ip_address"], self.public_ip(port["id"])

    def crowd(self, count):
        """The ports of further VMs behind the router."""
        for _ in range(count):
            self.api.create("admin", "port", network_id=self.net.id, **{"binding:host_id": "h1"})


def drops(lab, *agents):
    found = {}
    for agent in agents:
        for line in lab.cloud.health(agent, path="/metrics")[1].splitlines():
            if line.startswith("meshgate_agent_drop") and (count := int(float(line.split()[-1]))) and "no_receiver" not in line:
                found[line.split('"')[1]] = found.get(line.split('"')[1], 0) + count
    return f"drops: {found}"


def in_words(found):
    return "; ".join(f"{name}: {value}" for name, value in found.items())


def opened(ns, address, port):
    """A connection that has carried a question and its answer."""
    for _ in range(10):
        if ask(sock := connect(ns, address, port)):
            return sock
    raise Incomplete(f"{ns} cannot reach {address}")


def fates(socks, limit=20):
    """What each end learns in that time when it sends: "answered", "reset" or "silence"."""
    found = dict.fromkeys(socks, "silence")

    def send(name, sock):
        sock.settimeout(limit)
        try:
            sock.send(b"?")
            found[name] = "answered" if sock.recv(100) else "reset"
        except OSError as error:
            found[name] = "silence" if isinstance(error, TimeoutError) else "reset"

    for thread in [spawn(send, *it) for it in socks.items()]:
        thread.join()
    return found


def announce(guest, address):
    """Gratuitous ARP, as keepalived sends it."""
    mac, ip = bytes.fromhex(guest.mac.replace(":", "")), socket.inet_aton(address)
    with open_socket(guest.ns, socket.SOCK_RAW, socket.AF_PACKET) as cable:
        cable.bind(("eth0", 0))
        for _ in range(3):
            cable.send(b"\xff" * 6 + mac + bytes.fromhex("08060001080006040001") + mac + ip + b"\xff" * 6 + ip)
            time.sleep(0.1)


def let_pass(lab, seconds):
    """Moves the clock of each host's flow table on, in two halves. The first must show in the flows' idle time."""
    cloud, guest = lab.cloud, lab.guests.all[0]
    for half in range(2):
        for host in cloud.hosts:
            cloud.stop(host)
            with open(f"{cloud.nodes[host].memory}/runtime/flows.guard", "r+b") as guard:
                clock = int.from_bytes(guard.read(40)[32:], "little")  # CLOCK_AT in conntrack/guard.rs
                guard.seek(32)
                guard.write((clock + seconds * 500).to_bytes(8, "little"))
            cloud.start(host)
        path, query = f"/meshgate/v1/hosts/{guest.host}/query", {"query": "flows", "port": guest.port, "limit": 9}
        if not wait_for(lambda: all(map(cloud.healthy, cloud.hosts)) and lab.api.call("POST", path, query).ok, 30):
            raise Incomplete("the agents did not start")
        if not half and not any(it["idle_ms"] >= seconds * 500 for it in lab.api.must("POST", path, query)["flows"]):
            raise Incomplete("the clock has not moved")


def callers(port, ns="outside"):
    """A server that keeps its connections. Returns the list of where they came from."""
    seen, kept, sock = [], [], open_socket(ns, socket.SOCK_STREAM)
    sock.bind(("", port))
    sock.listen(65535)

    def accept():
        while True:
            connection, peer = sock.accept()
            kept.append(connection)
            seen.append(peer)

    spawn(accept)
    return seen


def sink(ns, port, protocol=0, prepare=lambda sock: None):
    """Answers each connection with the digest of what it has sent."""
    sock = open_socket(ns, socket.SOCK_STREAM, socket.AF_INET6, protocol)
    prepare(sock)
    sock.bind(("::", port))
    sock.listen(128)

    def talk(connection):
        digest = hashlib.md5()
        with connection, contextlib.suppress(OSError):
            while data := connection.recv(1 << 20):
                digest.update(data)
            connection.sendall(digest.digest())

    def accept():
        while True:
            spawn(talk, sock.accept()[0])

    spawn(accept)


def upload(ns, address, port, megabytes, protocol=0, prepare=lambda sock: None, limit=15):
    """The seconds that it took to arrive intact, or None."""
    start, digest = now(), hashlib.md5()
    with open_socket(ns, socket.SOCK_STREAM, family(address), protocol) as sock, contextlib.suppress(OSError):
        sock.settimeout(limit)
        prepare(sock)
        sock.connect((address, port))
        for _ in range(megabytes):
            sock.sendall(BLOCK)
            digest.update(BLOCK)
            if now() > start + limit:
                return None
        sock.shutdown(socket.SHUT_WR)
        return max(round(now() - start, 2), 0.01) if sock.recv(16) == digest.digest() else None


def marks_that_arrive(sender, receiver, address):
    """Of 50 datagrams that allow ECN, how many arrive, and how many with the mark of a switch that marks all it may."""
    sh("""nft add table bridge busy; nft add chain bridge busy out '{ type filter hook forward priority 1; }'
        nft add rule bridge busy out ip protocol udp ip ecn != not-ect ip ecn set ce""")
    with open_socket(receiver) as there, open_socket(sender) as here:
        there.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        there.bind(("", 4791))
        there.settimeout(1)
        here.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 2)
        marks = []
        for _ in range(50):
            here.sendto(bytes(1000), (address, 4791))
            with contextlib.suppress(OSError):
                marks.append(there.recvmsg(2000, 64)[1][0][2][0] & 3 == 3)
    return len(marks), sum(marks)


def jumbo_site():
    """An underlay and an outside of 9000 bytes. Returns it, and a guest on each host."""
    plug_in = Cloud._plug_in

    def plug_in_large(cloud, name, ip):
        plug_in(cloud, name, ip)
        sh(f"ip link set {name} mtu 9000; ip -n {name} link set eth0 mtu 9000")

    Cloud._plug_in = plug_in_large
    site = Site(flags={"api": "--underlay-mtu 9000"})
    sh("ip link set border mtu 9000; ip -n outside link set eth0 mtu 9000")
    network = site.dual(1)
    guests = [site.guest(network, host) for host in site.cloud.hosts]
    for it in guests:
        sh(f"ip link set {it.hub}nic mtu 9000; ip link set {it.legs[it.host]} mtu 9000; ip -n {it.ns} link set eth0 mtu 8870", "hubs")
        sh(f"ip link set tap{it.port[:11]} mtu 8870", it.host)
    return site, *guests


def allow_big_tcp(guest):
    """Sets gso_max_size and gso_ipv4_max_size to 192 KiB on the guest's way to its host's device."""
    for ns, device in ((guest.ns, "eth0"), ("hubs", guest.hub), ("hubs", guest.legs[guest.host])):
        with inside(ns), socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as kernel:
            body = struct.pack("BBHiII", 0, 0, 0, socket.if_nametoindex(device), 0, 0)
            body += b"".join(struct.pack("HHI", 8, kind, 192 << 10) for kind in (41, 63))
            kernel.send(struct.pack("IHHII", 16 + len(body), 16, 5, 1, 0) + body)
            if struct.unpack_from("i", kernel.recv(999), 16)[0]:
                raise Incomplete("this kernel has no BIG TCP")
