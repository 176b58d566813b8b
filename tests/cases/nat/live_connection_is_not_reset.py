"""No connection that is alive may be reset. Each case keeps connections of every kind busy in both directions, and then asks them all."""

import contextlib
import random
import socket
import sys
import time
from typing import Any

from rig.clients import OWNER, SERVER, Incomplete, Lab, ask, connect, now, open_socket, play, sh, spawn, wait_for

PORT = 5432
Verdict = tuple[bool, str]


class Talk:
    """Connections to and from a `mover`: within its network, across its router, by a balancer, by its floating IP and by source NAT."""

    def __init__(self) -> None:
        self.lab = lab = Lab(hosts=5, gateways=2)
        self.cloud, self.guests = lab.cloud, lab.guests
        edge, group = lab.router(OWNER), lab.group(OWNER)
        near, far = (lab.network(OWNER, f"10.7.{n}.0/24", edge) for n in (1, 2))
        self.mover, self.peer, routed = (lab.vm(OWNER, net, host, security_groups=[group]) for net, host in ((near, "h0"), (near, "h3"), (far, "h4")))
        public = lab.floating(OWNER, self.mover.port)["floating_ip_address"]
        self.balancer = lab.lbaas(OWNER, "loadbalancer", vip_subnet_id=near.subnet)
        vip, public_vip = self.balancer["vip_address"], lab.floating(OWNER, self.balancer["vip_port_id"])["floating_ip_address"]
        self.pool = lab.listen(OWNER, self.balancer, "TCP", PORT, [self.mover.ip, self.peer.ip])
        self.routed = routed
        lab.applied()
        self.resets: list[str] = []
        self.heard: dict[str, float] = {}
        for ns in (self.mover.ns, self.peer.ns, routed.ns, "outside"):
            sh("sysctl -qw net.ipv4.tcp_retries2=200", ns)  # these guests repeat each second, and would give up after 15
            listener = open_socket(ns, socket.SOCK_STREAM)
            listener.bind(("", PORT))
            listener.listen(128)
            spawn(self.accept, listener)
        ways = {
            "to it": (self.peer.ns, self.mover.ip), "from it": (self.mover.ns, self.peer.ip), "routed": (routed.ns, self.mover.ip),
            "floating in": ("outside", public), "floating out": (self.mover.ns, SERVER), "hairpin": (routed.ns, public),
            "source NAT": (self.peer.ns, SERVER), "to the balancer": (self.mover.ns, vip), "balanced": (routed.ns, vip),
            "balanced from outside": ("outside", public_vip),
        }
        for name, way in ways.items():
            for number, gap in enumerate((0.05, 0.3, 1.0, 3.0)):
                sock = next((it for it in (connect(*way, PORT) for _ in range(10)) if ask(it)), None)
                if not sock:
                    raise Incomplete(f"no connection {name}")
                self.heard[f"{name} {number}"] = now()
                spawn(self.chatter, sock, f"{name} {number}", gap)

    def accept(self, listener: socket.socket) -> None:
        while True:
            spawn(self.answer, listener.accept()[0])

    def answer(self, sock: socket.socket) -> None:
        """Echoes, and speaks unasked after a silence, so that both ends repeat segments."""
        sock.settimeout(0.7)
        with sock, contextlib.suppress(OSError):
            sock.sendall(sock.recv(99))
            while True:
                try:
                    sock.sendall(sock.recv(9999) or b".")
                except TimeoutError:
                    sock.sendall(b".")

    def chatter(self, sock: socket.socket, name: str, gap: float) -> None:
        sock.settimeout(None)
        try:
            while True:
                sock.send(b"?")
                while b"?" not in (data := sock.recv(9999)):
                    if not data:
                        raise ConnectionResetError
                self.heard[name] = now()
                time.sleep(gap)
        except OSError as error:
            print(f"{now():7.2f} {name}: {error!r}", flush=True)
            self.resets.append(name)

    def sent(self) -> dict[str, str]:
        lines = {host: self.cloud.health(host, path="/metrics")[1].splitlines() for host in self.cloud.hosts}
        return {host: it.split()[-1] for host, some in lines.items() for it in some if "resets_sent" in it and it[0] != "#" and it.split()[-1] != "0"}

    def silent(self, limit: float = 25) -> list[str]:
        since = now()

        def left() -> list[str]:
            return [name for name, at in self.heard.items() if at < since and name not in self.resets]

        wait_for(lambda: not left(), limit)
        print(f"{now():7.2f} reset: {len(self.resets)}; silent: {left()}; sent: {self.sent()}", flush=True)
        return left()

    def verdict(self) -> Verdict:
        self.cloud.heal()
        silent = self.silent()
        return bool(self.resets or silent), f"of {len(self.heard)} connections, reset: {self.resets}; silent: {silent}; resets sent: {self.sent()}"

    def next_host(self) -> str:
        return f"h{(int(self.mover.host[1]) + 1) % 3}"


def moves() -> Verdict:
    """Live migrations of every kind, also in quick succession, and with seconds between the guest's move and its binding's."""
    talk = Talk()
    guests, mover = talk.guests, talk.mover
    for how in ("prepared", "called off", "bound first", "resumed first") * 2:
        guests.move(mover, talk.next_host(), how)
    talk.silent()
    for is_bound_first in (True, False):
        host = talk.next_host()
        for step in (guests.bind, guests.resume_on)[:: 1 if is_bound_first else -1]:
            step(mover, host)
            time.sleep(6)
        talk.silent()
    guests.move(talk.peer, "h1", "prepared")
    return talk.verdict()


