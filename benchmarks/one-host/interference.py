"""How long a real guest's pings wait while its agent is scraped, queried and reconfigured."""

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
    sources = open_flows(rig, tenant, agent)
    rig.shell(f"ping -c 1 -w 30 {address_of(far)}", client)

    def pings_during(work, is_done=None):
        end = time.monotonic() + seconds
        return pings(rig, client, address_of(far), work, is_done or (lambda: time.monotonic() > end))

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


def pings(rig, guest, address, work, is_done):
    """Pings every millisecond while it repeats `work`."""
    with open(rig.folder / "pings", "w+") as output:
        command = rig.inside(guest) + ["ping", "-n", "-i", "0.001", "-l", str(PRELOAD), address]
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
