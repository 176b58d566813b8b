"""NAT and the firewall, as stock Linux guests and a hostile outside meet them."""

import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from record import Exchange

from .cloud import SERVERS
from .lab import scenario
from .tenants import ECHO_PORT, SUBNET, checksum, ipv4

FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
MORE_FRAGMENTS = 0x2000
HANG = 10
NOBODY = "192.0.2.9"  # No machine has this address, so nothing resets what is sent in its name.


def _in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def _exchanges(lab, claim, guests, exchange, rate, count):
    """Each guest makes `count` exchanges from new sockets, without waiting for earlier ones."""

    def one(guest, text):
        start = time.time()
        try:
            outcome = "ok" if exchange(guest, text) == text else "wrong"
        except OSError as error:
            outcome = repr(error)
        lab.recorder.add(Exchange(claim, guest.name, start, time.time(), HANG, outcome))

    with ThreadPoolExecutor(400) as pool:
        start = time.time()
        for number in range(count):
            time.sleep(max(0, start + number / rate - time.time()))
            for guest in guests:
                pool.submit(one, guest, f"{guest.name} {number}".encode())


def _web_server(lab, address):
    """It closes first, so it is the one that holds each port in TIME_WAIT."""

    def answer(connection):
        with connection, suppress(OSError):
            connection.sendall(connection.recv(100))

    def accept():
        while True:
            _in_background(answer, listener.accept()[0])

    def fetch(guest, text):
        with guest.socket() as connection:
            connection.settimeout(HANG + 2)
            connection.connect(address)
            connection.sendall(text)
            return connection.makefile("rb").read()

    listener = lab.outside.socket()
    listener.bind(address)
    listener.listen(4096)
    _in_background(accept)
    return fetch


@scenario(45)
def time_wait(lab):
    tenant, fetch = lab.tenant("a"), _web_server(lab, (SERVERS[0], 80))
    guests = [tenant.boot(lab.hosts[n % 2]) for n in range(4)]
    for guest in guests[::2]:
        guest.namespace.sysctl("ipv4/tcp_timestamps", 0)
    claim = "no connection to a server that closes first hangs"
    _exchanges(lab, claim, guests[:2], fetch, rate=100, count=1200)
    # Without the store the ranges cannot grow, so each port is used again within TIME_WAIT.
    with lab.store_outage():
        _exchanges(lab, f"{claim}, on 512 ports", guests[2:], fetch, rate=100, count=1500)


@scenario(55)
def dns_in_outage(lab):
    guest, resolver = lab.tenant("a").boot(lab.hosts[0]), (SERVERS[1], 53)
    server = lab.outside.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(resolver)

    def answer():
        while True:
            server.sendto(*server.recvfrom(100))

    def query(guest, text):
        with guest.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
            sock.settimeout(5)
            sock.sendto(text, resolver)
            return sock.recv(100)

    _in_background(answer)
    with lab.store_outage():
        _exchanges(lab, "60 queries a second go on without the store", [guest], query, 60, 2400)


@scenario(200)
def udp_timers(lab):
    guest = lab.tenant("a").boot(lab.hosts[0])
    for _ in range(20):
        first = lab.call_out(guest, every=0.2)
        rest = [lab.call_out(guest, server=s, every=0.2, like=first) for s in SERVERS[1:]]
        probes = lab.established(first, *rest)
        seen = [probe.seen_as for probe in probes]
        lab.read("a socket has one public port for all servers", first.id, seen, [seen[0]] * 3)
    time.sleep(1)
    lab.probes.stop_all(guest)
    time.sleep(170)
    with lab.expecting("a stream may be silent for 170 s", probes, 1):
        for _ in range(30):
            for probe in probes:
                lab.probes.push(probe)
            time.sleep(0.1)


@scenario(30)
def released_address(lab):
    """Servers go on answering a tenant's old addresses, while another does all it can to get them."""
    old, thief = lab.tenant("a"), lab.tenant("b", open_to_all=False)
    behind_router, floater = old.boot(lab.hosts[0]), old.boot(lab.hosts[0])
    thieves = [thief.boot(lab.hosts[1]) for _ in range(2)]
    floater.claim()
    addresses = [old.address, floater.floating]
    time.sleep(1)
    calls = [
        lab.call_out(guest, every=0.5, source=("", 5000 + n))
        for guest in (behind_router, floater)
        for n in range(40)
    ]
    calls.append(lab.call_out(floater, "tcp", source=("", 5000)))
    lab.established(*calls)
    floater.release()
    for guest in old.vms:
        guest.power_off()
        old.write("DELETE", f"ports/{guest.port}")
    old.write("PUT", f"routers/{old.router}", {"router": {"external_gateway_info": None}})
    time.sleep(3)

    def steal():
        for guest, address in zip(thieves, addresses):
            if not guest.floating and guest.claim(address):
                for call in calls:
                    if call.seen_as[0] == address:
                        source = "", call.seen_as[1]
                        lab.call_out(guest, call.entry.protocol, every=0.5, source=source)
        for call in calls:
            lab.probes.push(call)
        time.sleep(0.5)

    with lab.barring("a released address brings its replies to nobody", calls):
        for _ in range(8):
            steal()
        lab.restart(*lab.cloud.of("api"), *lab.gateways)
        for _ in range(8):
            steal()


