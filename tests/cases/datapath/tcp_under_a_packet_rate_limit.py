#!/usr/bin/env python3
"""One TCP transfer under a low QoS limit with the default burst. The control gives the rule a large burst.

tcp_under_a_packet_rate_limit.py KPPS [bbr]
"""

import socket
import time

from rig.networks import ARGUMENTS, Lab, now, open_socket, rig, spawn


def connect(sender, to):
    """In a split, only some source ports get their answers by a gateway that reaches the sender."""
    tries, patience = (30, 0.3) if "split" in ARGUMENTS else (1, 10)
    for _ in range(tries):
        client = open_socket(sender.ns, socket.SOCK_STREAM)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr" if "bbr" in ARGUMENTS else b"cubic")
        client.settimeout(patience)
        if client.connect_ex(to) == 0:
            client.settimeout(10)
            return client
        client.close()
    raise TimeoutError(f"{sender.name} got no connection")


def transfer(sender, receiver, address, seconds=6):
    """Bytes a second, after the first second."""
    listener = open_socket(receiver.ns, socket.SOCK_STREAM)
    listener.listen()
    with listener, connect(sender, (address, listener.getsockname()[1])) as client:
        server, began, total = listener.accept()[0], now(), 0

        def send():
            try:
                while True:
                    client.sendall(bytes(65536))
            except OSError:
                pass

        spawn(send)
        with server:
            server.settimeout(10)
            while now() < began + seconds:
                total += len(server.recv(1 << 20)) * (now() > began + 1)
        return total / (now() - began - 1)


def policy(lab, kind, **rule):
    made = lab.api.must("POST", "/qos/policies", {"policy": {"shared": True}})["policy"]["id"]
    lab.api.must("POST", f"/qos/policies/{made}/{kind}_limit_rules", {f"{kind}_limit_rule": rule})
    return made


def case():
    lab, shares, kpps = Lab(), {}, int(ARGUMENTS[0])
    one, two = (lab.vm("red", lab.red.networks[0], host) for host in ("h0", "h1"))
    for way, (sender, receiver) in (("egress", (one, two)), ("ingress", (two, one))):
        lab.edit(
            one, qos_policy_id=policy(lab, "packet_rate", max_kpps=kpps, max_burst_kpps=int(rig.CONTROL), direction=way)
        )
        lab.settle()
        shares[way] = round(transfer(sender, receiver, receiver.ip) / 1318 / kpps / 10)
        time.sleep(0.3)
    return min(shares.values()) < 75, f"TCP's segments got these percentages of {kpps} kpps: {shares}"


if __name__ == "__main__":
    rig.main(case)
