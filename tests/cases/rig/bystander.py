"""A cloud without sniffers, and a bystander that measures its own packets."""

import fcntl
import json
import os
import pathlib
import random
import struct
import subprocess
import sys
import time

import rig

from guests import Guest, Guests
from linux import Incomplete, inside, sh, wait_for


class NoTraffic:
    def __getattr__(self, _name):
        return lambda *_, **__: []


def world(**layout):
    it = rig.World(tenants=False, **layout)
    it.guests = Guests(it.cloud, it.api, NoTraffic(), random.Random())
    it.red, it.green, it.blue = it.guests.tenants
    return it


def allow_all(it, tenant):
    for direction in ("ingress", "egress"):
        for family in ("IPv4", "IPv6"):
            it.api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction=direction, ethertype=family)


def bulk(api, who, kind, items, step=1000):
    """The ids of many new resources."""
    made = []
    for at in range(0, len(items), step):
        body = api.must("POST", f"/{kind.replace('_', '-')}s?fields=id", {f"{kind}s": items[at : at + step]}, who)
        made += [it["id"] for it in body[f"{kind}s"]]
    return made


def python_in(ns, code, *arguments, **options):
    return subprocess.Popen(["nsenter", f"--net=/run/netns/{ns}", sys.executable, "-c", code, *map(str, arguments)], text=True, **options)


ECHO = """
import socket
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 7000))
while True: s.sendto(*s.recvfrom(2000))
"""

CALL = """
import fcntl
import json, select, socket, struct, sys, time
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 17000 + int(sys.argv[1].split(".")[3]))); s.connect((sys.argv[1], 7000))
count, trips, sent, start = int(float(sys.argv[2]) * 100), [], 0, time.monotonic()
while len(trips) < count and (now := time.monotonic()) < start + count / 100 + 1.5:
    if sent < count and now >= start + sent / 100:
        sent += 1
        try: s.send(struct.pack("d", now))
        except OSError: pass
    elif select.select([s], [], [], 0.002)[0]:
        try: trips.append(-struct.unpack("d", s.recv(99))[0] + time.monotonic())
        except OSError: pass
trips.sort()
print(json.dumps({"sent": sent, "lost": sent - len(trips), "median_ms": trips and round(trips[len(trips) // 2] * 1e3, 1) or None,
                  "longest_ms": trips and round(trips[-1] * 1e3, 1) or None}))
"""


class Bystander:
    """One UDP flow of 100 echoes a second, in processes of its own."""

    def __init__(self, source, target):
        self.source, self.target = source, target
        python_in(target.ns, ECHO)
        time.sleep(0.5)
        if not any(self.measure(1)["lost"] == 0 for _ in range(5)):
            raise Incomplete("the bystander loses packets before the trigger")

    def start(self, seconds):
        process = python_in(self.source.ns, CALL, self.target.ip, seconds, stdout=subprocess.PIPE)
        return lambda: json.loads(process.communicate()[0])

    def measure(self, seconds):
        return self.start(seconds)()


def usage(cloud, name):
    """An agent's CPU seconds, resident KiB and descriptors."""
    pid = cloud.nodes[name].process.pid
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) * 4, len(os.listdir(f"/proc/{pid}/fd"))


def metrics(cloud, name, word="drop"):
    lines = cloud.health(name, 3, "/metrics")[1].splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if word in line and line[0] != "#")
    return {key.split('"')[1] if '"' in key else key: float(value) for key, value in pairs if float(value)}


def exits(it):
    return [(event["node"], event["status"]) for event in it.record.events if event["e"] == "exit"]


def tool(ns, *arguments, **options):
    """One part of bystander.c."""
    if not os.path.exists("/run/tools"):
        sh(f"cc -O2 -o /run/tools {pathlib.Path(__file__).with_name('bystander.c')}")
    enter = ["nsenter", f"--net=/run/netns/{ns}"] if ns else []
    return subprocess.Popen([*enter, "/run/tools", *map(str, arguments)], stdout=subprocess.PIPE, text=True, **options)


def open_tap(name, ns):
    """With virtio headers, and every offload that QEMU asks for."""
    with inside(ns):
        file = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(file, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x5002))
        fcntl.ioctl(file, 0x400454D0, 0x6F)
    return file


def plug_tap(guest, leg, device, host):
    files = open_tap(leg, "hubs"), open_tap(device, host)
    guest.qemu = tool(None, "copy", *files, pass_fds=files)
    for file in files:
        os.close(file)
    sh(f"ip link set {leg} up", "hubs")


def create(it, tenant, number, host, subnet=0, plug=plug_tap, **more):
    """A guest behind a real TAP, whose runs are reported."""
    guest = Guest(tenant, number, subnet)
    guest.plug = plug
    port = {"network_id": tenant.networks[subnet], "mac_address": guest.mac, "fixed_ips": [{"ip_address": guest.ip}], "security_groups": [tenant.group]}
    guest.port = it.api.create(tenant.name, "port", **port | more)["id"]
    it.guests.bind(guest, host)
    it.guests.boot(guest, host)
    it.guests.all.append(guest)
    return guest


def log_applies(it, host):
    """Restarts its agent with --apply-log."""
    it.cloud.nodes[host].flags = f"--apply-log /run/{host}.applied"
    it.cloud.kill(host).end()
    wait_for(lambda: it.cloud.healthy(host), 10)


def time_rules(it, host, seconds, patience=20):
    """Green adds rules for that long. Returns the most seconds from an answer until the host's own log had that rule."""
    end, slowest = time.time() + seconds, 0
    for port in range(1, 999):
        rule = {"security_group_id": it.green.group, "direction": "ingress", "protocol": "tcp", "port_range_min": port, "port_range_max": port}
        write, answered = it.api.insist("POST", "/security-group-rules", {"security_group_rule": rule}, "green"), time.time()
        tenant, version = (int(write.headers[f"X-Meshgate-{name}"]) for name in ("Tenant", "Version"))

        def applied():
            records = struct.iter_unpack("<4Q", pathlib.Path(f"/run/{host}.applied").read_bytes())
            return next((at / 1e6 for whose, _, after, at in records if whose == tenant and after >= version), None)

        wait_for(applied, patience)
        slowest = max(slowest, (applied() or time.time()) - answered)
        time.sleep(0.2)
        if time.time() > end:
            return slowest
