#!/usr/bin/env python3
"""Public addresses. With `previous`, all run MG_LAST.

virtual:     a floating IP goes from a virtual IP's port to another VM, while a server answers the holder.
             In the control it was on that VM's own port.
balancer:    it goes from a VM's own port to a balancer that listens on that call's port. In the control, to another VM.
two_servers: a VM behind source NAT sends fragmented UDP without checksums to two servers, and one fragment is lost outside.
             In the control it sends to one.
"""

import time

from rig.balancers import Balancer
from rig.firewall import CALLER, SERVER, Incomplete, Lab, bound, main, passing, require, rig, sh, waiting

VIP = "192.168.0.100"


def answers(is_virtual, is_balanced):
    lab = Lab(hosts=2, gateways=1)
    old, new = lab.vm(0, 10, "h0", pairs=[VIP]), lab.vm(1, 20, "h1")
    port, source = old.port, old.ip
    if is_virtual:
        port, source = lab.make("port", network_id=lab.networks[0], fixed_ips=[{"ip_address": VIP}]), VIP
        sh(f"ip addr add {VIP}/32 dev eth0; arping -U -c 1 -I eth0 {VIP}", old.ns)
    made = lab.api.create("red", "floatingip", floating_network_id=lab.guests.public, port_id=port)
    lab.settle()
    server, caller, stranger = (
        bound(lab.guests.outside, SERVER, 5000),
        bound(old, source, 40000),
        bound(new, new.ip, 40000),
    )
    to = (made["floating_ip_address"], 40000)
    require(caller, server), require(server, caller, to=to)
    port = new.port
    if is_balanced:
        balancer = Balancer(lab, "red", lab.networks[1], floating=False)
        balancer.serve(40000, [new.ip], 40000, "UDP")
        port = balancer.made["vip_port_id"]
    lab.edit("floatingip", made["id"], port_id=port)
    lab.settle()
    time.sleep(1)
    require(bound(lab.guests.outside, CALLER), stranger, to=to)
    got = passing(server, stranger, to=to)
    return got, f"{got} of the server's 20 answers to {old.name} reached {new.name}"


def two_servers():
    lab = Lab(hosts=1)
    guest, outside = lab.vm(0, 10, "h0"), lab.guests.outside
    lab.settle()
    sender, first, second = bound(guest, guest.ip), bound(outside, SERVER, 4789), bound(outside, CALLER, 4789)
    sender.setsockopt(1, 11, 1)  # SO_NO_CHECK
    require(sender, first), require(sender, second)
    sh("sysctl -qw net.ipv4.ipfrag_max_dist=0", "outside")

    def send(inbox, letter, count):
        for _ in range(count):
            sender.sendto(letter * 2000, inbox.getsockname())
            time.sleep(0.001)
        time.sleep(0.3)
        return waiting(inbox)

    if not rig.CONTROL and len(send(second, b"x", 4096)) < 500:
        raise Incomplete("fragments do not pass to begin with")
    rule = "ip frag-off & 0x3fff == 0x2000 drop"
    sh(
        f"nft add table netdev loss '{{ chain in {{ type filter hook ingress device eth0 priority 0; {rule}; }}; }}'",
        "outside",
    )
    if send(first, b"a", 1):
        raise Incomplete("no fragment was lost")
    sh("nft delete table netdev loss", "outside")
    got = send(first, b"b", 4300)
    mixed = [(it.count(b"b"), it.count(b"a")) for it in got if len(set(it)) > 1]
    return mixed, f"the server read {len(got)} datagrams; these had bytes of two: {mixed}; {lab.drops('g0')}"


main(
    virtual=lambda: answers(not rig.CONTROL, False),
    balancer=lambda: answers(False, not rig.CONTROL),
    two_servers=two_servers,
)
