#!/usr/bin/env python3
"""A client on the outside has an open TCP connection by IPv6 to a VM that admits anybody. The tenant has an unrouted subnet with that client's range.

stale: a route leads the VM's address to a middlebox. That one's host hears no relay, and another VM boots elsewhere.
plain: the same without a middlebox, and the VM's own host hears none.
ruled: no host is cut off. The middlebox has no port security, and the VM, which admits that range only, sends datagrams there.
In the control the tenant has no such subnet.
"""

import os
import socket
import sys
import time

from rig.firewall import SERVER6, Lab, bound, listening, passing, require, rig, sh

HOW, FAR = sys.argv[1], "2001:db8:aaaa::5"


def case():
    lab = Lab(hosts=2, six=True, programs=os.environ.get("MG_PROGRAMS"))
    if not rig.CONTROL:
        lab.make("subnet", network_id=lab.make("network"), cidr="2001:db8:aaaa::/64", ip_version=6)
    group = lab.group(ingress=True)
    if HOW == "ruled":
        group = lab.group()
        lab.rule(group, six=True, remote_ip_prefix="2001:db8:aaaa::/48")
    guest = lab.vm(0, 20, "h0" if HOW == "plain" else "h1", group)
    if HOW != "plain":
        box = lab.vm(0, 30, "h0", group, pairs=["::/0"], port_security_enabled=HOW != "ruled")
        sh("sysctl -qw net.ipv6.conf.all.forwarding=1", box.ns)
        lab.routes((f"{guest.ip6}/128", box.ip6))
        sh(f"sysctl -qw net.ipv6.conf.eth0.accept_redirects=0; ip -6 route replace default via {box.ip6}", guest.ns)
    sh(f"ip addr add {FAR} dev eth0 nodad", "outside")
    sh(f"ip route add {FAR} via {SERVER6}")
    lab.settle()
    if HOW == "ruled":
        far, near = bound(lab.guests.outside, FAR, 5000), bound(guest, guest.ip6, 5001)
        require(near, far)
        got = passing(far, near)
        return got < 15, f"{got} of 20 answers came; h0 dropped {lab.drops('h0')}"
    require(bound(lab.guests.outside, FAR), bound(guest, guest.ip6, 5001))
    server, far = listening(guest, guest.ip6, 5000), bound(lab.guests.outside, FAR, 0, socket.SOCK_STREAM)
    far.connect((guest.ip6, 5000))
    near = server.accept()[0]
    near.settimeout(10)
    lab.cloud.cut("h0", lab.cloud.relays)
    lab.vm(1, 40, "h1", group)
    time.sleep(3)
    far.send(b"x")
    try:
        near.recv(1)
    except TimeoutError:
        return True, f"the open connection passed nothing for 10 s; h0 dropped {lab.drops('h0')}"
    return False, "the open connection goes on"


rig.main(case)
