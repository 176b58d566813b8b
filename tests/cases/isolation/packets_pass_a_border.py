#!/usr/bin/env python3
"""Packets pass a project's border, or a port's rules.

route     the owner deletes the VM that is a static route's next hop, and a guest project's next port gets that address.
          The control removes the route with the VM.
stale     a private address goes to another project while its former VM's host hears no relay. The control cuts no host off.
deleted   a VM goes on sending to its project's deleted VM, beside another project's port without port security. The control deletes nothing.
spare     a VM sends by its default route on a shared network without a router, beside such a port. The control's network has a router.
dhcp      a machine beyond a provider network's router sends from a DHCP server's port to a VM that is in no group. The control sends from the next port.
fragment  a VM that is in no group sends later fragments to a MAC that nobody has. The control sends first fragments.
forged    a VM on a wire sends later fragments from the address of a broadcast that it has just got. In the control it has got none.
"""
import collections
import socket
import struct
import time

from rig.networks import (
    ARGUMENTS,
    BROADCAST,
    FLAT,
    PORT,
    Incomplete,
    Lab,
    Post,
    checksum,
    emit,
    ethernet,
    frames,
    ipv6_on,
    open_socket,
    rig,
    sh,
    sniffer,
    wait_for,
)


def shared(lab):
    network = lab.blue.networks[0]
    lab.api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    return network


def delete(lab, guest):
    lab.guests._remove_device(guest, guest.host)
    return lab.api.insist("DELETE", f"/ports/{guest.port}", who=guest.project).ok


def route():
    lab = Lab(stores=1)
    network = shared(lab)
    vpn, client = lab.vm("blue", network, "h0"), lab.vm("blue", lab.blue.networks[1], "h1")
    def routes(*some):
        return lab.api.must("PUT", f"/routers/{lab.blue.router}", {"router": {"routes": some}}, "blue")
    routes({"destination": "10.50.0.0/16", "nexthop": vpn.ip})
    lab.edit(vpn, allowed_address_pairs=[{"ip_address": "10.50.0.0/16"}])
    lab.settle()
    post = Post(vpn, client)
    post.require(client, "10.50.0.9", vpn)
    if rig.CONTROL:
        routes()
    if not delete(lab, vpn):
        return False, "a next hop's port cannot be deleted"
    green = lab.vm("green", network, "h2")
    lab.settle()
    post.join(green)
    time.sleep(3)
    tally = post.tally(client, "10.50.0.9", 30, source=client.ip)
    return green.name in tally, f"the next hop was {vpn.ip}, {green.name} got {green.ip}, and {client.name}'s 30 datagrams for 10.50.0.9 reached {tally}"


def stale():
    lab = Lab(stores=1)
    network = shared(lab)
    sender, red = lab.vm("green", network, "h0"), lab.vm("red", network, "h0")
    lab.settle()
    post = Post(sender, red)
    post.require(sender, red.ip, red)
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.api.must("DELETE", f"/ports/{red.port}", who="red")
    heir = lab.port("green", network)
    lab.guests.bind(heir, "h1")
    lab.guests.boot(heir, "h1")
    lab.guests.wait_until_active(heir)
    post.join(heir)
    time.sleep(4)
    tally = post.tally(sender, heir.ip, 30, source=sender.ip)
    return red.name in tally, f"{red.name} had {red.ip}; {sender.name}'s 30 datagrams for {heir.name}, ACTIVE at {heir.ip}, reached {tally}"


def deleted():
    lab = Lab(stores=1)
    network = shared(lab)
    client, server = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    green = lab.vm("green", network, "h2", by="admin", port_security_enabled=False)
    lab.settle()
    post = Post(client, server, green)
    post.require(client, server.ip, server)
    if not rig.CONTROL:
        delete(lab, server)
    lab.settle()
    tally = post.tally(client, server.ip, 100, 0.1, source=client.ip)
    return any(green.name in it for it in tally), f"{client.name}'s 100 datagrams for {server.name}, in 10 s, reached {tally}"


def spare():
    lab = Lab(stores=1)
    network = shared(lab) if rig.CONTROL else lab.network("blue", "10.7.0.0/24", shared=True)
    red = lab.vm("red", network, "h0")
    green = lab.vm("green", network, "h1", by="admin", port_security_enabled=False)
    lab.settle()
    tally = Post(red, green).tally(red, lab.guests.outside.ip, 30, 0.1)
    return green.name in tally, f"{red.name}'s 30 datagrams for the outside reached {tally}"


