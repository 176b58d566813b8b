#!/usr/bin/env python3
"""Meshgate beside the kernel (bridge, VXLAN, nftables conntrack and NAT), alternately, on the same cores.

Run it as root, after `make build`. It needs cc, iproute2, nft and ping, and takes about two minutes. All
traffic stays in network namespaces of its own. Pin it with taskset: the ratios depend on the core count.
The last lines have the medians of each round's ratios to the first system.

A test is PATH.KIND, and a number after it says how many VMs take part, each with a peer of its own.
  far   to another host, through a router and a firewall    s    a TCP stream from each, Gbit/s
  near  the same on one host                                r    the same, towards the VM
  snat  to the outside by a gateway, with source NAT        cps  connections, 1000/s, 16 threads in each
  fip   the same with a floating IP                         pps  60-byte UDP frames delivered, 1000/s
                                                            rr   one byte each way on TCP, median us
A system is `kernel`, `ovs` (its userspace datapath), `meshgate`, or `wire`: the roofline of wire.c, for `far` and `fip`.
Options follow it, after commas:
  threads=N     of each machine's wire.c; 4 by default
  loss=PERCENT  also cuts the underlay's packets to its MTU in software; it needs ethtool
  limit=MBIT_S  a QoS policy gives each client that much, each way
  tap           the agent holds a TAP's file, and not a packet socket as on a hypervisor
  agent=PATH    another build of the agent
  shards=N      each host runs N agents that share nothing, and deals its guests out among them
  --FLAG=VALUE  for the agents' command lines
  NAME=VALUE    for the environment. CHECK_BYTES=1 has every byte of a stream compared.
                OVER_IPV6=1 has Meshgate's guests use public IPv6, so `snat` and `fip` are only routed.

`cores` is all that was busy, guests included. `agents` has the senders' host, the other host and the gateway.
`stolen` is the most cores that a hypervisor took in any round. Distrust a row where it is above 0.3.
"""

# rig.py has no annotations.
# mypy: allow-untyped-calls

import argparse
import json
import os
import signal
import statistics
import string
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from rig import HERE, Agent, Rig, until
from systems import OUTSIDE, SYSTEMS, Site

TESTS = "far.s,far.s4,far.cps4,far.rr,fip.s4,fip.r4,fip.cps4"

# Each path's group of clients, and that of their servers.
PATHS = {"far": "ab", "near": "ac", "snat": "a", "fip": "f"}

# Connections to the outside go to this many addresses, so that their tuples seldom repeat.
OUTSIDE_ADDRESSES = 250

Result = dict[str, Any]


def parse(test: str) -> tuple[str, str, int]:
    """Its groups of guests, its kind, and how many VMs take part."""
    path, rest = test.split(".")
    kind = rest.rstrip(string.digits)
    return PATHS[path], kind, int(rest.removeprefix(kind) or 1)


