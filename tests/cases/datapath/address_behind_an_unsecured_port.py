#!/usr/bin/env python3
"""An address or a MAC behind a port without port security cannot be reached.

gateway   a firewall VM has the subnet's gateway_ip, and DHCP is on. The control has DHCP off.
reserved  a container uses the MAC and the address of a port that is not bound. The control uses only its address.
moved     a nested VM goes to another port, and is announced by RARP, as QEMU does it. The control announces it by ARP.
"""
import time

from rig.networks import (
    ARGUMENTS,
    BROADCAST,
    Lab,
    Post,
    arp_request,
    emit,
    ethernet,
    frames,
    mac_bytes,
    neighbour,
    rig,
    sh,
)


def gateway():
    lab = Lab()
    network = lab.network("red", "10.7.0.0/24", {"enable_dhcp": not rig.CONTROL})
    firewall, client = lab.vm("red", network, "h0", port_security_enabled=False), lab.vm("red", network, "h1")
    sh("ip route del default; ip addr add 10.7.0.1/24 dev eth0; ip addr add 10.99.0.1/32 dev lo", firewall.ns)
    lab.settle()
    emit(firewall.ns, arp_request(firewall.mac, "10.7.0.1", "10.7.0.1"))
    post = Post(firewall, client)
    post.require(client, firewall.ip, firewall)
    post.sockets[firewall.name].setblocking(False)
    list(frames(post.sockets[firewall.name]))
    for address in ("10.7.0.1", "10.99.0.1"):
        post.send(client, address, 50, 0.1)
    got = len(list(frames(post.sockets[firewall.name])))
    return got < 95, f"the firewall's socket got {got} of 100 datagrams for the gateway and beyond it. It has {firewall.mac}, and the client was told {neighbour(client, '10.7.0.1')}"


def reserved():
    lab = Lab()
    network = lab.network("red", "10.7.0.0/24")
    outer, client = lab.vm("red", network, "h0", port_security_enabled=False), lab.vm("red", network, "h1")
    reservation = lab.port("red", network)
    inner = lab.nested(outer, "inner", reservation.ip, "52:54:00:00:01:01" if rig.CONTROL else reservation.mac)
    lab.settle()
    post = Post(inner, client)
    post.require(inner, client.ip, client)
    tally = post.tally(client, inner.ip, 50, 0.1)
    return tally.get("inner", 0) < 45, f"50 datagrams for the container reached {tally}"


def moved():
    lab = Lab()
    network, mac = lab.network("red", "10.7.0.0/24"), "52:54:00:00:01:01"
    first, second = (lab.vm("red", network, host, port_security_enabled=False) for host in ("h0", "h1"))
    client, before = lab.vm("red", network, "h2"), lab.nested(first, "before", "10.7.0.99", mac)
    lab.settle()
    post = Post(before, client)
    post.require(client, before.ip, before)
    sh("ip link del eth0", "before")
    post.join(first)
    post.join(lab.nested(second, "after", before.ip, mac))
    rarp = ethernet(BROADCAST, mac, 0x8035, bytes.fromhex("0001080006040003") + mac_bytes(mac) + bytes(4) + mac_bytes(mac) + bytes(22))
    for pause in (0.05, 0.15, 0.25, 0.35, 0.2):
        emit("after", arp_request(mac, before.ip, before.ip) if rig.CONTROL else rarp)
        time.sleep(pause)
    tally = post.tally(client, before.ip, 100, 0.1)
    return tally.get("after", 0) < 95, f"in the 10 s after its move from {first.name}, 100 datagrams for the nested VM reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
