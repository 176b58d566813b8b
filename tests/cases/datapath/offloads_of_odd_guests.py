"""Datagrams that a guest leaves to its device to cut."""

import contextlib
import os
import socket
import struct

from rig.clients import Incomplete, Site, open_socket, play, sh, until
from rig.pumps import CONTROL, allow_big_tcp, metrics, open_tap, pump

import guests as hypervisor
from linux import checksum, mac_bytes

TAPS = {}


def plug_tap(guest, leg, device, host):
    files = open_tap(leg, "hubs"), open_tap(device, host)
    pump(None, "copy", *files, pass_fds=files)
    TAPS[guest.port] = files[1]
    sh(f"ip link set {leg} up", "hubs")


def listener(ns):
    sock = open_socket(ns, family=socket.AF_INET6)
    sock.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
    sock.bind(("::", 7000))
    sock.settimeout(1)
    return sock


def arrivals(sock):
    came = []
    with contextlib.suppress(TimeoutError):
        while True:
            came.append(sock.recv(70000))
    return came


def left_to_fragment(sender, receiver, data, is_ipv6):
    """A virtio header with VIRTIO_NET_HDR_GSO_UDP and its frame, as Linux before 4.14 hands over a long datagram."""
    family, names = (socket.AF_INET6, (sender.six, receiver.six)) if is_ipv6 else (socket.AF_INET, (sender.ip, receiver.ip))
    ends, length = b"".join(socket.inet_pton(family, it) for it in names), 8 + len(data)
    pseudo = bytes(~it & 255 for it in checksum(ends + struct.pack("!HH", 17, length)))
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + length, 7, 0, 64, 17)
    ip = struct.pack("!IHBB", 6 << 28, length, 17, 64) + ends if is_ipv6 else head + checksum(head + ends) + ends
    link = mac_bytes(receiver.mac) + mac_bytes(sender.mac) + (b"\x86\xdd" if is_ipv6 else b"\x08\x00")
    start = len(link + ip)
    return struct.pack("BBHHHH", 1, 3, start + 8, 1312, start, 6) + link + ip + struct.pack("!HHH", 7001, 7000, length) + pseudo + data


def old_guest():
    """An old guest's hypervisor hands over ten IPv6 datagrams of 3,000 bytes. Control: they are IPv4."""
    hypervisor.plug_veth = plug_tap
    site = Site()
    network = site.dual(1)
    a, b = site.guest(network, "h0"), site.guest(network, "h1")
    if not until(lambda: "ttl" in sh(f"ping -c 1 -W 1 {b.six}", a.ns, check=False), 10):
        raise Incomplete("the guests do not talk")
    sock, data = listener(b.ns), os.urandom(3000)
    for _ in range(10):
        os.write(TAPS[a.port], left_to_fragment(a, b, data, not CONTROL))
    came = arrivals(sock).count(data)
    return came < 10, f"{came} of 10 datagrams came; drops: {metrics(site, 'h0')}"


def big_udp():
    """A guest with BIG TCP sends 50 IPv6 datagrams of 1,310 bytes in one call. Control: it has no BIG TCP."""
    site = Site()
    network = site.dual(1)
    a, b = site.guest(network, "h0"), site.guest(network, "h1")
    if not until(lambda: "ttl" in sh(f"ping -c 1 -W 1 {b.six}", a.ns, check=False), 10):
        raise Incomplete("the guests do not talk")
    if not CONTROL and not all(allow_big_tcp(*it) for it in ((a.ns, "eth0"), ("hubs", a.hub), ("hubs", a.legs[a.host]))):
        raise Incomplete("this kernel has no BIG TCP")
    there, here = listener(b.ns), open_socket(a.ns, family=socket.AF_INET6)
    here.setsockopt(socket.IPPROTO_UDP, 103, 1310)  # UDP_SEGMENT
    for _ in range(4):
        here.sendto(bytes(50 * 1310), (b.six, 7000))
    came = len(arrivals(there))
    return came < 200, f"{came} of 200 datagrams came; drops: {metrics(site, 'h0')}"


if __name__ == "__main__":
    play(old_guest, big_udp)