def late_tables() -> Verdict:
    """The guest moves on, once or twice, while the agent that has its flows is paused, dead, or cut off from the other hosts."""
    talk = Talk()
    cloud = talk.cloud
    for fault, count in ((cloud.pause, 1), (cloud.kill, 2), (lambda it: cloud.cut(it, cloud.hosts), 1)):
        away = fault(talk.mover.host)
        for _ in range(count):
            host = talk.next_host()
            talk.guests.prepare(talk.mover, host)
            time.sleep(1)
            talk.guests.resume_on(talk.mover, host)
            talk.guests.activate(talk.mover, host)
        time.sleep(3)
        cloud.kill(host).end()
        time.sleep(int(sys.argv[2]) if sys.argv[2:] else 6)
        away.end()
        talk.silent()
    return talk.verdict()


def outage() -> Verdict:
    """The guest moves while the store is down, agents restart, and a peer that has missed the move comes back."""
    talk = Talk()
    cloud, host = talk.cloud, talk.next_host()
    talk.guests.prepare(talk.mover, host)
    time.sleep(1)
    down = cloud.kill("s0")
    talk.guests.resume_on(talk.mover, host)
    for name in cloud.agents:
        cloud.kill(name).end()
        time.sleep(1)
    behind = [cloud.deafen(it, cloud.relays) for it in ("h3", "g0")]
    down.end()
    talk.guests.activate(talk.mover, host)
    talk.guests.move(talk.mover, talk.next_host(), "prepared")
    time.sleep(6)
    for fault in behind:
        fault.end()
    return talk.verdict()


def balancers() -> Verdict:
    """Members come, lose their weight and move, while gateways restart and take turns."""
    talk = Talk()
    lab, cloud = talk.lab, talk.cloud
    lab.lbaas(OWNER, f"pools/{talk.pool.pool}/member", address=talk.routed.ip, protocol_port=PORT)
    path = f"/load-balancer/v2/lbaas/pools/{talk.pool.pool}/members/{talk.pool.members[0]}"
    lab.api.must("PUT", path, {"member": {"weight": 0}}, OWNER)
    for gateway in cloud.gateways:
        down = cloud.reboot(gateway)
        talk.guests.move(talk.mover, talk.next_host(), "prepared")
        time.sleep(3)
        down.end()
        time.sleep(3)
    talk.guests.move(talk.routed, talk.mover.host, "prepared")
    return talk.verdict()


def storm() -> Verdict:
    """For 40 s, moves meet short faults that lose no state. The second argument is the seed."""
    talk, dice = Talk(), random.Random(sys.argv[2])
    cloud, end = talk.cloud, now() + 40
    while now() < end:
        kinds: list[Any] = [cloud.pause, cloud.kill, cloud.cut]
        faults = [dice.choice(kinds)(it) for it in dice.sample(cloud.agents + cloud.relays, 2)]
        guest = dice.choice((talk.mover, talk.peer))
        host = dice.choice([it for it in cloud.hosts if it != guest.host])
        talk.guests.prepare(guest, host)
        time.sleep(dice.uniform(0, 1))
        talk.guests.resume_on(guest, host)
        time.sleep(dice.uniform(0, 1))
        talk.guests.activate(guest, host)
        for fault in faults:
            time.sleep(dice.uniform(0, 1.5))
            fault.end()
    return talk.verdict()


def falls_back() -> Verdict:
    """The guest resumes on its destination and falls back, before and after the activation. Then it moves unprepared, from a paused agent."""
    talk = Talk()
    guests, mover, home = talk.guests, talk.mover, talk.mover.host
    guests.prepare(mover, "h1")
    time.sleep(1)
    guests.switch_to(mover, "h1")
    time.sleep(2)
    guests.switch_to(mover, home)
    guests.call_off(mover, "h1")
    talk.silent()
    guests.prepare(mover, "h2")
    guests.activate(mover, "h2")
    time.sleep(4)
    guests.bind(mover, home)
    talk.silent()
    for how in ("bound first", "resumed first"):
        pause = talk.cloud.pause(mover.host)
        guests.move(mover, talk.next_host(), how)
        time.sleep(6)
        pause.end()
        talk.silent()
    return talk.verdict()


def mistakes() -> Verdict:
    """For 4 s each, the tenant disables a port, a member or the balancer, or takes a port's groups away."""
    talk = Talk()
    api, lbaas = talk.lab.api, "/load-balancer/v2/lbaas"
    port = f"/ports/{talk.mover.port}"
    groups = api.must("GET", port)["port"]["security_groups"]
    changes = [
        (port, "port", "admin_state_up", False, True), (port, "port", "security_groups", [], groups),
        (f"{lbaas}/pools/{talk.pool.pool}/members/{talk.pool.members[0]}", "member", "admin_state_up", False, True),
        (f"{lbaas}/loadbalancers/{talk.balancer['id']}", "loadbalancer", "admin_state_up", False, True),
    ]
    for path, kind, field, wrong, right in changes:
        api.must("PUT", path, {kind: {field: wrong}}, OWNER)
        time.sleep(4)
        api.must("PUT", path, {kind: {field: right}}, OWNER)
        talk.silent()
    return talk.verdict()


def counted() -> Verdict:
    """A host loses its table. Its connections must be reset, and its metrics must count that."""
    talk = Talk()
    talk.cloud.lose_state(talk.mover.host, "empty").end()
    is_counted = wait_for(lambda: len(talk.resets) >= 28 and talk.sent(), 20, 0.5)
    return not is_counted, f"{len(talk.resets)} connections were reset; `resets_sent` in the metrics: {talk.sent()}"


play(counted, falls_back, mistakes, moves, late_tables, outage, balancers, storm)
