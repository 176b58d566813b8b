#!/usr/bin/env python3
"""LM5: a host forgets a closed connection after 1.5 s if it is its own VM that repeats the FIN.

A server on the outside closes first. The VM closes too, and is then deaf and dumb for 2 s, as in a slow move. So it misses
the last ACK, and its next FIN leaves after 3 s. The host's table has no other flow.

    fin_crosses_a_move.py [control]     the control swaps the roles: the VM closes first, and the server misses the last ACK
"""
import select
import socket
import time

from rig.crowds import SERVER, Counters, Incomplete, plain_tcp, rig, sh, world

from linux import open_socket, sniffer


def case():
    it = world(hosts=1, gateways=1)
    vm = it.guests.create(it.red, 20, "h0")
    it.guests.wait_until_active(vm)
    plain_tcp(vm.ns, "outside")
    listener, caller = (open_socket(ns, socket.SOCK_STREAM) for ns in ("outside", vm.ns))
    listener.bind((SERVER, 7100))
    listener.listen()
    caller.connect((SERVER, 7100))
    callee = listener.accept()[0]
    (first, second), ns = ((caller, callee), "outside") if rig.CONTROL else ((callee, caller), vm.ns)
    first.sendall(b"goodbye")
    first.close()
    while second.recv(99):
        pass
    time.sleep(0.3)
    # Its FIN gets out, and then nothing passes either way.
    sh("nft add table netdev pause; nft add chain netdev pause in '{ type filter hook ingress device eth0 priority 0; }'; nft add rule netdev pause in ip protocol tcp drop", ns)
    second.close()
    if rig.CONTROL:
        sh("nft add table ip pause; nft add chain ip pause out '{ type filter hook forward priority 0; }'; nft add rule ip pause out ip protocol tcp drop")
    else:
        sh(f"ip link set {vm.legs['h0']} nomaster", "hubs")
    time.sleep(2.1)
    if "LAST-ACK" not in sh("ss -Htan", ns):
        raise Incomplete("the last ACK was not lost")
    counters, seen = Counters(it.cloud, "h0"), sniffer(ns, "eth0")
    sh("nft delete table netdev pause", ns)
    sh(*(("nft delete table ip pause",) if rig.CONTROL else (f"ip link set {vm.legs['h0']} master {vm.hub}", "hubs")))
    began, answer = time.monotonic(), "no answer"
    while answer == "no answer" and select.select([seen], [], [], max(0, began + 8 - time.monotonic()))[0]:
        frame = seen.recv(2000)
        if frame[12:14] == b"\x08\x00" and frame[23] == 6:
            answer = "a reset" if frame[47] & 4 else "its ACK"
    dropped = counters.news()["h0"].get("no_flow", 0)
    return answer != "its ACK", f"the repeated FIN got {answer}, {time.monotonic() - began:.1f} s after the pause; the host dropped {dropped} as no_flow"


rig.main(case)
