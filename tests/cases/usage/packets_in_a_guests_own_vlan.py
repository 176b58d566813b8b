#!/usr/bin/env python3
"""Two VMs without port security send each other 200 IP packets of 1,000 bytes, in a VLAN of their own. The control has no tag."""

import socket
import struct
import time

from rig.losses import Incomplete, Lab, mac_bytes, open_socket, rig

from linux import SO_RCVBUFFORCE, checksum


def case():
    lab = Lab()
    network = lab.network("red", "172.20.1.0/24")
    a, b = (lab.vm("red", network, it, port_security_enabled=False) for it in ("h0", "h1"))
    lab.applied()
    out, sink = (open_socket(it.ns, socket.SOCK_RAW, socket.AF_PACKET) for it in (a, b))
    out.bind(("eth0", 0))
    sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    sink.bind(("eth0", 3))
    ends = socket.inet_aton(a.ip) + socket.inet_aton(b.ip)
    head = struct.pack("!BBHHHBBH", 0x45, 0, 1000, 0, 0, 64, 253, 0) + ends
    total = checksum(head)
    head = head[:10] + (total if isinstance(total, bytes) else struct.pack("!H", total)) + ends
    tag = b"" if rig.CONTROL else bytes.fromhex("81000064")
    for _ in range(200):
        out.send(mac_bytes(b.mac) + mac_bytes(a.mac) + tag + b"\x08\x00" + head + bytes(980))
        time.sleep(0.005)
    time.sleep(1)
    sink.setblocking(False)
    got = 0
    try:
        while True:
            got += len(sink.recv(2000)) > 1000
    except BlockingIOError:
        pass
    if got != 200:
        raise Incomplete(f"{got} arrived")
    sent, received = lab.bill(a.port)[2], lab.bill(b.port)[3]
    return min(sent, received) < 200_000, f"200,000 IP bytes arrived; billed: {sent} sent, {received} received"


rig.main(case)
