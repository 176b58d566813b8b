#!/usr/bin/env python3
"""Packets that wait under a receiver's QoS limit. In each control the same limit is the sender's.

fragments: 448 KB of fragmented datagrams come at once, which the queue of 40 Mbit/s has room for.
pause:     the agent is paused for 15 s while datagrams wait.
"""

import socket
import time

from rig.firewall import Incomplete, Lab, bound, main, passing, require, rig, waiting


def limited(kbps):
    lab = Lab()
    a, b = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1")
    vm, direction = (a, "egress") if rig.CONTROL else (b, "ingress")
    lab.edit("port", vm.port, qos_policy_id=lab.policy(bandwidth_limit={"max_kbps": kbps, "direction": direction}))
    lab.settle()
    ends = bound(a, a.ip), bound(b, b.ip, 7600)
    ends[0].setsockopt(socket.SOL_SOCKET, 32, 16 << 20)  # SO_SNDBUFFORCE
    require(*ends)
    return lab, vm.host, ends


def fragments():
    lab, host, ends = limited(40_000)
    counts = [passing(*ends, size=8000, count=56, gap=0) for _ in range(3)]
    return max(counts) < 56, f"of 56 datagrams of 8,000 bytes, the socket got {counts} in three rounds; drops {lab.drops(host)}"


def pause():
    lab, host, (sender, inbox) = limited(1000)
    for _ in range(100):
        sender.sendto(bytes(100), inbox.getsockname())
    time.sleep(0.02)
    fault = lab.cloud.pause(host)
    time.sleep(15)
    if (early := len(waiting(inbox))) > 90:
        raise Incomplete("the pause came too late")
    fault.end()
    time.sleep(2)
    late = len(waiting(inbox))
    return late, f"{early} of 100 datagrams arrived before the pause, and {late} arrived 15 s after they were sent"


main(fragments=fragments, pause=pause)
