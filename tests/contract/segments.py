"""Directed episodes for what a network does as an Ethernet segment."""

import collections
import contextlib
import itertools
import re
import socket
import threading
import time

from linux import mac_bytes, open_socket, sniffer, spawn, udp_packet, wait_for
from run import episode
from traffic import ECHO_PORT

# These datagrams have no single target, so they carry a mark that the judge does not read.
MARK = re.compile(rb"segment (\d+);")
GROUPS = [("192.168.0.255", "ff:ff:ff:ff:ff:ff"), ("239.1.2.3", "01:00:5e:01:02:03")]


class Listeners:
    """Counts how often each marked datagram reaches each guest of any tenant."""

    def __init__(self, run):
        self.sockets = {guest.name: sniffer(guest.ns, "eth0") for guest in run.guests.all}
        self.heard, self.numbers = collections.defaultdict(list), itertools.count()

    def mark(self):
        number = next(self.numbers)
        return number, b"segment %d;" % number

    def of(self, number):
        """The names of the guests that it has reached, once for each time."""
        for name, sock in self.sockets.items():
            with contextlib.suppress(OSError):
                while True:
                    frame = sock.recv(65536)
                    if (found := MARK.search(frame)) and frame[23] == socket.IPPROTO_UDP:
                        self.heard[int(found[1])].append(name)
        return sorted(self.heard[number])


@contextlib.contextmanager
def repeating(act, every):
    """Does it in the background, for as long as the block lasts."""
    is_over = threading.Event()

    def repeat():
        while not is_over.wait(every):
            act()

    thread = spawn(repeat)
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def wire_of(guest):
    sock = open_socket(guest.ns, socket.SOCK_RAW, socket.AF_PACKET)
    sock.bind(("eth0", 0))
    return sock


@episode(40)
def broadcasts(run):
    """Two guests broadcast and multicast while guests move, agents die, hosts go stale and the store is down."""
    cloud, guests = run.cloud, run.guests
    senders = [run.guest("h4"), run.guest("h5")]
    listeners, wires, sent = Listeners(run), {guest: wire_of(guest) for guest in senders}, {}
    network = [guest.name for guest in guests.all if guest.tenant is run.red and guest.ip.startswith("192.168.0.")]

    def send_round():
        numbers = []
        for guest, (address, mac) in itertools.product(senders, GROUPS):
            number, mark = listeners.mark()
            sent[number] = sorted(set(network) - {guest.name})
            packet = udp_packet(guest.ip, 9, address, ECHO_PORT, mark)
            wires[guest].send(mac_bytes(mac) + mac_bytes(guest.mac) + b"\x08\x00" + packet)
            numbers.append(number)
        return numbers

    def reach_everyone(when):
        def is_whole():
            numbers = send_round()
            return wait_for(lambda: all(listeners.of(number) == sent[number] for number in numbers), 0.5)

        run.fact([72], f"group frames reach the whole network within 4 s, {when}", wait_for(is_whole, 4), True)

    reach_everyone("without a fault")
    with repeating(send_round, 0.02):
        for host, how in (("h0", "prepared"), ("h1", "bound first"), ("h2", "called off"), ("h4", "resumed first")):
            guests.move(senders[0], host, how)
            reach_everyone(f"after a move that was {how}")
        stale = cloud.cut("h5", cloud.relays)
        guests.move(senders[0], "h3", "prepared")
        stale.end()
        reach_everyone("after a sender's host has missed a move")
        guests.prepare(senders[0], "h4")
        run.applied()
        outage = run.lose_majority()
        guests.resume_on(senders[0], "h4")
        reach_everyone("after a move with the store down")
        for host, fault in (("h5", cloud.kill), ("h0", cloud.kill), ("h1", cloud.pause)):
            trouble = fault(host)
            time.sleep(0.5)
            trouble.end()
            reach_everyone(f"with the store down, after a fault of {host}")
        for fault in outage:
            fault.end()
    run.store_recovers([17], "After the outage")
    guests.activate(senders[0], "h4")
    heard = {number: listeners.of(number) for number in sent}
    strays = {name for number, names in heard.items() for name in names if name not in sent[number]}
    run.fact([72], "guests that got a group frame which was not for them", sorted(strays), [])
    twice = [number for number, names in heard.items() if len(set(names)) < len(names)]
    run.fact([72], f"of {len(sent)} group frames, those that reached a guest twice", twice, [])
