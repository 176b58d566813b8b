#!/usr/bin/env python3
"""A VM has open flows by source NAT from a further address. Then its host hears no relay, and a router changes.

These changes leave that address's way alone, so its answers must go on:
sibling:  a route leads the address to the VM. Another route to that VM, for another prefix, is deleted. TCP.
second:   the address is a second fixed IP on the router's subnet. A route to that VM is deleted. TCP.
widened:  its route is replaced by a wider one to the same VM. TCP.
offside:  it is a second fixed IP, on a subnet that a route leads to the VM. The router gets a route to another VM. TCP.
within:   a route for 10.0.0.0/8 leads it to the VM. The router gets the subnet 10.5.0.0/24, which lacks it. UDP.

These take its way, so its answers must end:
virtual:  its route is deleted, whose next hop is a virtual IP that two VMs have as a pair. TCP.
announced: the same, but the VM has a wide pair and has announced the next hop. TCP.
outer:    the VM is behind a second router, and the outer one's route for the address is deleted. TCP.
taken:    the VM is behind a second router, and the outer one gets a subnet with the address. UDP.
direct:   its route is deleted, whose next hop is the VM's fixed IP. TCP.

The control has no cut.
"""

import os
import socket
import sys
import time

from rig.firewall import SERVER, Incomplete, Lab, bound, listening, passing, rig, sh, wait_for

HOW, BEHIND, PREFIX, VIRTUAL = sys.argv[1], "10.96.0.10", "10.96.0.0/16", "192.168.0.99"


def subnet(lab, cidr):
    lab.attach(lab.router, 0, lab.make("subnet", network_id=lab.make("network"), cidr=cidr, ip_version=4))


def behind_second_router(lab):
    inner = lab.make("router")
    lab.attach(inner, 0, at="192.168.0.2")
    guest = lab.vm(lab.network(inner), 20, "h1", pairs=[BEHIND])
    lab.routes(("0.0.0.0/0", "192.168.0.1"), (PREFIX, guest.ip), router=inner)
    own = ("192.168.2.0/24", "192.168.0.2")
    lab.routes(own, (PREFIX, "192.168.0.2"))
    return guest, BEHIND, lambda: lab.routes(own) if HOW == "outer" else subnet(lab, "10.96.0.0/24")


def with_second_fixed_ip(lab):
    guest = lab.vm(0, 20, "h1", pairs=[PREFIX] * (HOW == "second"))
    address = BEHIND if HOW == "offside" else "192.168.0.22"
    if HOW == "offside":
        lab.make("subnet", network_id=lab.networks[0], cidr="10.96.0.0/24", ip_version=4)
    lab.edit("port", guest.port, fixed_ips=[{"ip_address": it} for it in (guest.ip, address)])
    lab.routes((PREFIX, guest.ip))
    kept = [(PREFIX, guest.ip), ("10.97.0.0/16", "192.168.1.9")] * (HOW == "offside")
    return guest, address, lambda: lab.routes(*kept)


def with_virtual_next_hop(lab):
    pairs = [VIRTUAL, BEHIND] if HOW == "virtual" else ["0.0.0.0/0"]
    lab.make("port", network_id=lab.networks[0], fixed_ips=[{"ip_address": VIRTUAL}])
    lab.vm(0, 21, "h0", pairs=pairs)
    guest = lab.vm(0, 20, "h1", pairs=pairs)
    sh(f"ip addr add {VIRTUAL}/24 dev eth0; arping -U -c 2 -I eth0 {VIRTUAL}", guest.ns, check=False)
    lab.routes((PREFIX, VIRTUAL))
    return guest, BEHIND, lab.routes


def with_route(lab):
    guest = lab.vm(0, 20, "h1", pairs=[BEHIND])
    own = ("10.0.0.0/8" if HOW == "within" else PREFIX, guest.ip)
    lab.routes(own, *[("10.97.0.0/16", guest.ip)] * (HOW == "sibling"))
    changes = {"sibling": lambda: lab.routes(own), "within": lambda: subnet(lab, "10.5.0.0/24"), "direct": lab.routes}
    changes["widened"] = lambda: lab.routes(("10.96.0.0/15", guest.ip))
    return guest, BEHIND, changes[HOW]


LAYOUTS = {
    **dict.fromkeys(("sibling", "widened", "within", "direct"), with_route),
    **dict.fromkeys(("second", "offside"), with_second_fixed_ip),
    **dict.fromkeys(("virtual", "announced"), with_virtual_next_hop),
    **dict.fromkeys(("outer", "taken"), behind_second_router),
}


def case():
    lab = Lab(hosts=2, stores=1, programs=os.environ.get("MG_PROGRAMS"))
    guest, address, change = LAYOUTS[HOW](lab)
    sh(f"ip addr add {address}/32 dev lo", guest.ns)
    lab.settle()
    far, near = bound(lab.guests.outside, SERVER, 5000), bound(guest, address, 5001)
    if not wait_for(lambda: passing(near, far, count=1), 10):
        raise Incomplete("no way out to begin with")
    near.sendto(b"hello", far.getsockname())
    time.sleep(0.3)
    to = far.recvfrom(100)[1]
    server, caller = listening(lab.guests.outside, SERVER, 5000), bound(guest, address, 0, socket.SOCK_STREAM)
    caller.connect((SERVER, 5000))
    callee = server.accept()[0]
    if not passing(far, near, to=to):
        raise Incomplete("no answers to begin with")
    if not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    change()
    time.sleep(4)
    datagrams = passing(far, near, to=to)
    callee.send(bytes(1000))
    try:
        data = len(caller.recv(2000))
    except OSError:
        data = 0
    got = datagrams if HOW in ("within", "taken") else data
    must_go_on = HOW in ("sibling", "widened", "second", "offside", "within")
    evidence = f"4 s later, {datagrams} of 20 datagrams came, and {data} of 1000 bytes by TCP; {lab.drops('h1')}"
    return bool(got) != must_go_on, evidence


rig.main(case)
