"""Namespaces that hold the whole run, so that no packet, process or file outlives it."""

import os
import subprocess
import sys
from pathlib import Path

SCRATCH = Path("/run/promises")
_INSIDE = "MESHGATE_PROMISES_SANDBOX"


def sh(command, stdin=None):
    subprocess.run(command.split(), input=stdin, text=True, check=True)


def sysctl(name, value):
    """Sets a knob of the caller's network namespace, if this kernel has it."""
    path = Path("/proc/sys/net", name)
    if path.exists():
        path.write_text(str(value))


def enter():
    """Starts this program again as the first process of new namespaces."""
    if _INSIDE not in os.environ:
        os.environ[_INSIDE] = "1"
        flags = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-u", *sys.argv])
    for folder in ("/run", "/dev/shm"):
        sh(f"mount -t tmpfs tmpfs {folder}")
    SCRATCH.mkdir()
    Path("/run/netns").mkdir()
    sh("ip link set lo up")
