#!/usr/bin/env python3
"""A UDP server is a member of an ovn balancer that has no floating IP. From its own port it also calls a server on the outside, as NTP and SIP do.

No client can be there, so the call must work as it does from any other port. In the control the provider is amphora.

    table    its agent has restarted without its flow table
    move     it has been migrated off a paused host
"""

import socket
import sys
import time

from rig.routed_members import Balancer, Lab, Server, call, need, rig, settle


def case():
    lab = Lab(hosts=2, gateways=1)
    (member,) = lab.vms("h1")
    balancer = Balancer(lab.world, "red", lab.red.networks[0], "amphora" if rig.CONTROL else "ovn", floating=False)
    balancer.serve(123, [member.ip], 123, "UDP")
    for port in (6000, 6001):
        Server(lab.outside, port, lab.outside.ip)
    settle()

    def works(source, port):
        return bool(call(member, lab.outside.ip, port, kind=socket.SOCK_DGRAM, source=(member.ip, source), timeout=1))

    need(lambda: works(123, 6000), "no call at the start")
    if "table" in sys.argv:
        lab.cloud.lose_state("h1", "empty").end()
    else:
        lab.cloud.pause("h1")
        lab.guests.move(member, "h0", "bound first")
    need(lambda: works(124, 6001), "no call from another port", 30)
    time.sleep(5)
    answered = sum(works(123, 6001) for _ in range(10))
    return not answered, f"another port's call works, and {answered} of 10 from the member's port are answered"


rig.main(case)