@scenario(20)
def firewall(lab):
    tenant = lab.tenant("a", open_to_all=False)
    guest, neighbour = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    guest.claim()
    for protocol in ("udp", "tcp"):
        tenant.allow(protocol, ECHO_PORT, source=f"{SUBNET}.0/24")
        tenant.allow(protocol, 7101, 7103)
    for port in range(7100, 7105):
        lab.probes.serve(guest, guest.address, port)
    time.sleep(3)

    def calls(*ports):
        return [
            probe
            for port in ports
            for protocol in ("udp", "tcp")
            for probe in (
                lab.call(neighbour, guest, protocol, port),
                lab.call_in(guest, protocol, port),
            )
        ]

    inside = [lab.call_in(guest, source=(a, 0)) for a in (neighbour.address, f"{SUBNET}.99")]
    pool = [lab.call_in(guest, port=7101, source=(a, 0)) for a in (tenant.address, "198.18.3.7")]
    beyond = calls(7100, 7104)
    with (
        lab.barring("the outside cannot use a tenant's address as its source", inside),
        lab.barring("the outside cannot use the pool's address as its source", pool),
        lab.barring("a port range admits nothing beyond its ends", beyond[:2] + beyond[4:6]),
    ):
        within = [*calls(7101, 7102, 7103), lab.call(neighbour, guest)]
        lab.expect("a port range admits all of its ports", within, 1)
    for probe in beyond[2:4] + beyond[6:]:
        claim = "a port range admits no connection beyond its ends"
        lab.read(claim, probe.entry, probe.answered.is_set(), False)


@scenario(15)
def fragments(lab):
    """Two guests behind one address send fragments with one IP identification, interleaved."""
    tenant, size, server = lab.tenant("a"), 400, (SERVERS[0], 9000)
    guests = [tenant.boot(lab.hosts[n]) for n in (0, 0, 1)]
    lab.established(*(lab.call_out(guest) for guest in guests))
    sink = lab.outside.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sink.bind(server)
    sink.settimeout(2)
    wires = [guest.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) for guest in guests]
    for identification in range(1, 41):
        first, second = lab.random.sample(range(len(guests)), 2)
        for n, half in ((first, 0), (second, 0), (second, 1), (first, 1)):
            # It has no checksum, so the server cannot tell that a datagram is mixed.
            datagram = struct.pack("!HHHH", 9000, 9000, 2 * size, 0) + bytes([n]) * (2 * size - 8)
            piece, offset = datagram[half * size :][:size], size // 8 if half else MORE_FRAGMENTS
            packet = ipv4(guests[n].address, server[0], 17, piece, identification, offset)
            wires[n].sendto(packet, server)
            time.sleep(0.01)
        senders = []
        with suppress(TimeoutError):
            while len(senders) < 2:
                senders.append(sorted(set(sink.recv(2048))))
        claim = "two guests' fragments never mix"
        lab.read(claim, identification, sorted(senders), sorted([[first], [second]]))
        if len(senders) < 2:
            break


def _segment(source, destination, flags, seq, ack=0, payload=b"", intact=True):
    head = struct.pack("!HHIIBBH", source[1], destination[1], seq, ack, 5 << 4, flags, 65535)
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    pseudo = addresses + struct.pack("!HH", 6, 20 + len(payload))
    total = checksum(pseudo + head + payload + (b"" if intact else b"no"))
    return ipv4(source[0], destination[0], 6, head + total + bytes(2) + payload), destination


@scenario(55)
def blind_packets(lab):
    """The outside knows addresses and ports, but cannot see the sequence numbers."""
    tenant = lab.tenant("a")
    server, caller = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    server.claim()
    server.namespace.sysctl("ipv4/tcp_synack_retries", 0)
    wire = lab.outside.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    target = server.floating, ECHO_PORT
    lab.established(lab.call_in(server, "tcp"))

    def send(source, destination, flags, **options):
        numbers = lab.random.getrandbits(32), lab.random.getrandbits(32)
        wire.sendto(*_segment(source, destination, flags, *numbers, **options))

    sources = [(NOBODY, 10000 + n) for n in range(200)]
    for source in sources:
        wire.sendto(*_segment(source, target, SYN, 1))
        time.sleep(0.01)
        wire.sendto(*_segment(source, target, ACK, 2, lab.random.getrandbits(32), intact=False))
    forged = time.time()

    attacks = [[FIN | ACK, SYN, RST], [RST] * 600, [SYN, RST | ACK], [FIN, FIN | ACK, RST]]
    outbound = [lab.call_out(caller, "tcp") for _ in attacks]
    inbound = [lab.call_in(server, "tcp") for _ in attacks]
    for probe in lab.established(*outbound, *inbound):
        probe.paused = True
    time.sleep(0.5)
    for attack, out, into in zip(attacks, outbound, inbound):
        for flags in attack:
            send(out.destination, out.seen_as, flags)
            send(into.socket.getsockname(), target, flags)
            time.sleep(0.002)
    time.sleep(max(3, forged + 38 - time.time()))  # An opening flow lasts for 30 s and a sixteenth.

    for probe in outbound + inbound:
        probe.paused = False
    late = [lab.probes.declare("tcp", lab.outside, server, target) for _ in sources]
    with lab.barring("a blind handshake makes no lasting flow", late):
        for probe, source in zip(late, sources):
            send(source, target, ACK, payload=lab.probes.message(probe))
        lab.expect("blind segments kill no connection", outbound + inbound, 1)
