"""IPv4 packets, each of which carries a mark that no other has."""

import socket
import struct
from collections import namedtuple

MAGIC = b"promise!"
MARK = struct.Struct("!8sII?3x")
PROTOCOLS = {"tcp": 6, "udp": 17}
SYN, RST, ACK = 0x02, 0x04, 0x10

_IP = struct.Struct("!BBHHHBBH4s4s")
_TCP = struct.Struct("!HHIIBBHHH")
_UDP = struct.Struct("!HHHH")
_DONT_FRAGMENT = 0x4000

Tcp = namedtuple("Tcp", "flags seq ack")
# `source` and `destination` are (address, port). `tcp` is None for UDP.
Packet = namedtuple("Packet", "id flow reply source destination tcp")


def _checksum(data):
    return 0xFFFF - int.from_bytes(data, "big") % 0xFFFF


def _sums_up(data):
    return int.from_bytes(data, "big") % 0xFFFF == 0


def _pseudo_header(addresses, protocol, segment):
    return addresses + struct.pack("!HH", protocol, len(segment))


def encode(packet):
    (source, source_port), (destination, destination_port) = packet.source, packet.destination
    addresses = socket.inet_aton(source), socket.inet_aton(destination)
    if packet.tcp:
        flags, seq, ack = packet.tcp
        header = _TCP.pack(source_port, destination_port, seq, ack, 5 << 4, flags, 65535, 0, 0)
        protocol, at = PROTOCOLS["tcp"], 16
    else:
        header = _UDP.pack(source_port, destination_port, _UDP.size + MARK.size, 0)
        protocol, at = PROTOCOLS["udp"], 6
    segment = bytearray(header + MARK.pack(MAGIC, packet.id, packet.flow, packet.reply))
    pseudo = _pseudo_header(b"".join(addresses), protocol, segment)
    struct.pack_into("!H", segment, at, _checksum(pseudo + segment))
    length, identification = _IP.size + len(segment), packet.id & 0xFFFF
    ip = bytearray(
        _IP.pack(0x45, 0, length, identification, _DONT_FRAGMENT, 64, protocol, 0, *addresses)
    )
    struct.pack_into("!H", ip, 10, _checksum(ip))
    return ip + segment


def decode(data):
    """Returns the packet and whether its checksums hold, or None if it has no mark."""
    if len(data) < _IP.size + _UDP.size + MARK.size:
        return None
    magic, number, flow, reply = MARK.unpack(data[-MARK.size :])
    *_, protocol, _, source, destination = _IP.unpack_from(data)
    if magic != MAGIC or protocol not in PROTOCOLS.values():
        return None
    segment, tcp = data[_IP.size :], None
    source_port, destination_port, _, _ = _UDP.unpack_from(segment)
    if protocol == PROTOCOLS["tcp"]:
        _, _, seq, ack, _, flags, *_ = _TCP.unpack_from(segment)
        tcp = Tcp(flags, seq, ack)
    pseudo = _pseudo_header(source + destination, protocol, segment)
    intact = _sums_up(data[: _IP.size]) and _sums_up(pseudo + segment)
    source = socket.inet_ntoa(source), source_port
    destination = socket.inet_ntoa(destination), destination_port
    return Packet(number, flow, reply, source, destination, tcp), intact
