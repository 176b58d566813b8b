#!/usr/bin/env python3
"""Compares builds of meshgate-agent by CPU per packet and memory, inside one run of the benchmark.

Hosts take the builds in turn, so whatever else the machine does slows them all alike. Traffic
is even, and each host gets the 12.5 connections a second that it has at 50,000 on 4,000 hosts.

  benchmarks/compare-agents.py old/meshgate-agent bin/meshgate-agent
"""

import argparse
import json
import shutil
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
EVEN = ["traffic.source_zipf", "traffic.target_zipf", "tenants.size_zipf"]


def install(folder, builds):
    """The launcher looks for the agent beside itself, and finds a script that picks a build."""
    for name in ("meshgate", "meshgate-lab", "etcd"):
        shutil.copy(ROOT / "bin" / name, folder)
    for index, build in enumerate(builds):
        shutil.copy(build, folder / f"agent-{index}")
    script = folder / "meshgate-agent"
    script.write_text(f"""#!/bin/sh
for word; do case $word in host-*) number=${{word#host-}} ;; esac; done
exec {folder}/agent-$((${{number:-0}} % {len(builds)})) "$@"
""")
    script.chmod(0o755)


def read_hosts(folder):
    """For each host: its build, packets read, CPU in nanoseconds, times it ran, and private KiB."""
    hosts = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            if not words[0].startswith(f"{folder}/agent-") or "--vm-listen" not in words:
                continue
            with socket.socket(socket.AF_UNIX) as admin:
                admin.connect(words[words.index("--admin-socket") + 1])
                admin.sendall(b'{"query":"counters"}\n')
                counters = json.loads(admin.makefile().readline())["counters"]
            cpu, _, runs = map(int, (process / "schedstat").read_text().split())
            memory = (process / "smaps_rollup").read_text().split()
        except OSError:
            continue
        packets = counters["vm_received"] + counters["tunnel_received"]
        hosts[process.name] = int(words[0].rsplit("-", 1)[1]), packets, cpu, runs, int(memory[memory.index("Anonymous:") + 1])
    return hosts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("builds", nargs="+", type=Path)
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--per-host", type=float, default=12.5, help="connections a second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        install(folder, options.builds)
        settings = [f"{key}=0" for key in EVEN] + [f"duration_s={options.seconds + 8}"]
        settings.append(f"traffic.connections_per_s={options.per_host * options.hosts:.0f}")
        command = [folder / "meshgate", "bench", ROOT / "workloads/corvale.toml", "--out", folder / "out"]
        command += ["--scale", str(options.hosts / 4000), *(f"--set={one}" for one in settings)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
            while sum(host[1] for host in read_hosts(folder).values()) < 1000 * options.hosts:
                assert bench.poll() is None, "the benchmark ended early"
                time.sleep(1)
            before = read_hosts(folder)
            time.sleep(options.seconds)
            after = read_hosts(folder)

    samples = defaultdict(list)
    for pid, (build, *totals, kib) in after.items():
        packets, cpu, runs = (now - then for now, then in zip(totals, before[pid][1:]))
        samples[build].append((cpu / 1000 / packets, packets / runs, kib))
    for index, build in enumerate(options.builds):
        costs, batches, memories = zip(*samples[index])
        low, median, high = statistics.quantiles(costs)
        batch = statistics.median(batches)
        cost = f"{median:6.2f} us per packet (quartiles {low:.2f} to {high:.2f})"
        print(f"{cost}, {batch:.2f} per wake-up, {statistics.median(memories):.0f} KiB private: {build}")
    raise SystemExit(bench.returncode)


if __name__ == "__main__":
    main()
