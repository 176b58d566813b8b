"""Runs on a hypervisor, and times a TAP that Nova is about to make.

Usage: tap_watch.py TAP MAC ADDRESS ROUTER_MAC TARGET

The guest takes seconds to boot, so this pings TARGET in its place, every millisecond. The pings go
into the TAP as if QEMU had written them, which Linux allows once QEMU has opened it. It prints
when the TAP appeared, when QEMU opened it, and when the first answer came out of it.
"""

import contextlib
import select
import signal
import socket
import struct
import subprocess
import sys
import time

RTMGRP_LINK, RTM_NEWLINK, ETH_P_ALL = 1, 16, 3
ECHO_REPLY, ECHO_REQUEST, ICMP_ID = 0, 8, 0x4D47
# What is sent on this device is redirected into the TAP.
INJECTOR = "injector"


def checksummed(header, at):
    total = sum(struct.unpack(f"!{len(header) // 2}H", header))
    return header[:at] + struct.pack("!H", 0xFFFF - total % 0xFFFF) + header[at + 2 :]


def ping(mac, address, router_mac, target):
    icmp = checksummed(struct.pack("!BBHHH", ECHO_REQUEST, 0, 0, ICMP_ID, 1), 2)
    ip = struct.pack("!BBHIBBH", 0x45, 0, 28, 0, 64, socket.IPPROTO_ICMP, 0)
    ip = checksummed(ip + socket.inet_aton(address) + socket.inet_aton(target), 10)
    return bytes.fromhex((router_mac + mac).replace(":", "") + "0800") + ip + icmp


def await_link(links, name):
    while True:
        message = links.recv(65536)
        if struct.unpack_from("4xH", message)[0] == RTM_NEWLINK and name.encode() in message:
            return time.time()


def watch(tap, frame):
    links = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
    links.bind((0, RTMGRP_LINK))
    sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    sender.bind((INJECTOR, 0))
    tc = subprocess.Popen(["tc", "-batch", "-"], stdin=subprocess.PIPE, text=True)
    print("watching", flush=True)

    appeared = await_link(links, tap)
    tc.stdin.write(f"qdisc add dev {INJECTOR} clsact\n")
    tc.stdin.write(f"filter add dev {INJECTOR} egress u32 match u32 0 0 ")
    tc.stdin.write(f"action mirred ingress redirect dev {tap}\n")
    tc.stdin.close()
    tc.wait()

    # A TAP counts as opened just after the last ping that did not enter it.
    opened, has_entered = appeared, False
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    while True:
        sent = time.time()
        with contextlib.suppress(OSError):
            sender.send(frame)
        while select.select([capture], [], [], 0.001)[0]:
            seen, (device, *_) = capture.recvfrom(2048)
            if device == tap and seen[38:40] == frame[38:40]:
                if seen[34] == ECHO_REPLY:
                    return print(appeared, opened, time.time())
                has_entered = True
        opened = opened if has_entered else sent


signal.signal(signal.SIGTERM, lambda *_: sys.exit())
subprocess.run(["ip", "link", "add", INJECTOR, "up", "type", "veth"], check=True)
try:
    watch(sys.argv[1], ping(*sys.argv[2:]))
finally:
    subprocess.run(["ip", "link", "delete", INJECTOR], check=True)
