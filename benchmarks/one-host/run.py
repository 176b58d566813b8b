#!/usr/bin/env python3
"""Measures one host and one gateway, and prints a line of JSON for each part.

Run `make build` first. It needs root, cc, iproute2, iperf3 and ping, and takes about a minute.
All of it happens in network namespaces of its own.

  tap, veth  two Linux guests through a router and firewall: latency, throughput, connections
  ceilings   the most packets a second that one agent and one gateway carry
  tables     a first packet's cost as rules and VMs grow; restart with 100,000 flows
  interference  ping times during scrapes, flow listings and checkpoints, with 896,000 flows
  neighbours  a tenant's loss and delay while another floods its host and gateway; it runs alone
"""

import argparse
import json
import os
import signal
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True

import emulated
import interference
import linux
import neighbours
from rig import HERE, Rig

PARTS = {
    "tap": lambda rig, seconds: linux.measure(rig, seconds, "tap"),
    "veth": lambda rig, seconds: linux.measure(rig, seconds, "veth"),
    "ceilings": emulated.ceilings,
    "tables": lambda rig, _: emulated.first_packets_and_restart(rig),
    "interference": interference.measure,
    "neighbours": neighbours.measure,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS)[:-1])
    parser.add_argument("--seconds", type=int, default=5, help="for each timed run")
    parser.add_argument("--bin", type=Path, default=HERE.parent.parent / "bin", help="where the programs are")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if os.geteuid() != 0:
        sys.exit("this needs root, to make network namespaces")
    if "neighbours" in options.parts[1:] + options.parts[:-1]:
        sys.exit("neighbours needs a cluster of its own; ask for it alone")
    if not options.isolated:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--isolated"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="one-host-") as folder, Rig() as rig:
        flags = neighbours.FLAGS if "neighbours" in options.parts else "--hosts 6"
        rig.start(options.bin.resolve(), Path(folder), flags)
        for part in options.parts:
            result = PARTS[part](rig, options.seconds)
            print(json.dumps({"part": part, "load_average": round(os.getloadavg()[0], 1)} | result), flush=True)


if __name__ == "__main__":
    main()
