"""Directed episodes for silent flows under timers, long absences, floods and forged resets, and for NAT ports that run out, rest or change hands."""

import contextlib
import itertools
import socket
import struct
import sys
import time

from cloud import OTHER_SERVER, WORK
from corners import drain
from linux import Incomplete, checksum, ip_packet, now, open_socket, sh, sniffer, wait_for
from lives import empty_store
from run import RECOVERY_WITH_GAP, episode
from services import FLOOD
from traffic import DNS_PORT

FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
SERVER_PORTS = itertools.count(7600)
SYN_FLOOD = """import socket, sys, time
sys.path.append({folder!r})
from linux import tcp_packet
sock = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
for port in range(2000, 42000):
    sock.sendto(tcp_packet("203.0.113.99", port, {address!r}, 7000, 2, b""), ({address!r}, 0))
    port % 20 or time.sleep(0.002)
"""


def soon(attempt):
    """Its result, once that is not None. A packet may be lost, so it has 4 s."""
    found = []
    wait_for(lambda: found.append(attempt()) or found[-1] is not None, 4, 0)
    return found[-1]


class Datagrams:
    """A UDP flow through NAT that says nothing unless it is told to."""

    def __init__(self, guest, server=None, answered=True):
        self.sock, self.server = open_socket(guest.ns), server or self.listen(next(SERVER_PORTS))
        self.sock.settimeout(0.3)
        if not (address := self.seen_as()):
            raise Incomplete("a control failed: a datagram did not arrive")
        self.address = address
        if answered and not self.reachable():
            raise Incomplete("a control failed: a reply did not arrive")

    @staticmethod
    def listen(port):
        server = open_socket("outside")
        server.bind((OTHER_SERVER, port))
        server.settimeout(0.3)
        return server

    @staticmethod
    def _pass(sender, to, receiver):
        word = str(now()).encode()

        def attempt():
            sender.sendto(word, to)
            with contextlib.suppress(TimeoutError):
                while True:
                    data, source = receiver.recvfrom(99)
                    if data == word:
                        return source

        return soon(attempt)

    def seen_as(self):
        return self._pass(self.sock, self.server.getsockname(), self.server)

    def reachable(self):
        return bool(self._pass(self.server, self.address, self.sock))

    def lives(self):
        """The server speaks first, since the guest could open a new flow."""
        return self.reachable() and self.seen_as() == self.address


class Stream:
    """The same for TCP. It knows the server's next numbers."""

    def __init__(self, guest):
        port, heard = next(SERVER_PORTS), sniffer("outside", "eth0")
        with open_socket("outside", socket.SOCK_STREAM) as listener, heard:
            listener.bind((OTHER_SERVER, port))
            listener.listen()
            self.sock = open_socket(guest.ns, socket.SOCK_STREAM)
            self.sock.settimeout(5)
            self.sock.connect((OTHER_SERVER, port))
            self.server, self.address = listener.accept()
            self.server.settimeout(5)
            if not self.lives():
                raise Incomplete("a control failed: a connection carried nothing")
            last = [f for f in drain(heard) if f[23] == 6 and f[30:34] == socket.inet_aton(OTHER_SERVER) and f[36:38] == port.to_bytes(2, "big")][-1]
        sequence, self.sequence = struct.unpack("!II", last[38:46])
        self.acknowledged = sequence + len(last) - 34 - 4 * (last[46] >> 4)

    def lives(self):
        with contextlib.suppress(OSError):
            self.server.send(b"x")
            return self.sock.recv(1) == b"x" and self.sock.send(b"y") and self.server.recv(1) == b"y"
        return False

    def forge(self, flags, off, checksum_off=0):
        head = struct.pack("!HHIIBBH", self.server.getsockname()[1], self.address[1], (self.sequence + off) % 2**32, (self.acknowledged + off) % 2**32, 0x50, flags, 999)
        pseudo = socket.inet_aton(OTHER_SERVER) + socket.inet_aton(self.address[0]) + struct.pack("!HHH", 6, 20, checksum_off)
        with open_socket("outside", socket.SOCK_RAW, protocol=socket.IPPROTO_RAW) as raw:
            for _ in range(3):
                raw.sendto(ip_packet(OTHER_SERVER, self.address[0], 6, head + checksum(pseudo + head) + bytes(2)), (self.address[0], 0))


