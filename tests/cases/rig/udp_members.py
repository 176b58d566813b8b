"""A dual-stack project with members that record every datagram, and clients that number theirs."""

import collections
import contextlib
import itertools
import selectors
import socket
import time

from rig.balancers import Balancer, allow_all, family, need, now, open_socket, rig, sh, spawn

from dual_stack import POOL, PUBLIC, add_subnet, address_of, turn_on, wire_outside

Arrival = collections.namedtuple("Arrival", "at member number source length")


class Lab:
    def __init__(self, **layout):
        self.world = world = rig.World(**layout)
        self.api, self.cloud, self.guests, self.red = world.api, world.cloud, world.guests, world.red
        self.outside, self.numbers, self.flows = self.guests.outside, itertools.count(20), []
        wire_outside(self.cloud)
        self.api.create("admin", "subnetpool", name="public", prefixes=[POOL], shared=True, is_default=True)
        self.six = add_subnet(self.api, self.red, PUBLIC)
        allow_all(world, self.red)
        self.selector, self.servers, self.strays, self.mute = selectors.EpollSelector(), {}, [], set()
        spawn(self._listen)

    def vms(self, *hosts):
        made = [self.guests.create(self.red, next(self.numbers), it) for it in hosts]
        self.guests.wait_until_active(*made)
        for guest in made:
            sh(turn_on("lo", "eth0"), guest.ns)
            guest.ip6 = address_of(guest, PUBLIC)
        need(lambda: all("global" in sh("ip -6 addr", it.ns) for it in made), "no IPv6 address")
        return made

    def balancer(self, provider="amphora"):
        made = Balancer(self.world, "red", self.red.networks[0], provider, additional_vips=[{"subnet_id": self.six}])
        made.vip6 = made.made["additional_vips"][0]["ip_address"]
        return made

    def serve(self, guest, port, name=None):
        """It answers each datagram that asks for that."""
        name = name or guest.name
        for address in (guest.ip, guest.ip6):
            sock = self.servers[name, port, family(address)] = self.open(guest, address)
            sock.bind((address, port))
            self.selector.register(sock, selectors.EVENT_READ, lambda *got, sock=sock: self._serve(sock, name, *got))

    def stop(self, name, port):
        for version in (socket.AF_INET, socket.AF_INET6):
            sock = self.servers.pop((name, port, version))
            self.selector.unregister(sock)
            sock.close()

    def open(self, place, address):
        sock = open_socket(place.ns, socket.SOCK_DGRAM, family(address))
        sock.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
        sock.setblocking(False)
        return sock

    def _serve(self, sock, name, data, peer):
        if data:
            flow, number, wanted = map(int, data.split())
            self.flows[flow].arrivals.append(Arrival(now(), name, number, peer[:2], len(data)))
            self.flows[flow].back[name] = (sock, peer)
            if wanted:
                sock.sendto(f"{name} {flow} {number}".encode().ljust(wanted), peer)

    def _listen(self):
        while True:
            for key, _ in self.selector.select(0.05):
                with contextlib.suppress(OSError):
                    while True:
                        key.data(*key.fileobj.recvfrom(65536))

    def drops(self, *agents):
        pages = {it: self.cloud.health(it, path="/metrics")[1].splitlines() for it in agents or self.cloud.agents}
        lines = [(name, it) for name, page in pages.items() for it in page if "drop" in it and "reason=" in it and not it.endswith(" 0")]
        return collections.Counter({(name, it.split('reason="')[1].split('"')[0]): int(it.split()[-1]) for name, it in lines})


class Flow:
    """One UDP socket."""

    def __init__(self, lab, client, address, port):
        self.lab, self.client, self.address, self.port = lab, client, address, port
        self.sent, self.arrivals, self.answers, self.back = [], [], [], {}
        lab.flows.append(self)
        self.id = lab.flows.index(self)
        self.sock = lab.open(client, address)
        self.sock.connect((address, port))
        lab.selector.register(self.sock, selectors.EVENT_READ, self._hear)

    def __repr__(self):
        return f"{self.client.name}:{self.sock.getsockname()[1]}>{self.address}:{self.port}"

    def _hear(self, data, peer):
        name, flow, number = data.decode().split()
        if int(flow) != self.id:
            self.lab.strays.append((now(), self, data))
        else:
            self.answers.append(Arrival(now(), name, int(number), peer[:2], len(data)))

    def send(self, length=1, answer=1):
        self.sent.append(now())
        with contextlib.suppress(OSError):
            self.sock.send(f"{self.id} {len(self.sent) - 1} {answer}".encode().ljust(length))

    def push(self, name, length=1):
        """That member speaks unasked."""
        sock, peer = self.back[name]
        with contextlib.suppress(OSError):
            sock.sendto(f"{name} {self.id} -1".encode().ljust(length), peer)

    def members(self, since=0):
        return [name for name, _ in itertools.groupby(it.member for it in self.arrivals if it.at >= since)]


def talk(flows, seconds, gap=0.1, **how):
    end = now() + seconds
    while now() < end:
        for flow in flows:
            flow.send(**how)
        time.sleep(gap)
