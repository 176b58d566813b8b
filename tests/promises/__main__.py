"""Checks Meshgate's promises from outside. See docs/promises.md."""

import argparse
import gc
import os
import sys
from pathlib import Path

import record
from checks import report
from live import run, sandbox


def main():
    parser = argparse.ArgumentParser(prog="tests/promises", description=__doc__)
    parser.add_argument("out", type=Path, help="the folder for the record and the cluster's logs")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults' order and victims")
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[2] / "bin")
    parser.add_argument("--only", metavar="EPISODE,...", help="run these episodes, in this order")
    parser.add_argument("--recheck", action="store_true", help="only check the record in OUT")
    args = parser.parse_args()

    if not args.recheck:
        if os.geteuid() != 0:
            print("SKIPPED: the check of the promises needs root, for namespaces and nftables.")
            return 0
        if args.out.exists():
            parser.error(f"{args.out} exists; remove it, or give --recheck")
        sandbox.enter()
        args.out.mkdir(parents=True)
        run.run(args.bin.resolve(), args.out.resolve(), args.seed, args.only)

    gc.disable()  # Millions of tuples and no cycles: collecting would double the time.
    return 0 if report.report(record.load(args.out)) else 1


sys.exit(main())