@episode(85, hosts=7)
def long_absences(run):
    """Flows are silent while one agent is dead and one paused, for twice the short timers. On a third host they idle, over a restart."""
    cloud, dns = run.cloud, Datagrams.listen(DNS_PORT)

    def flows(guest):
        return {"DNS": Datagrams(guest, dns), "unanswered UDP": Datagrams(guest, answered=False), "UDP": Datagrams(guest), "TCP": Stream(guest)}

    def judge(promises, flows, why):
        run.fact(promises, f"silent flows that are lost or translated anew {why}", [name for name, flow in flows.items() if not flow.lives()], [])

    cast = [run.guest(host) for host in ("h4", "h5", "h6")]
    dead, paused = flows(cast[0]), flows(cast[1])
    faults, began = [cloud.kill("h4"), cloud.pause("h5")], now()
    for restart in (False, True):
        since, idle = now(), flows(cast[2])
        time.sleep(12)
        if restart:
            cloud.kill("h6").end()
        time.sleep(max(0, since + 26 - now()))
        judge([85] + [5, 77] * restart, idle, f"after 26 s{', with a restart' * restart}")
    time.sleep(max(0, began + 65 - now()))
    for fault in faults:
        fault.end()
    time.sleep(3)  # in which they would be swept
    judge([5, 21, 77], dead, "after their agent was dead for 65 s")
    judge([16, 21, 77], paused, "after their agent was paused for 65 s")


@episode(65)
def silent_under_attack(run):
    """Silent connections get resets and SYNs that are nearly right. Then their guest gets, and sends, floods of new flows."""
    natted, public = run.guest("h4"), run.guest("h4")
    run.guests.take_over(public, "198.18.3.100")
    run.applied()
    streams = {}
    for guest in (natted, public):
        control = Stream(guest)
        control.forge(RST, 0)
        time.sleep(0.5)
        if control.lives():
            raise Incomplete("a control failed: an exact reset ended nothing")
        for flags, off, checksum_off in [(flags, off, 0) for flags in (RST, RST | ACK, FIN | ACK | RST, SYN) for off in (-2, 2, 1000)] + [(RST, 0, 1), (RST | ACK, 0, 1)]:
            streams[f"{guest.name}, flags {flags:#x}, numbers off by {off}, checksum by {checksum_off}"] = stream = Stream(guest)
            stream.forge(flags, off, checksum_off)
    forged = now()

    victim = run.guest("h5")
    run.guests.take_over(victim, "198.18.3.101")
    run.applied()
    run.api.create("admin", "port", network_id=run.red.networks[0], fixed_ips=[{"ip_address": "192.168.0.200"}], **{"binding:host_id": "h4"})
    silent = [kind(victim) for kind in (Stream, Datagrams) for _ in range(10)]
    sh(f"{sys.executable} -B -", "outside", stdin=SYN_FLOOD.format(folder=sys.path[0], address=victim.floating_ip))
    sh(f"{sys.executable} -", victim.ns, stdin=FLOOD)
    drops = run.cloud.ask("h5", "counters")["drops"]
    print({reason: count for reason, count in drops.items() if count}, flush=True)
    time.sleep(2)
    run.fact([21, 86], "silent flows that 40,000 SYNs and 400,000 new flows have evicted", sum(not flow.lives() for flow in silent), 0)

    time.sleep(max(0, forged + 35 - now()))  # a flow that was taken to be opening or closing has expired
    run.fact([68], "silent connections that a forged segment has ended", [name for name, stream in streams.items() if not stream.lives()], [])


