"""Checks Meshgate's promises on separate machines. See the README beside this file."""

import argparse
import sys
from pathlib import Path

import load
import roles
import verdict
from layout import Layout


def arguments():
    parser = argparse.ArgumentParser(prog="tests/machines", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    start = commands.add_parser("start", help="run one machine's roles, until killed")
    record = commands.add_parser("record", help="put the fleet under load, from the last machine")
    for command in (start, record):
        command.add_argument("--machines", required=True, metavar="ADDRESS,...")
        command.add_argument("--secret", required=True, help="any text, the same on all machines")
        command.add_argument("--out", required=True, type=Path, help="for logs and records")
    start.add_argument("--index", required=True, type=int, help="this one's place in --machines")
    start.add_argument("--data", required=True, type=Path, help="on the disk that loses power")
    start.add_argument("--run", required=True, type=Path, help="for witnesses and credentials")
    start.add_argument("--no-reboot", action="store_true", help="keep the witnesses")
    start.add_argument("--bin", type=Path, default=Path(__file__).parents[2] / "bin")
    record.add_argument("--seconds", required=True, type=float)
    record.add_argument("--seed", type=int, default=1)
    check = commands.add_parser("check", help="judge a run")
    check.add_argument("folder", type=Path, help="holds every machine's --out, at any depth")
    return parser.parse_args()


def main():
    args = arguments()
    if args.command == "check":
        return 0 if verdict.judge(args.folder) else 1
    layout = Layout(args.machines.split(","), args.secret)
    args.out.mkdir(parents=True, exist_ok=True)
    if args.command == "start":
        return roles.Machine(layout, args).run()
    return load.record(layout, args.out, args.seed, args.seconds)


sys.exit(main())
