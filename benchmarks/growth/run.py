#!/usr/bin/env python3
"""Grows one real cluster through its API, and times what depends on its size.

  benchmarks/growth/run.py --dir DIR up grow starts join down

Steps run in the order given, and a later call may go on with the same cluster:

  up      starts the cluster, or starts it again with the data that DIR has
  grow    fills it to --times the size of Corvale; 10 is a million ports, and takes about 20 GB and 10 minutes
  starts  how long one more relay, and one more API server, take to be healthy
  join    how long --hosts hosts that start empty take to get their config from one relay
  lists   how long Nova's and Horizon's lists take
  churn   what changes to the largest tenant cost at each of --rates, while --hosts hosts follow it on one relay
  down    stops the cluster

It exits with 1 if a figure misses its target. The targets are for a million ports.
"""

import argparse
import asyncio
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import churn
import lists
import tenants
from cluster import Cluster, cpu_s, memory_mib

ROOT = Path(__file__).resolve().parents[2]
START_TARGETS_S, JOIN_TARGET_S = {"relay-0": 3, "api-0": 8}, 1.5
# A step says whether it has met its targets.
Step = Callable[[Cluster, argparse.Namespace], bool | None]


def grow(cluster: Cluster, args: argparse.Namespace) -> None:
    began = time.monotonic()
    grown = tenants.grow(cluster, args.times)
    print(f"{grown.ports} ports, {len(grown.tenants)} tenants, {grown.hosts} hosts: {time.monotonic() - began:.0f} s")


def starts(cluster: Cluster, _: argparse.Namespace) -> bool:
    met = []
    for name, target in START_TARGETS_S.items():
        before = cpu_s(*cluster.etcds())
        with cluster.spare(name) as it:
            cpu = f"its CPU {cpu_s(it.pid):.1f} s, the store's {cpu_s(*cluster.etcds()) - before:.1f} s"
            print(f"like {name}: healthy after {it.seconds:.2f} s; {cpu}; {memory_mib(it.pid)}")
            met.append(it.seconds <= target)
    return all(met)


def crowd(cluster: Cluster, args: argparse.Namespace, relay: str) -> list[str]:
    """The command that plays --hosts hosts."""
    command = [args.crowd] if args.crowd else ["cargo", "bench", "-q", "-p", "meshgate-cli", "--bench", "join", "--"]
    # With no arguments it does nothing, once it is built.
    subprocess.run(command, cwd=ROOT, check=True)
    every = tenants.Grown.load(cluster).hosts // args.hosts
    return [*command, *map(str, [cluster.folder / "secret", relay, args.hosts, every])]


def join(cluster: Cluster, args: argparse.Namespace) -> bool:
    with cluster.spare("relay-0") as relay:
        command, before = crowd(cluster, args, relay.listen), cpu_s(relay.pid)
        said = subprocess.check_output(command, cwd=ROOT, text=True)
        seconds, megabytes, reading, objects = map(float, said.split(","))
        cpu = f"the relay's CPU {cpu_s(relay.pid) - before:.1f} s"
        print(f"{args.hosts} hosts start empty: {seconds:.2f} s; {megabytes:.2f} MB each; {cpu}; {memory_mib(relay.pid)}")
        print(f"one of them unpacks and decodes its {objects:.0f} objects in {reading:.2f} s")
    return seconds <= JOIN_TARGET_S


def change(cluster: Cluster, args: argparse.Namespace) -> bool:
    relay = cluster.process("relay-0")["command"]
    command = [*crowd(cluster, args, relay[relay.index("--listen") + 1]), "stay"]
    with subprocess.Popen(command, cwd=ROOT, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as hosts:
        assert hosts.stdout and hosts.stdout.readline(), "the hosts have not joined"
        return False not in [asyncio.run(churn.run(cluster, rate, args.seconds)) for rate in args.rates]


STEPS: dict[str, Step] = {
    "up": lambda cluster, _: cluster.up(),
    "grow": grow,
    "starts": starts,
    "join": join,
    "lists": lambda cluster, _: lists.run(cluster),
    "churn": change,
    "down": lambda cluster, _: cluster.down(),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's folder")
    parser.add_argument("--bin", type=Path, default=ROOT / "bin", help="the programs that this call starts")
    parser.add_argument("--times", type=float, default=10)
    parser.add_argument("--hosts", type=int, default=500)
    parser.add_argument("--rates", type=lambda text: [int(it) for it in text.split(",")], default=[500, 1000, 2000])
    parser.add_argument("--seconds", type=float, default=20, help="for each of those rates")
    parser.add_argument("--crowd", help="a build of crates/cli/benches/join.rs, to use in place of `cargo bench`")
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="STEP")
    args = parser.parse_args()
    cluster = Cluster(args.dir.resolve(), args.bin.resolve())
    return int(False in [STEPS[step](cluster, args) for step in args.steps])


if __name__ == "__main__":
    sys.exit(main())
