"""The cluster's processes, as `cluster.json` describes them."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from .sandbox import SCRATCH, sh, sysctl

HOSTS = 8
GATEWAYS = 2
OUTSIDE_DEVICES = [f"outside{n}" for n in range(GATEWAYS)]
PUBLIC_POOL = "198.18.0.0/15"
CAPTURE_SAMPLE = 2
FIRST_GROUP = 61000


def endpoint(text):
    address, port = text.rsplit(":", 1)
    return address, int(port)


class Node:
    """One process. It runs under a group id of its own, by which the firewall knows its packets."""

    def __init__(self, description, group):
        self.description = description
        self.name, self.role = description["name"], description["role"]
        self.addresses = description["addresses"]
        self.group = group
        self._process = None

    def ports(self):
        first = endpoint(self.addresses.get("listen") or self.addresses["tunnel"])[1]
        return range(first, first + (3 if self.role == "store" else 1))

    def start(self):
        with open(self.description["log"], "ab") as log:
            self._process = subprocess.Popen(
                self.description["command"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=self.group,
                start_new_session=True,
            )

    def signal(self, number):
        """Signals its children too: a store member is a keeper and an etcd."""
        for pid in family(self._process.pid):
            os.kill(pid, number)

    def kill(self):
        end(family(self._process.pid), signal.SIGKILL)
        self._process.wait()


def family(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [pid, *(int(child) for path in lists for child in _read(path).split())]


def end(pids, number):
    for pid in pids:
        os.kill(pid, number)
    while any(_is_running(pid) for pid in pids):
        time.sleep(0.005)


def _is_running(pid):
    threads = (_read(path) for path in Path(f"/proc/{pid}/task").glob("*/status"))
    return any(status and "(zombie)" not in status for status in threads)


def _read(path):
    try:
        return path.read_text()
    except OSError:
        return ""


class Cluster:
    def __init__(self, programs):
        _join_outside()
        self.folder = SCRATCH / "cluster"
        up = f"up --dir {self.folder} --hosts {HOSTS} --gateways {GATEWAYS} --detach --no-tls"
        up += f" --taps --outside-tun outside --apply-logs --capture-sample {CAPTURE_SAMPLE}"
        # One floating IP goes from tenant to tenant many times in a run.
        up += " --hold-down-ms 1000"
        subprocess.run([programs / "meshgate", *up.split()], check=True, stdout=subprocess.DEVNULL)
        description = json.loads((self.folder / "cluster.json").read_text())
        self.token = description["tokens"]["admin"]
        self.public_network = description["public_network"]
        self.nodes = [Node(p, FIRST_GROUP + n) for n, p in enumerate(description["processes"])]
        # The launcher is frozen so that it does not tidy up when its children go.
        os.kill(description["launcher_pid"], signal.SIGSTOP)

    def of(self, *roles):
        return [node for node in self.nodes if node.role in roles]

    def take_over(self):
        """Starts every process again, as our own child."""
        for node in reversed(self.nodes):
            end(family(node.description["pid"]), signal.SIGKILL)
        for node in self.nodes:
            node.start()


def _join_outside():
    """This namespace is the border router. Its devices outlive the gateways."""
    sysctl("ipv4/conf/all/rp_filter", 0)
    sysctl("ipv4/conf/default/rp_filter", 0)
    sysctl("ipv4/conf/all/ignore_routes_with_linkdown", 1)
    sysctl("ipv4/fib_multipath_hash_policy", 1)
    for device in OUTSIDE_DEVICES:
        sh(f"ip tuntap add {device} mode tun")
        sh(f"ip link set {device} up")
    sh(f"ip route add {PUBLIC_POOL} " + " ".join(f"nexthop dev {d}" for d in OUTSIDE_DEVICES))
