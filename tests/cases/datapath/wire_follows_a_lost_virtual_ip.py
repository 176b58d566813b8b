#!/usr/bin/env python3
"""Two guests on a provider network have one virtual IP, which the first has announced. A physical machine sends to it.

The first then loses it: its port is `deleted` or `unbound`, its pair is `removed`, its VM is `stopped` or its host is `dead`.
With `six` it is an IPv6 address. In the control its guest gives the address up.
"""

import socket
import sys
import time

from rig.losses import Lab, lost, mac_bytes, open_socket, require, rig, services, sh

HOW, SIX = sys.argv[1], "six" in sys.argv
VIP = "fd00:21::50" if SIX else "172.21.0.50"


def announce(guest):
    if not SIX:
        return sh(f"arping -U -c 1 -I eth0 {VIP}", guest.ns)
    with open_socket(guest.ns, socket.SOCK_RAW, socket.AF_INET6, socket.IPPROTO_ICMPV6) as sock:
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
        sock.bind((VIP, 0))
        target = socket.inet_pton(socket.AF_INET6, VIP)
        sock.sendto(bytes.fromhex("8800000020000000") + target + b"\2\1" + mac_bytes(guest.mac), ("ff02::1", 0))


def case():
    lab = Lab(hosts=3, cable=True)
    network = lab.flat("red", "172.21.0.0/24", allocation_pools=[{"start": "172.21.0.10", "end": "172.21.0.40"}])
    if SIX:
        lab.network("red", "fd00:21::/64", network=network.id, enable_dhcp=False)
    more = {"security_groups": [lab.group("red")]}
    first, second = (
        lab.vm("red", network, it, allowed_address_pairs=[{"ip_address": VIP}], **more) for it in ("h0", "h1")
    )
    vm, machine = lab.vm("red", network, "h2", **more), lab.machine("machine", "172.21.0.200")
    if SIX:
        for it in (first, second, vm):
            sh(f"{services.IPV6_ON}; ip addr add {it.addresses[-1]}/64 dev eth0", it.ns)
        sh(f"{services.IPV6_ON}; ip addr add fd00:21::ff00/64 dev eth0", machine.ns)
    lab.applied()
    address = f"{VIP}/{128 if SIX else 32}"
    sh(f"ip addr add {address} dev eth0", first.ns)
    announce(first)
    require(machine, first.ns, VIP)
    require(vm, first.ns, VIP)
    sh(f"ip addr add {address} dev eth0", second.ns)
    for it in (second, first, first):
        announce(it)
        time.sleep(0.5)
    # Both guests would answer a broadcast, so it confirms the entry that it has.
    sh(f"ip neigh replace {VIP} lladdr {first.mac} dev eth0 nud probe", machine.ns)
    require(machine, first.ns, VIP)
    time.sleep(1)
    if rig.CONTROL:
        sh(f"ip addr del {address} dev eth0", first.ns)
    elif HOW == "deleted":
        lab.delete(first)
    elif HOW == "removed":
        lab.edit("port", first.port, allowed_address_pairs=[])
    elif HOW == "dead":
        lab.cloud.kill("h0")
    else:
        lab.guests._remove_device(first, "h0")
        if HOW == "unbound":
            lab.edit("port", first.port, **{"binding:host_id": ""})
    time.sleep(14 if HOW == "dead" else 5)
    by_vm, by_machine = (lost(it, second.ns, VIP, 20) for it in (vm, machine))
    return by_machine > by_vm + 5, f"then a VM loses {by_vm} of 20 datagrams, and the machine {by_machine}"


rig.main(case)
