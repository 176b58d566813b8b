"""Steady flows of numbered messages in both directions, and the record of where each arrived."""

import collections
import contextlib
import itertools
import os
import select
import struct
import time

from rig.firewall import (  # noqa: F401
    ARGUMENTS,
    Guest,
    Incomplete,
    Lab,
    bound,
    calls,
    listening,
    main,
    now,
    restart,
    rig,
    sh,
    spawn,
    wait_for,
)

LAST = os.environ.get("MG_LAST")
WORKERS = "--workers 3 --poll-us 0"
HEAD = struct.Struct("!IId")  # the flow, the message's number, and when it was sent
NUMBERS = itertools.count(1)
CLIENT_PORTS = itertools.count(20_000)  # with SO_REUSEADDR, the kernel may draw one twice


class Flow:
    """UDP from a client to whichever of the `servers` gets it. Unless it is `one_way`, that one sends as steadily to the client."""

    def __init__(self, name, client, to, *servers, size=HEAD.size, one_way=False):
        self.name, self.client, self.to, self.servers, self.size, self.one_way = name, client, to, servers, size, one_way
        self.number, self.serial, self.back, self.is_paused = next(NUMBERS), itertools.count(), None, False
        self.got = []  # (when it was sent, the server's index or "back", its source, its number)
        self.strays = 0

    def tick(self):
        for sock, to in [(self.client, self.to)] + ([self.back] if self.back and not self.one_way else []):
            with contextlib.suppress(OSError):
                sock.sendto(HEAD.pack(self.number, next(self.serial), now()).ljust(self.size), to)

    def read(self, sock):
        with contextlib.suppress(OSError):
            while True:
                data, source = sock.recvfrom(9000)
                number, serial, sent = HEAD.unpack_from(data)
                self.strays += number != self.number
                self.got.append((sent, self.servers.index(sock) if sock in self.servers else "back", source[:2], serial))
                self.back = (sock, source) if sock in self.servers else self.back

    def since(self, start):
        """How many of the messages sent since then arrived at each end."""
        return dict(collections.Counter(it[1] for it in list(self.got) if it[0] >= start))

    def last(self, end=None):
        return max((it[0] for it in list(self.got) if end in (None, it[1])), default=0)

    def gap(self, start, end):
        """The longest time in which nothing that was sent arrived, in either direction."""
        def longest(is_back):
            times = sorted([start, end] + [it[0] for it in list(self.got) if start < it[0] < end and (it[1] == "back") == is_back])
            return max(b - a for a, b in itertools.pairwise(times))
        return round(max(longest(False), 0 if self.one_way else longest(True)), 2)

    def doubles(self):
        got = list(self.got)
        return len(got) - len({it[3] for it in got})


class Pump:
    """Sends `burst` messages of each flow in every tick, in the order in which the flows were added."""

    def __init__(self, tick=0.01, burst=1):
        self.flows, self.owners, self.poll, self.tick, self.burst = [], {}, select.epoll(), tick, burst
        spawn(self._run)

    def add(self, flow):
        for sock in (flow.client, *flow.servers):
            self.owners[sock.fileno()] = (flow, sock)
            self.poll.register(sock, select.EPOLLIN)
        self.flows.append(flow)
        return flow

    def udp(self, name, client, server, port, to=None, source=None, at=None, **more):
        sock = bound(server, at or server.ip, port)
        return self.add(Flow(name, bound(client, source or client.calls_from, next(CLIENT_PORTS)), (to or at or server.ip, port), sock, **more))

    def require(self, *flows):
        for flow in flows or self.flows:
            if not wait_for(lambda: len(flow.since(now() - 0.3)) >= 2 - flow.one_way, 15):
                raise Incomplete(f"{flow.name} does not flow to begin with: {flow.since(0)}")

    def _run(self):
        while True:
            for flow in list(self.flows):
                for _ in range(0 if flow.is_paused else self.burst):
                    flow.tick()
            time.sleep(self.tick)
            for number, _ in self.poll.poll(0):
                flow, sock = self.owners[number]
                flow.read(sock)


def guest_of(lab, project, last, host):
    """Another project's VM on red's first network."""
    group = lab.api.create(project, "security_group", name="open")["id"]
    lab.api.create(project, "security_group_rule", security_group_id=group, direction="ingress")
    guest = Guest(lab.green, last, 0)
    guest.port = lab.api.create("admin", "port", project_id=project, network_id=lab.networks[0], mac_address=guest.mac,
                                fixed_ips=[{"ip_address": guest.ip}], security_groups=[group])["id"]
    lab.guests.bind(guest, host)
    lab.guests.boot(guest, host)
    return guest


def metric(cloud, agent, name):
    lines = cloud.health(agent, 3, "/metrics")[1].splitlines()
    return sum(float(it.split()[-1]) for it in lines if name in it and not it.startswith("#"))


def outlives(lab, rule, flow, watch=10):
    """Deletes the rule that admits a flow. For how many seconds after the answer did the flow still pass?"""
    lab.delete("security_group_rule", rule)
    deleted = now()
    wait_for(lambda: now() - flow.last() > 2 and now() > deleted + 3.5, watch)
    time.sleep(0.2)
    return round(max(0, flow.last() - deleted), 2)
