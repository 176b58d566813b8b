"""Machines: a network namespace, a disk, a /run, a boot id, an uptime, and one of Meshgate's programs."""

import ctypes
import os
import shutil
import signal
import socket
import subprocess
import time
import uuid
from contextlib import contextmanager
from pathlib import Path

from live.cluster import end, family
from live.guests import CLONE_NEWNET
from live.sandbox import SCRATCH, sh, sysctl
from runs import REPORTS, Run

BOOT_TAKES = 1
_LIBC = ctypes.CDLL(None, use_errno=True)
_WITH_OWN_FILES = f"""mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id &&
    mkdir -p {REPORTS} && mount --bind "$0/runs" {REPORTS} && exec "$@"
"""


def _setns(file):
    if _LIBC.setns(file.fileno(), CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "setns")


class Namespace:
    def __init__(self, name):
        self.name = name
        sh(f"ip netns add {name}")
        with self.entered():
            for devices in ("all", "default"):
                sysctl(f"ipv6/conf/{devices}/disable_ipv6", 1)
                sysctl(f"ipv4/conf/{devices}/rp_filter", 0)
            sysctl("ipv4/ip_forward", 0)
            # Else TCP's back-off, and not Meshgate, would decide when a connection goes on.
            sysctl("ipv4/tcp_rto_max_ms", 1000)
            sysctl("ipv4/tcp_retries2", 200)
        self.ip("link set lo up")

    @contextmanager
    def entered(self):
        """Puts the calling thread in the namespace."""
        with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{self.name}") as there:
            _setns(there)
            try:
                yield
            finally:
                _setns(home)

    def ip(self, *commands):
        sh(f"ip -n {self.name} -batch -", stdin="\n".join(commands))

    def sysctl(self, name, value):
        with self.entered():
            sysctl(name, value)

    def socket(self, *args):
        with self.entered():
            return socket.socket(*args)


class Machine(Namespace):
    def __init__(self, name, role, address, logs):
        super().__init__(name)
        self.role, self.address, self.command = role, address, ""
        self.addresses = {"listen": f"{address}:{2379 if role == 'store' else 9696}"}
        self.folder = SCRATCH / name
        self.disk, self.run = self.folder / "disk", self.folder / "run"
        self._log, self._process, self.started = logs / f"{name}.log", None, None
        sh(f"ip link add {name} master underlay up type veth peer name eth0 netns {name}")
        self.ip(f"address add {address}/24 dev eth0", "link set eth0 up")
        self.disk.mkdir(parents=True)
        self.lose_memory()

    def start(self):
        self.started = time.time()
        clocks = f"unshare --time --monotonic={-self._booted} --boottime={-self._booted}".split()
        shell = [*clocks, "sh", "-c", _WITH_OWN_FILES, self.folder]
        with open(self._log, "ab") as log:
            self._process = subprocess.Popen(
                ["ip", "netns", "exec", self.name, *shell, *self.command.split()],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def kill(self):
        if self.exit_code() is None:
            end(family(self._process.pid), signal.SIGKILL)
        self._process.wait()

    def signal(self, number):
        for pid in family(self._process.pid):
            os.kill(pid, number)

    def exit_code(self):
        return self._process.poll()

    def threads(self):
        """Each thread's state, CPU time and place in the kernel, to explain a hang."""
        tasks = Path(f"/proc/{self._process.pid}/task").glob("*")
        return [(task / file).read_text() for task in tasks for file in ("stat", "wchan")]

    def empty_run(self):
        shutil.rmtree(self.run, ignore_errors=True)
        self.run.mkdir()

    def lose_memory(self, uptime=BOOT_TAKES):
        """What a reboot does to a machine's files and clocks. A container has its machine's uptime."""
        self._booted = int(time.monotonic()) - uptime
        self.empty_run()
        shutil.rmtree(self.folder / "runs", ignore_errors=True)
        (self.folder / "runs").mkdir()
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def start_run(self, device, parent):
        return Run(self.folder / "runs", self.name, self._booted, device, parent)

    def copy_disk(self):
        shutil.rmtree(self.folder / "copy", ignore_errors=True)
        subprocess.run(["cp", "-a", self.disk, self.folder / "copy"], check=False)

    def has_copy(self):
        return (self.folder / "copy").exists()

    def replace_disk(self, disk):
        shutil.rmtree(self.disk)
        if disk == "old":
            shutil.copytree(self.folder / "copy", self.disk)
        self.disk.mkdir(exist_ok=True)

    @contextmanager
    def cut(self, peers):
        """Packets vanish both ways, without an error."""
        table, addresses = f"cut{uuid.uuid4().hex}", ", ".join(peer.address for peer in peers)
        rules = f"""table ip {table} {{
            chain in {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}
        }}"""
        back = rules.replace(addresses, self.address)
        for machine, text in [(self, rules), *((peer, back) for peer in peers)]:
            with machine.entered():
                sh("nft -f -", stdin=text)
        yield
        for machine in (self, *peers):
            with machine.entered():
                sh(f"nft delete table ip {table}")
