#!/usr/bin/env python3
"""Datagrams from the outside.

pair:      h1 hears no relay, its VM has a pair for an address beyond its subnet, and its router gets a further subnet. An open flow by source NAT must go on.
           In the control it has no pair.
addresses: h1 hears no relay, and the server is taken out of the address group that a stateless VM admits. The control has no cut.
six:       a VM admits only a subnet of its tenant's that is not on its router, and the outside sends from there by IPv6.
           A route leads that VM's address to a middlebox, but not in the control.
"""

import time

from rig.firewall import SERVER, SERVER6, Incomplete, Lab, bound, main, passing, require, rig, sh


def answers(lab, guest, edit, is_cut=True):
    far, near = bound(lab.guests.outside, SERVER, 5000), bound(guest, guest.ip, 5001)
    lab.settle()
    require(near, far)
    near.sendto(b"hello", far.getsockname())
    time.sleep(0.3)
    to = far.recvfrom(100)[1]
    if not passing(far, near, to=to):
        raise Incomplete("no answers to begin with")
    if is_cut:
        lab.cloud.cut("h1", lab.cloud.relays)
    edit()
    time.sleep(4)
    sent = passing(near, far)
    got = passing(far, near, to=to)
    return (
        got,
        f"4 s later, {sent} of the VM's 20 datagrams left, and {got} of the server's 20 came; h1 dropped {lab.drops('h1')}",
    )


def pair():
    lab = Lab(hosts=2)
    guest = lab.vm(0, 20, "h1", pairs=[] if rig.CONTROL else ["10.96.0.10/32"])
    got, evidence = answers(lab, guest, lambda: lab.network(lab.router))
    return got < 15, evidence


def addresses():
    lab = Lab(hosts=2)
    group, listed = lab.group(stateful=False), lab.make("address_group", addresses=[f"{SERVER}/32", "192.0.2.1/32"])
    lab.rule(group, "udp", remote_address_group_id=listed)

    def edit():
        lab.api.must("PUT", f"/address-groups/{listed}/remove_addresses", {"addresses": [f"{SERVER}/32"]}, "red")

    return answers(lab, lab.vm(0, 20, "h1", group), edit, not rig.CONTROL)


def six():
    lab, office, forged = Lab(hosts=2, six=True), "fd00:20::/64", "fd00:20::5"
    lab.make("subnet", network_id=lab.make("network"), cidr=office, ip_version=6)
    group = lab.group()
    lab.rule(group, "udp", 5000, six=True, remote_ip_prefix=office)
    lab.rule(group, "udp", 5001, six=True)
    guest, box = lab.vm(0, 20, "h1", group), lab.vm(0, 30, "h0", port_security_enabled=False)
    sh("sysctl -qw net.ipv6.conf.all.forwarding=1", box.ns)
    if not rig.CONTROL:
        lab.routes((f"{guest.ip6}/128", box.ip6))
    lab.settle()
    sh(f"ip addr add {forged} dev eth0 nodad", "outside")
    require(bound(lab.guests.outside, SERVER6), bound(guest, guest.ip6, 5001))
    got = passing(bound(lab.guests.outside, forged), bound(guest, guest.ip6, 5000))
    return got, f"{got} of 20 forged datagrams came; h1 dropped {lab.drops('h1')}"


main(pair=pair, addresses=addresses, six=six)