def dhcp():
    lab = Lab(cable=True, hosts=1, stores=1)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    lab.add_subnet("admin", network, "2001:db8:7::/64", ipv6_address_mode="slaac")
    red, _ = lab.vm("red", network, "h0"), lab.machine("router", "192.0.2.1")
    sh("ip netns add far")
    sh("ip link add eth1 up type veth peer eth0 netns far", "router")
    ipv6_on("router", "lo", "eth0", "eth1")
    sh("""sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
        ip addr add 198.51.100.1/24 dev eth1; ip addr add 2001:db8:8::1/64 dev eth1; ip addr add 2001:db8:7::1/64 dev eth0""", "router")
    for ns in ("far", red.ns):
        ipv6_on(ns)
    sh("""ip link set eth0 up; ip addr add 198.51.100.9/24 dev eth0; ip addr add 2001:db8:8::9/64 dev eth0
        ip route add default via 198.51.100.1; ip route add default via 2001:db8:8::1""", "far")
    sh(f"ip addr replace {red.ip6[0]}/64 dev eth0", red.ns)

    def count(address, source, port):
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with open_socket("far", family=family) as sender, open_socket(red.ns, family=family) as client:
            sender.bind(("", source))
            client.bind(("", port))
            client.setblocking(False)
            for _ in range(20):
                sender.sendto(b"from far away", (address, port))
                time.sleep(0.05)
            time.sleep(0.5)
            return len(list(frames(client)))

    lab.settle()
    if not wait_for(lambda: count(red.ip, 99, 68) and count(red.ip6[0], 99, 546), 10):
        raise Incomplete("the far machine does not reach a VM that admits it")
    lab.edit(red, security_groups=[])
    lab.settle()
    got = count(red.ip, 67 + rig.CONTROL, 68), count(red.ip6[0], 547 + rig.CONTROL, 546)
    return any(got), f"the sockets of a VM that is in no group got {got[0]} of 20 IPv4 datagrams and {got[1]} of 20 IPv6 ones from beyond the router"


def piece(source, destination, offset, body):
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(body), 77, offset, 64, 17)
    ends = socket.inet_aton(source) + socket.inet_aton(destination)
    return head + checksum(head + ends) + ends + body


FIRST, LATER = 0x2000, 2
TEXT = struct.pack("!HHHH", PORT, PORT, 32, 0) + b"a secret"


def fragment():
    lab = Lab(stores=1)
    network = shared(lab)
    red = lab.vm("red", network, "h0", security_groups=[])
    blue = lab.vm("blue", network, "h1", port_security_enabled=False)
    lab.settle()
    tap = sniffer(blue.ns, "eth0")
    for source in (red.ip, "192.168.0.99"):
        emit(red.ns, *[ethernet("02:00:00:00:09:09", red.mac, 0x0800, piece(source, "192.168.0.200", FIRST if rig.CONTROL else LATER, TEXT))] * 20)
    time.sleep(1.5)
    got = dict(collections.Counter(socket.inet_ntoa(it[26:30]) for it in frames(tap) if b"a secret" in it))
    return got, f"{red.name}, at {red.ip}, has no egress rule; {blue.name} got its fragments from {got}"


def forged():
    lab = Lab(cable=True, hosts=2, stores=1)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    red, green, machine = lab.vm("red", network, "h0"), lab.vm("green", network, "h1"), lab.machine("machine", "192.0.2.1")
    lab.settle()
    tap, own = sniffer(machine.ns, "eth0"), sniffer(green.ns, "eth0")
    if not rig.CONTROL:
        emit(red.ns, ethernet(BROADCAST, red.mac, 0x0800, piece(red.ip, "192.0.2.255", FIRST, TEXT)))
        if not wait_for(lambda: any(b"a secret" in it for it in frames(own)), 2, 0.005):
            raise Incomplete("the broadcast did not arrive")
    emit(green.ns, *[ethernet(BROADCAST, green.mac, 0x0800, piece(red.ip, "192.0.2.255", LATER, b"not from red    "))] * 20)
    time.sleep(1)
    got = sum(b"not from red" in it for it in frames(tap))
    return got, f"{got} of {green.name}'s 20 fragments from {red.name}'s address reached a machine on the wire"


if __name__ == "__main__":
    rig.main(globals()[ARGUMENTS[0]])