def clocks(agents: list[Agent]) -> list[float]:
    """In seconds: the time, that for which these cores were busy and stolen, and each agent's."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores]
    idle, waiting, stolen = (sum(int(row[at]) for row in rows) / os.sysconf("SC_CLK_TCK") for at in (4, 5, 8))
    now = time.monotonic()
    return [now, len(rows) * now - idle - waiting, stolen, *(agent.cpu_seconds() for agent in agents)]


def run_test(site: Site, agents: list[Agent], test: str, arguments: argparse.Namespace) -> Result:
    groups, kind, vms = parse(test)
    addresses, is_outside = {it.name: it.address for it in site.guests}, len(groups) == 1
    pairs = {f"{groups[0]}{n}": f"{OUTSIDE}.1" if is_outside else addresses[f"{groups[1]}{n}"] for n in range(vms)}
    for guest, address in pairs.items():
        site.run(guest, f"ping -c 1 -i 0.1 -w 30 {address}")
    command = [arguments.traffic, site.state / "counters", kind, str(arguments.seconds)]
    command += [str(OUTSIDE_ADDRESSES if is_outside else 1), *(f"{site.spaces[a]}={b}" for a, b in pairs.items())]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        assert client.stdout
        client.stdout.readline()
        if arguments.profile:
            places = ",".join(map(str, os.sched_getaffinity(0)))
            perf = f"perf record -q -g -F 2999 -o {arguments.profile}.{len(agents)}.{test} -C {places} sleep {arguments.seconds * 0.7}"
            site.rig.callback(subprocess.Popen(perf.split()).wait)
        before = clocks(agents)
        rate, failed, *times = map(float, client.stdout.readline().split())
        elapsed, *used = (b - a for a, b in zip(before, clocks(agents), strict=True))
    cores, stolen, *shares = (round(it / elapsed, 2) for it in used)
    value = times[0] if times else rate / 1e3 if kind in ("pps", "cps") else rate * 8e-9
    time.sleep(0.4 if kind == "pps" else 0.1)
    result = {"value": round(value, 5), "cores": cores, "stolen": stolen, "agents": shares, "failed": int(failed)}
    return result | ({"p99": round(times[1])} if times else {})


def check_firewall(site: Site) -> None:
    """A closed port would refuse at once. Only the firewall makes the call time out."""
    for server in (it for it in site.guests if it.name == "b0"):
        call = f"import socket; s = socket.socket(); s.settimeout(0.2); print(s.connect_ex(('{server.address}', 6000)))"
        assert site.run("a0", f'{sys.executable} -c "{call}"') == "11\n", "the firewall let a connection through"


def measure(arguments: argparse.Namespace) -> Result:
    """One system, once."""
    system, *words = arguments.one.split(",")
    options = dict(word.partition("=")[::2] for word in words)
    os.environ.update({name: value for name, value in options.items() if name.isupper()})
    tests = {test: parse(test) for test in arguments.tests.split(",")}
    groups, vms = {group for it in tests.values() for group in it[0]}, max(it[2] for it in tests.values())
    with (
        tempfile.TemporaryDirectory(prefix="ratio-") as folder,
        tempfile.TemporaryDirectory(prefix="ratio-", dir="/dev/shm") as state,
        Rig() as rig,
    ):
        rig.folder = Path(folder)
        if system == "meshgate":
            rig.start(arguments.bin.resolve(), rig.folder, "--hosts 1 --gateways 0 --store-replicas 1")
        site = Site(rig, Path(state), groups, vms, options)
        agents = SYSTEMS[system](site)
        servers = [f"{site.spaces[it.name]}=1" for it in site.guests if it.network == 2]
        rig.spawn([arguments.traffic, site.state / "counters", "serve", f"{site.spaces['out']}={vms}", *servers])
        last = ["out", *(it.name for it in site.guests if it.network == 2)][-1]
        until(lambda: ":5001" in site.run(last, "ss -ltn"), "the servers listen")
        if system != "wire":
            check_firewall(site)
        results: Result = {test: run_test(site, agents, test, arguments) for test in tests}
        return results | ({"drops": [it.figures()["drops"] for it in agents]} if system == "meshgate" else {})


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.4g} [{min(values):.4g}-{max(values):.4g}]"


def report(runs: dict[str, list[Result]], tests: list[str]) -> None:
    print(f"{len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.1f}; median [range]")
    for test in tests:
        for system, rounds in runs.items():
            column = {name: [it[test][name] for it in rounds] for name in rounds[0][test]}
            agents = [round(statistics.median(it), 2) for it in zip(*column["agents"], strict=True)]
            tail = f" p99 {spread(column['p99'])}" if "p99" in column else ""
            print(
                f"{test:9} {spread(column['value'])}{tail}  cores {statistics.median(column['cores']):.1f}",
                f"stolen {max(column['stolen']):.1f} agents {agents} failed {sum(column['failed'])}  {system}",
            )
    (_, first), *others = runs.items()
    for system, rounds in others:
        pairs = list(zip(rounds, first, strict=True))
        ratios = {test: [a[test]["value"] / max(b[test]["value"], 1e-9) for a, b in pairs] for test in tests}
        print(*(f"{test}={statistics.median(ratios[test]):.2f}" for test in tests), system)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("systems", nargs="*", default=["kernel", "meshgate"])
    parser.add_argument("--tests", default=TESTS)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=2, help="for each test")
    parser.add_argument("--bin", type=Path, default=HERE.parent.parent / "bin", help="where the programs are")
    parser.add_argument("--profile", help="have perf record these cores, in files that start with this")
    parser.add_argument("--one", help=argparse.SUPPRESS)
    parser.add_argument("--traffic", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        sys.exit("this needs root, to make network namespaces")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.one:
        print(json.dumps(measure(arguments)))
        return
    runs: dict[str, list[Result]] = {system: [] for system in arguments.systems}
    with tempfile.TemporaryDirectory(prefix="ratio-") as folder:
        subprocess.run(["cc", "-O2", "-pthread", HERE / "traffic.c", "-o", f"{folder}/traffic"], check=True)
        for system in arguments.systems * arguments.rounds:
            again = ["unshare", "--net", sys.executable, *sys.argv, "--one", system, "--traffic", f"{folder}/traffic"]
            runs[system].append(json.loads(subprocess.run(again, stdout=subprocess.PIPE, check=True).stdout))
            print(system, json.dumps(runs[system][-1]), file=sys.stderr, flush=True)
    report(runs, arguments.tests.split(","))


if __name__ == "__main__":
    main()
