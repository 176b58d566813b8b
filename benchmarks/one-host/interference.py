"""How long a real guest's pings wait while its agent is scraped, queried and reconfigured."""

import contextlib
import json
import os
import re
import signal
import socket
import struct
import subprocess
import time
import urllib.request

from linux import boot, make_bridge, start_host
from rig import Tenant, address_of, attach

PREFIX = "172.18.0"
# Each VM stays under its quota of unanswered connections, and together they nearly fill the table.
VMS, FLOWS_PER_VM = 32, 28_000
# Where the source port is in a datagram for the VM socket: after the tag, Ethernet and IP.
SOURCE_PORT_AT = 16 + 14 + 20
# Without a preload, ping slows down while a reply is late, and so hides most of a stall.
# The preload itself goes out in one burst, which is left out of the figures.
PRELOAD = 100


def measure(rig, seconds):
    tenant = Tenant(rig, "interference")
    make_bridge(rig, "br-busy", PREFIX)
    flags = f"--vm-listen {PREFIX}.1:7000 --metrics-listen {PREFIX}.1:7001"
    host, agent = start_host(rig, "busy", "br-busy", PREFIX, 1, flags)
    other = start_host(rig, "quiet", "br-busy", PREFIX, 2)
    [near], [far] = tenant.ports(1, ["busy"]), tenant.ports(2, ["quiet"])
    client = boot(rig, host, agent, near, "tap", "10.1.0.1")
    boot(rig, *other, far, "tap", "10.2.0.1")
    rig.api("POST", "/meshgate/v1/hosts", {"hosts": [{"name": "off", "tunnel": "127.2.0.1:6081", "role": "host"}]})
    cores = set_cores_aside([agent, other[1]])
    sources = open_flows(rig, tenant, agent)
    rig.shell(f"ping -c 1 -w 30 {address_of(far)}", client)

    def pings_during(work, is_done=None):
        end = time.monotonic() + seconds
        return pings(rig, client, cores, address_of(far), work, is_done or (lambda: time.monotonic() > end))

    def scrape():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(f"http://{PREFIX}.1:7001/metrics").read()
        time.sleep(0.1)

    def list_flows():
        with socket.socket(socket.AF_UNIX) as admin:
            admin.connect(agent.flag("--admin-socket"))
            admin.sendall(json.dumps({"query": "flows", "port": sources[-1]["id"], "limit": 10_000}).encode() + b"\n")
            assert len(json.loads(admin.makefile().readline())["flows"]) == 10_000
        time.sleep(0.1)

    # A checkpoint replaces the log's file, and the second rewrites about 3 MB.
    log, inodes = rig.folder / "busy/data/config.log", []

    def has_made_two_checkpoints():
        inode = os.stat(log).st_ino
        if inode not in inodes[-1:]:
            inodes.append(inode)
        return len(inodes) > 2

    def add_ports():
        tenant.ports(2, ["off"] * 200)

    return {
        "flows": agent.figures()["flows"],
        "flow_listings": pings_during(list_flows),
        "scrapes": pings_during(scrape),
        "quiet": pings_during(lambda: time.sleep(0.1)),
        "checkpoints": pings_during(add_ports, has_made_two_checkpoints),
        "known_ports": agent.figures()["known_ports"],
    }


def set_cores_aside(agents):
    """Gives these agents half of the cores, which it returns. The cluster and this script get the rest."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    ours, theirs = ",".join(cores[: len(cores) // 2] or cores), ",".join(cores[len(cores) // 2 :])
    # Only what the rig started is in its network namespace.
    cluster, namespace = [], os.readlink("/proc/self/ns/net")
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            cluster += [pid] if os.readlink(f"/proc/{pid}/ns/net") == namespace else []
    for pid, allowed in [(pid, ours) for pid in cluster] + [(agent.pid, theirs) for agent in agents]:
        subprocess.run(["taskset", "-apc", allowed, str(pid)], capture_output=True, check=False)
    return theirs


def open_flows(rig, tenant, agent):
    """Fills the agent's table from emulated VMs, whose ports it returns."""
    sources, [target] = tenant.ports(1, ["busy"] * VMS), tenant.ports(2, ["off"])
    rig.settle()
    with attach(agent, sources) as vms:
        vms.connect(agent.edge())
        for source in sources:
            datagram = bytearray(tenant.datagram(source, target, 0))
            for flow in range(FLOWS_PER_VM):
                struct.pack_into("!H", datagram, SOURCE_PORT_AT, 1024 + flow)
                vms.send(datagram)
                # The echo of an attachment shows that the agent has read all that came before.
                if flow % 2000 == 0:
                    vms.send(datagram[:16])
                    vms.recv(16)
    return sources


def pings(rig, guest, cores, address, work, is_done):
    """Pings every millisecond while it repeats `work`."""
    with open(rig.folder / "pings", "w+") as output:
        command = rig.inside(guest) + f"taskset -c {cores} ping -n -i 0.001 -l {PRELOAD} {address}".split()
        with subprocess.Popen(command, stdout=output) as ping:
            rounds = 0
            try:
                while not is_done():
                    work()
                    rounds += 1
                time.sleep(0.2)
            finally:
                ping.send_signal(signal.SIGINT)
        output.seek(0)
        replies = re.findall(r"icmp_seq=(\d+) .* time=([\d.]+)", output.read())
    times = sorted(float(ms) for number, ms in replies if int(number) > 2 * PRELOAD)
    p50, p99 = (times[len(times) * percent // 100] for percent in (50, 99))
    return {"rounds": rounds, "pings": len(times), "p50_ms": p50, "p99_ms": p99, "max_ms": times[-1]}
