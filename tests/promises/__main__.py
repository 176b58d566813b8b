"""Checks Meshgate's promises from outside. See README.md in this folder."""

import argparse
import gc
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import record
from checks.report import Outcome, judge
from live import run, sandbox
from scenarios import run as scenarios


def main():
    parser = argparse.ArgumentParser(prog="tests/promises", description=__doc__)
    parser.add_argument("out", type=Path, help="the folder for the record and the cluster's logs")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults' order and victims")
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[2] / "bin")
    parser.add_argument(
        "--earlier-bin", type=Path, help="the release that rolling_upgrade starts from"
    )
    parser.add_argument("--only", metavar="EPISODE,...", help="run these episodes, in this order")
    parser.add_argument(
        "--scenario",
        metavar="NAME,...",
        help=f"run scenarios and no episodes: all, or some of {', '.join(scenarios.SCENARIOS)}",
    )
    parser.add_argument("--jobs", type=int, default=4, help="how many scenarios run at once")
    parser.add_argument("--recheck", action="store_true", help="only check the record in OUT")
    args = parser.parse_args()
    args.earlier_bin = args.earlier_bin or args.bin
    names = args.scenario.split(",") if args.scenario else []
    if names == ["all"]:
        names = list(scenarios.SCENARIOS)
    if unknown := set(names) - scenarios.SCENARIOS.keys():
        parser.error(f"there is no scenario {unknown.pop()}; see --help")

    if not args.recheck:
        if os.geteuid() != 0:
            print("SKIPPED: the check of the promises needs root, for namespaces and nftables.")
            return 0
        if args.out.exists():
            parser.error(f"{args.out} exists; remove it, or give --recheck")
    elif not args.out.is_dir():
        parser.error(f"there is no record in {args.out}")
    if len(names) > 1:
        return _each_in_a_process(args, names)
    if not args.recheck:
        _record(args, names)
    gc.disable()  # Millions of tuples and no cycles: collecting would double the time.
    return judge(record.load(args.out))


def _record(args, names):
    """Records in memory, so that a busy disk cannot hold the recorder up."""
    sandbox.enter()
    args.out.mkdir(parents=True)
    folder = sandbox.SCRATCH / "record"
    folder.mkdir()
    try:
        if names:
            releases = args.earlier_bin.resolve(), args.bin.resolve()
            scenarios.run(releases, folder, args.seed, names[0])
        else:
            run.run(args.bin.resolve(), folder, args.seed, args.only)
    finally:
        shutil.copytree(folder, args.out, dirs_exist_ok=True)


def _each_in_a_process(args, names):
    def play(name):
        command = [sys.executable, sys.argv[0], args.out / name, "--scenario", name]
        command += ["--seed", str(args.seed), "--bin", args.bin] + ["--recheck"] * args.recheck
        command += ["--earlier-bin", args.earlier_bin]
        done = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )
        print(f"== {name}\n{done.stdout}", flush=True)
        return done.returncode

    # The longest mostly wait for a timer, so they run beside the others.
    names.sort(key=lambda name: -scenarios.SCENARIOS[name].seconds)
    waiting = sum(scenarios.SCENARIOS[name].seconds > 180 for name in names)
    with ThreadPoolExecutor(args.jobs) as busy, ThreadPoolExecutor(waiting or 1) as idle:
        plays = {
            name: (idle if n < waiting else busy).submit(play, name) for n, name in enumerate(names)
        }
    codes = {name: future.result() for name, future in plays.items()}
    invalid = [name for name, code in codes.items() if code == Outcome.INVALID]
    failed = [name for name, code in codes.items() if code and name not in invalid]
    print(f"Of {len(names)} scenarios, failed: {failed or 'none'}; invalid: {invalid or 'none'}.")
    return Outcome.FAILED if failed else Outcome.INVALID if invalid else Outcome.PASSED


sys.exit(main())
