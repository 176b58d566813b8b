#!/usr/bin/env python3
"""T3: the moves of a host's VMs are prepared, and the host stays overloaded for as long as they are.

Blue has 250,000 UDP flows between two VMs on h0, which take under half of its table. Red's 22 idle VMs there get a prepared
binding on h1, as in an evacuation. Green measures its own packets, and how soon h0 has a new rule.

    prepared_moves_on_a_busy_host.py [VMS] [control]     the control prepares no move
"""
import socket
import sys
import time

from rig.bystander import Bystander, Incomplete, allow_all, log_applies, metrics, rig, time_rules, usage, world

from linux import open_socket


def open_flows(it, a, b, count=500):
    """As many as the square of that count. It returns the sockets."""
    ends = [[open_socket(vm.ns) for _ in range(count)] for vm in (a, b)]
    for number, pair in enumerate(zip(*ends, strict=False), 20000):
        for sock in pair:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
            sock.bind(("", number))
    for own, sock in enumerate(ends[0], 20000):
        for port in range(20000, 20000 + count):
            sock.sendto(b"?", (b.ip, port))
        time.sleep(0.004)
        for other in ends[1]:
            other.sendto(b"!", (a.ip, own))
    if (flows := metrics(it.cloud, a.host, "flows")["meshgate_agent_flows"]) < 1.9 * count**2:
        raise Incomplete(f"the table has only {flows} flows")
    return ends


def judge(it, green, trigger):
    print("green before:", green.measure(2))
    result, before = green.start(20), usage(it.cloud, "h0")[0]
    trigger()
    slowest, seen = time_rules(it, "h0", 20), result()
    print(f"h0 used {usage(it.cloud, 'h0')[0] - before:.1f} s of CPU; green's port is {it.guests.status(green.source)}")
    return seen["lost"] > 30 or seen["median_ms"] > 20 or slowest > 3, f"green's flow: {seen}; its slowest rule took {slowest:.1f} s to h0"


def case():
    it = world(hosts=2, gateways=1, stores=1, flags={"host": "--workers 2"})
    log_applies(it, "h0")
    allow_all(it, it.blue)
    count = next((int(word) for word in sys.argv[1:] if word.isdigit()), 22)
    leaving = [it.guests.create(it.red, 20 + number, "h0") for number in range(count)]
    near, far = (it.guests.create(it.green, 20 + host, f"h{host}") for host in (0, 1))
    busy = [it.guests.create(it.blue, number, "h0") for number in (20, 21)]
    it.guests.wait_until_active(*leaving, near, far, *busy)
    _sockets = open_flows(it, *busy)
    return judge(it, Bystander(near, far), lambda: rig.CONTROL or [it.guests.prepare(vm, "h1") for vm in leaving])


if __name__ == "__main__":
    rig.main(case)
