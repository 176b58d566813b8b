#!/usr/bin/env python3
"""A cloud without gateways. Two guests are master, and the one on h1 has announced last. With `previous`, all run MG_LAST.

cut:  h1 cannot reach the other master's host and one more, but the client's. In the control only the first.
rack: h1 dies with the tenant's three next hosts. In the control two of those.
"""

import time

from rig.firewall import Lab, bound, main, passing, require, rig, sh


def set_up(hosts):
    lab = Lab(hosts=hosts, gateways=0, stores=1)
    vip = "192.168.0.100"
    lab.make("port", network_id=lab.networks[0], fixed_ips=[{"ip_address": vip}])
    masters = [lab.vm(0, 10 + n, f"h{n}", pairs=[vip]) for n in range(2)]
    client = [lab.vm(0, 10 + n, f"h{n}") for n in range(2, hosts)][-1]
    lab.settle()
    for guest in masters:
        sh(f"ip addr add {vip}/32 dev eth0; arping -U -c 1 -I eth0 {vip}", guest.ns, check=False)
        time.sleep(1)
    sender, inboxes = bound(client, client.ip), [bound(it, vip, 5000) for it in masters]
    require(sender, inboxes[1])
    return lab, lambda count=20: passing(sender, *inboxes, count=count)


def cut():
    lab, counts = set_up(4)
    lab.cloud.cut("h1", ["h0"] if rig.CONTROL else ["h0", "h2"])
    old, holder = counts(1200)
    return old, f"in 25 s, the live holder got {holder} of the client's 1,200 datagrams, and the old master {old}"


def rack():
    lab, counts = set_up(6)
    for host in lab.cloud.hosts[1 : 4 if rig.CONTROL else 5]:
        lab.cloud.kill(host)
    time.sleep(25)
    got = counts()[0]
    return got < 20, f"25 s later, the surviving master got {got} of 20 datagrams from a third host"


main(cut=cut, rack=rack)
