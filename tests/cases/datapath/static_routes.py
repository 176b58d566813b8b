#!/usr/bin/env python3
"""Routes and routers, with no fault.

second_hop:  a route gets a second next hop while TCP connections use the first. The control adds longer routes to that hop.
own_address: routes lead both halves of a subnet to a firewall VM, and a VM pings its router. The control leaves the router's half out.
two_routers: two members of a group talk by public IPv6, each behind its own router. The control has one router.
posing:      a rule for everyone is deleted under a flow from the outside whose source is in one of the project's subnets. The control's flow is new.
"""

import socket
import time

from rig.firewall import (
    PRIVATE_SERVER,
    Lab,
    address,
    bound,
    listening,
    main,
    open_socket,
    passing,
    require,
    rig,
    sh,
    waiting,
)

from guests import make_router

SITE = "10.99.0.0/24"


def second_hop():
    lab = Lab()
    client, first, second = lab.vm(0, 20, "h0"), lab.vm(1, 30, "h1", pairs=[SITE]), lab.vm(1, 31, "h2", pairs=[SITE])
    sh(f"ip route add local {SITE} dev lo", first.ns)
    lab.routes((SITE, first.ip))
    lab.settle()
    listener, ends = listening(first, "0.0.0.0", 80), []
    for last in range(1, 41):
        call = bound(client, client.ip, kind=socket.SOCK_STREAM)
        call.connect((f"10.99.0.{last}", 80))
        ends.append((call, listener.accept()[0]))
    lab.routes((SITE, first.ip), *[(it, second.ip) for it in (["10.99.0.0/25", "10.99.0.128/25"] if rig.CONTROL else [SITE])])
    lab.settle()
    for call, accepted in ends:
        call.send(b"x"), accepted.setblocking(False)
    time.sleep(10)
    dead = sum(not waiting(accepted) for _, accepted in ends)
    return dead, f"{dead} of 40 open connections carried nothing in 10 s, though their route is still there; drops {lab.drops('h0')}"


def own_address():
    lab = Lab(six=True)
    vm, firewall = lab.vm(0, 200, "h0"), lab.vm(1, 30, "h1", pairs=["0.0.0.0/0", "::/0"])
    lower = [("192.168.0.0/25", firewall.ip), (address(0, "", True) + "/65", firewall.ip6)]
    lab.routes(("192.168.0.128/25", firewall.ip), *lower * (not rig.CONTROL))
    lab.settle()
    answers = []
    for family, protocol, kind in ((socket.AF_INET, 1, 8), (socket.AF_INET6, 58, 128)):
        ping = open_socket(vm.ns, socket.SOCK_DGRAM, family, protocol)
        ping.setblocking(False)
        for _ in range(10):
            ping.sendto(bytes([kind]) + bytes(15), (address(0, 1, protocol == 58), 0))
            time.sleep(0.2)
        answers.append(len(waiting(ping)))
    return 0 in answers, f"of 10 pings by IPv4 and by IPv6, the router answered {answers}; trace: {lab.trace(f'{vm.port} {address(0, 1)} --icmp')}"


def two_routers():
    lab = Lab(six=True)
    net, group = lab.network(lab.router if rig.CONTROL else make_router(lab.api, "red", lab.guests.public)), lab.group()
    lab.rule(group, "udp", 7600, six=True)
    lab.rule(group, "udp", 5432, six=True, remote_group_id=group)
    a, b = lab.vm(0, 20, "h0", group), lab.vm(net, 21, "h1", group)
    require(bound(a, a.ip6), bound(b, b.ip6, 7600))
    count = passing(bound(a, a.ip6), bound(b, b.ip6, 5432))
    return not count, f"{count} of 20 datagrams from a member's fixed IP passed the rule for its group; drops {lab.drops('h1')}"


def posing():
    lab = Lab(flags={"gateway": "--private-outside 172.16.0.0/24"})
    lab.make("subnet", network_id=lab.make("network"), cidr="172.16.0.0/24", ip_version=4)
    group = lab.group()
    everyone = lab.rule(group, "tcp", 22)
    lab.rule(group, "tcp", 22, remote_ip_prefix="172.16.0.0/24")
    server = lab.vm(0, 21, "h1", group)
    ip, listener = lab.floating_ip(server), listening(server, server.ip, 22)
    lab.settle()
    old, new = (bound(lab.guests.outside, PRIVATE_SERVER, kind=socket.SOCK_STREAM) for _ in range(2))
    old.connect((ip, 22))
    accepted = listener.accept()[0]
    lab.delete("security_group_rule", everyone)
    lab.settle()
    has_opened = new.connect_ex((ip, 22)) == 0
    if rig.CONTROL:
        return has_opened, f"a new connection opened: {has_opened}"
    old.send(b"x"), accepted.setblocking(False), time.sleep(1)
    goes_on = bool(waiting(accepted))
    return goes_on, f"5 s after the deletion the open connection carries data: {goes_on}; a new one opened: {has_opened}"


main(second_hop=second_hop, own_address=own_address, two_routers=two_routers, posing=posing)
