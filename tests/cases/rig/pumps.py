"""A cloud with one open project, and programs in C that send and copy packets quickly."""

import fcntl
import os
import pathlib
import socket
import struct
import subprocess
import time

from rig.clients import OWNER, Cloud, Lab, inside, rig, sh

import cloud

CONTROL = rig.CONTROL
ORIGIN = int(time.monotonic() * 1e6)
WORKERS = "--workers 3 --poll-us 0"


def micros():
    return int(time.monotonic() * 1e6) - ORIGIN


class Town(Lab):
    """One project with a router, a subnet, and a group that admits everything."""

    def __init__(self, **layout):
        super().__init__(**layout)
        self.edge, self.open = self.router(OWNER), self.group(OWNER)
        self.net = self.network(OWNER, "10.7.1.0/24", self.edge)

    def guest(self, host, network=None, **more):
        return self.vm(OWNER, network or self.net, host, **{"security_groups": [self.open]} | more)


def metrics(lab, agent, word="drop"):
    lines = lab.cloud.health(agent, 3, "/metrics")[1].splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if word in line and line[0] != "#")
    return {key.split('"')[1] if '"' in key else key.removeprefix("meshgate_agent_"): int(float(value))
            for key, value in pairs if float(value) and "no_receiver" not in key}


def exits(lab):
    return [(event["node"], event["status"]) for event in lab.cloud.record.events if event["e"] == "exit"]


def pump(ns, *arguments, **options):
    """One part of pump.c, in a process group of its own. Its lines go to /run/pump.log."""
    if not os.path.exists("/run/pump"):
        sh(f"cc -O2 -o /run/pump {pathlib.Path(__file__).with_name('pump.c')}")
    enter = ["nsenter", f"--net=/run/netns/{ns}"] if ns else []
    with open("/run/pump.log", "a") as log:
        return subprocess.Popen([*enter, "/run/pump", *map(str, arguments)], stdout=log, start_new_session=True,
                                env={"ORIGIN": str(ORIGIN), "PATH": os.environ["PATH"]}, **options)


def open_tap(name, ns):
    """With virtio headers, and every offload that QEMU asks for."""
    with inside(ns):
        file = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(file, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x5002))
        fcntl.ioctl(file, 0x400454D0, 0x7F)
    return file


def plug_tap(_guest, leg, device, host):
    files = open_tap(leg, "hubs"), open_tap(device, host)
    pump(None, "copy", *files, pass_fds=files)
    for file in files:
        os.close(file)
    sh(f"ip link set {leg} up", "hubs")


def allow_big_tcp(ns, device, size=400 << 10):
    with inside(ns), socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as kernel:
        body = struct.pack("BBHiII", 0, 0, 0, socket.if_nametoindex(device), 0, 0)
        body += b"".join(struct.pack("HHI", 8, kind, size) for kind in (41, 63))
        kernel.send(struct.pack("IHHII", 16 + len(body), 16, 5, 1, 0) + body)
        return not struct.unpack_from("i", kernel.recv(999), 16)[0]


def wire_underlay(mtu=1500, passes_large=False):
    """Call it before the cloud is built."""
    plug_in = Cloud._plug_in

    def plug_in_so(it, name, ip):
        plug_in(it, name, ip)
        sh(f"ip link set {name} mtu {mtu}; ip -n {name} link set eth0 mtu {mtu} gso_max_segs {65535 if passes_large else 1}")

    Cloud._plug_in = plug_in_so


def give_gateways_queues():
    """Call it before the cloud is built. Each gateway's TUN device then has `multi_queue`, as the shipped unit makes it."""
    cloud.sh = lambda script, *more, **options: sh(script.replace("mode tun;", "mode tun multi_queue;"), *more, **options)
