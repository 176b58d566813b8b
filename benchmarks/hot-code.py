#!/usr/bin/env python3
"""Writes the linker script that puts the functions which packets use side by side in the agent.

  perf record -e cpu-clock -a -o perf.data -- sleep 10     # while `meshgate bench` runs
  benchmarks/hot-code.py perf.data > crates/services/agent/hot-code.ld

A stale script costs a little speed and nothing else: a name that matches nothing is ignored.
"""

import re
import subprocess
import sys
from collections import Counter

# Of the agents' own time. The rest is spread over many functions that seldom run.
SHARE = 0.95

# The C library has no section for each function.
LIBC = ["epoll_wait", "recvmmsg", "sendto", "write", "clock_gettime", "memmove-*", "memset-*", "memcmp-*"]


def samples(path):
    """By function, without the hash that changes from build to build. Generic ones have too many copies."""
    command = ["perf", "script", "--input", path, "--fields", "comm,ip,sym", "--no-demangle"]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    names = re.findall(r"^ *(?:meshgate-agent|agent-\d+) +\w+ (_ZN(?!4core|5alloc)\S+)17h\w{16}E", lines, re.MULTILINE)
    return Counter(names)


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    counts = samples(sys.argv[1])
    left = SHARE * counts.total()
    print("/* Written by benchmarks/hot-code.py, hottest first. See journal/cold-packets.md. */")
    print("SECTIONS { .text.hot : {")
    print("\n".join(f"  *libc.a:{member}.o(.text .text.*)" for member in LIBC))
    for name, count in counts.most_common():
        print(f"  *(.text.{name}17h*)")
        if (left := left - count) < 0:
            break
    print("} } INSERT AFTER .text;")


if __name__ == "__main__":
    main()
