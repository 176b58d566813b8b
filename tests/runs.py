"""Plays libvirt's hook for the two checkers: it names each run of a guest, and reports it to the host's agent."""

import json
import os
import random
import subprocess
from pathlib import Path

# Where an agent looks by default. Each machine mounts a folder of its own there.
REPORTS = "/run/meshgate-host/runs"


class Run:
    """A process that stands for QEMU. Without a `parent` its guest boots.

    `booted` is the time at which the host booted, in the checker's seconds of uptime.
    """

    def __init__(self, folder, host, booted, device, parent=None):
        self.parent = parent
        self.life = parent.life if parent else random.randrange(1, 1 << 24)
        self.name = f"{host}.{self.life:06x}.{random.getrandbits(64):016x}"
        self._process = subprocess.Popen(["sleep", "infinity"])
        ticks = int(Path(f"/proc/{self._process.pid}/stat").read_text().rpartition(")")[2].split()[19])
        report = {
            "run": self.name,
            "start": {"from": parent.name} if parent else "booted",
            "process": {"pid": self._process.pid, "start": ticks - booted * os.sysconf("SC_CLK_TCK")},
            "devices": [{"name": device}],
        }
        draft = Path(folder, f"{self.name}.draft")
        draft.write_text(json.dumps(report))
        draft.rename(draft.with_suffix(".json"))

    def end(self):
        self._process.kill()
        self._process.wait()
