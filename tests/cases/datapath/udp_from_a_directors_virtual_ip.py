#!/usr/bin/env python3
"""A director holds a virtual IP, and another VM sends UDP from that address to the outside."""

import socket

from rig import CONTROL, clients, networks, play
from rig.clients import OUTSIDE6, OWNER, SERVER, Site, call, until
from rig.ordinary import BARE, Town, announce, drops

from linux import Incomplete, mac_bytes, open_socket, sh, spawn

PORT = 5300


def answers_over_ipv6() -> tuple[bool, str]:
    """The director hands a client's datagrams to a server that has a pair for the address. In the control that has no port security."""
    site = Site()
    network = site.dual(1)
    reserved = site.api.create(OWNER, "port", network_id=network.id)
    address = next(it["ip_address"] for it in reserved["fixed_ips"] if ":" in it["ip_address"])
    director = site.guest(network, "h0", **BARE)
    server = site.guest(network, "h1", **BARE if CONTROL else {"allowed_address_pairs": [{"ip_address": address}]})
    sh(f"ip addr add {address}/128 dev lo", server.ns)
    sh(f"""ip addr add {address}/128 dev eth0 nodad; nft add table ip6 lvs
        nft add chain ip6 lvs own '{{ type filter hook input priority 0; }}'; nft add rule ip6 lvs own udp dport {PORT} drop""", director.ns)
    cable, packed, asked = open_socket(director.ns, socket.SOCK_RAW, socket.AF_PACKET), networks.six(address), []
    for option in (15, 23):  # PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING
        cable.setsockopt(263, option, 1)
    cable.bind(("eth0", 0x86DD))
    service = open_socket(server.ns, family=socket.AF_INET6)
    service.bind((address, PORT))

    def change_macs() -> None:  # all that IPVS does in direct routing
        while frame := cable.recv(70000):
            if frame[48:64] == packed and frame[30] == socket.IPPROTO_UDP:
                cable.send(frame[:10] + mac_bytes(server.mac) + mac_bytes(director.mac) + frame[22:])

    def answer() -> None:
        while True:
            asked.append(service.recvfrom(100)[1])
            service.sendto(b"!", asked[-1])

    spawn(change_macs)
    spawn(answer)
    site.applied()
    advertisement = networks.icmpv6(address, "ff02::1", 136, b"\x20\0\0\0" + packed + b"\2\1" + mac_bytes(director.mac))
    networks.emit(director.ns, networks.ethernet("33:33:00:00:00:01", director.mac, 0x86DD, advertisement))
    if not until(lambda: call("outside", address, PORT, udp=True) or asked, 20):
        raise Incomplete("no datagram reaches the server")
    answered = sum(bool(call("outside", address, PORT, udp=True, source=(OUTSIDE6, 0))) for _ in range(5))
    return answered < 5, f"the server got {len(asked)} datagrams, and {answered} of the last 5 were answered; {drops(site, 'h1')}"


def own_calls() -> tuple[bool, str]:
    """A VM without port security calls from that address. In the control it calls from its own."""
    town = Town()
    address, _ = town.reserve()
    director, caller = town.guest("h0", **BARE), town.guest("h1", **BARE)
    sh(f"ip addr add {address}/32 dev eth0", director.ns)
    sh(f"sysctl -qw net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2; ip addr add {address}/32 dev lo", caller.ns)
    announce(director, address)
    clients.serve("outside", "server", PORT)
    if not all(until(lambda: call(ns, SERVER, PORT, udp=True, source=(source, 0)), 20) for ns, source in ((director.ns, address), (caller.ns, caller.ip))):
        raise Incomplete("the outside is not reached to begin with")
    with open_socket("outside") as sink:
        sink.bind((SERVER, PORT + 1))
        sink.settimeout(5)
        for _ in range(5):
            call(caller.ns, SERVER, PORT + 1, udp=True, source=(caller.ip if CONTROL else address, 0), limit=0.2)
        try:
            return False, f"a call reached the outside from {sink.recvfrom(100)[1][0]}"
        except TimeoutError:
            return True, f"none of 5 calls reached the outside; {drops(town, 'h1', 'g0')}"


play(answers_over_ipv6, own_calls)