@episode(60)
def ports_run_out(run):
    """With the store down, a guest opens more connections to one server than it has ports, also after a restart and a move."""
    cloud, traffic, guest = run.cloud, run.traffic, run.guest("h4")

    def open_more(count):
        opened = []
        for _ in range(count // 20):
            opened += [traffic.start(guest, run.outside, protocol, every=2, optional=True) for protocol in ("udp", "tcp") * 20]
            time.sleep(0.1)
        time.sleep(3)
        return opened

    run.guests.prepare(guest, "h5")
    time.sleep(1.5)
    run.lose_majority()
    series = open_more(560)

    def count():
        return [sum(one.protocol == protocol and one.answered > 0 for one in series) for protocol in ("udp", "tcp")]

    wait_for(lambda: min(count()) >= 512, 10, 0.5)  # the last few may need several tries
    held, counts = [one for one in series if one.answered > 0], count()
    if max(counts) == 560:
        raise Incomplete(f"a control failed: the ports did not run out ({counts})")
    run.fact([76], "the UDP streams and TCP connections that a VM holds to one server without the store", counts, [512, 512])
    run.expect([76], "further connections wait for a port", held, within=6, hold=2)
    cloud.kill("h4").end()
    series += open_more(20)
    run.expect([5, 76, 77], "the agent restarted with no port free", held, within=6)
    run.guests.resume_on(guest, "h5")
    series += open_more(20)
    run.expect([76, 80], "the guest moved with no port free", held, within=6)
    cloud.heal()
    run.guests.activate(guest, "h5")
    run.expect([17, 50], "the store is back, so the ranges can grow", series, within=20)
    traffic.stop(*series)


@episode(75, hold_down=12)
def ranges_rest(run):
    """A VM is deleted, once with a gateway down and once before the API servers restart. New VMs keep asking for ports."""
    cloud, server = run.cloud, Datagrams.listen(7500)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    run.load.end("pass_address_round")

    def ports_of(guest):
        """Fewer than half of its first range, so that it asks for no more."""
        run.require([series := run.traffic.start(guest, run.outside)])
        seen = set()
        for _ in range(240):
            with open_socket(guest.ns) as sock:
                sock.sendto(b"x", server.getsockname())
            time.sleep(0.001)
        with contextlib.suppress(TimeoutError):
            while True:
                seen.add(server.recvfrom(9)[1])
        return seen, series

    def taken_from(ports):
        found, series = ports_of(run.guest("h5"))
        run.traffic.stop(series)
        return len(found & ports)

    for trouble in ("a gateway down", "the API servers restarting"):
        ports, series = ports_of(guest := run.guest("h4"))
        run.traffic.stop(series)
        down = cloud.kill("g0") if trouble == "a gateway down" else None
        since = now()
        run.api.must("DELETE", f"/ports/{guest.port}", who="red")
        if down:
            while now() < since + cloud.hold_down + 3:
                run.fact([50], "ports of a deleted VM that a new one uses while a gateway is down", taken_from(ports), 0)
                time.sleep(2)
            since = now()
            down.end()
        else:
            for fault in [cloud.kill(name) for name in cloud.apis]:
                fault.end()
        while not (taken := taken_from(ports)) and now() < since + cloud.hold_down + 20:
            time.sleep(1)
        if not taken:
            raise Incomplete("a control failed: the ports were never used again")
        run.fact([50], f"a deleted VM's ports rest for the hold-down, with {trouble}", now() - since >= cloud.hold_down, True)


@episode(55)
def spare_granted_between_restores(run):
    """The wrong backup lacks some VMs. Others lose their state, and are granted new spares that they never use. Then the right one is restored."""
    cloud = run.cloud
    run.recovery = RECOVERY_WITH_GAP
    run.guest("h5")  # so that h5 keeps the tenant
    for _ in range(4):
        run.guest("h4")
    spans = {"older": cloud.backup("older")}
    cast = [run.guest("h5") for _ in range(4)]
    run.require(series := [run.traffic.start(guest, run.outside, every=1) for guest in cast * 8])
    spans["newer"] = cloud.backup("newer")
    event = run.record.add("restore", backup=spans["older"], end=None)
    empty_store(cloud, forget=True)
    cloud.command(f"restore {WORK}/older --epoch 1000 {cloud.store_flags()}")
    event["end"] = now()
    run.store_recovers([17, 59], "After a restore")
    time.sleep(2 * cloud.hold_down)  # after which the lowest free ports are granted again
    if run.seed % 2:  # an even seed is the control
        cloud.lose_state("h4").end()
    time.sleep(2 * cloud.hold_down)
    cloud.restore(1010, "newer")
    time.sleep(4)
    run.expect([17, 21, 84], "the right backup was restored after the wrong one, and the guests have stayed on their devices", series, within=12)
    run.excuse(*series)
