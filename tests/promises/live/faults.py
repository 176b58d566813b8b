"""Faults, each in force for the length of a `with` block, and recorded."""

import shutil
import signal
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from record import Calm, Fault, NoMajority

from . import cuts
from .sandbox import SCRATCH, sh

HEALING_LIMIT = 30
CALM = 2


@contextmanager
def together(faults):
    with ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
        yield


class Nemesis:
    def __init__(self, cluster, client, recorder, random):
        self.cluster, self.random = cluster, random
        self._client, self._recorder = client, recorder

    def any(self, role):
        return self.random.choice(self.cluster.of(role))

    def members(self):
        """The store's members, the leader first."""
        status = self._status(self.cluster.of("api")[0]) or {"store": []}
        leaders = [member["address"] for member in status["store"] if member["leader"]]
        return sorted(self.cluster.of("store"), key=lambda n: n.addresses["listen"] not in leaders)

    @contextmanager
    def killed(self, node, disk="intact"):
        """`disk` is what it comes back with: intact, old, empty, or blank (no witness either)."""
        with self._noted("kill" if disk == "intact" else f"{disk} disk", node):
            node.kill()
            yield
            if disk != "intact":
                self._replace_disk(node, disk)
            node.start()

    @contextmanager
    def paused(self, node):
        with self._noted("pause", node):
            node.signal(signal.SIGSTOP)
            yield
            node.signal(signal.SIGCONT)

    @contextmanager
    def cut(self, node, role=None):
        """Cuts it off from one role, or from the whole cluster. Clients and VMs still reach it."""
        peers = [n for n in self.cluster.nodes if n is not node and role in (None, n.role)]
        with self._noted(f"cut from {role or 'all'}", node), cuts.cut(node, peers):
            yield

    @contextmanager
    def no_majority(self):
        start = time.time()
        yield
        self._recorder.add(NoMajority(start, time.time()))

    def copy_disk(self, node):
        """Takes the copy that `killed(node, "old")` puts back."""
        shutil.rmtree(SCRATCH / node.name, ignore_errors=True)
        with self.paused(node):
            time.sleep(0.05)
            sh(f"cp -a {node.description['data_dir']} {SCRATCH / node.name}")

    def heal(self, after):
        """Waits until the cluster calls itself well, then leaves it in peace for a while."""
        healed = self.wait_until_well()
        start = time.time()
        time.sleep(CALM)
        self._recorder.add(Calm(after, start, time.time(), healed))
        return healed

    def wait_until_well(self):
        give_up = time.time() + HEALING_LIMIT
        while not (well := self._is_well()) and time.time() < give_up:
            time.sleep(0.1)
        return well

    def _is_well(self):
        return all(
            status
            and not status["problems"]
            and all(member["healthy"] for member in status["store"])
            and all(agent["connected"] for agent in status["hosts"] + status["gateways"])
            for status in map(self._status, self.cluster.of("api"))
        )

    def _status(self, server):
        answer = self._client.request(server, "GET", "/meshgate/v1/status", timeout=2)
        return answer.body if answer.status == 200 else None

    def _replace_disk(self, node, disk):
        data = node.description["data_dir"]
        shutil.rmtree(data)
        # Else an agent would restart from this log, and never read the disk.
        Path(node.description["witness_dir"], "config.log").unlink(missing_ok=True)
        if disk == "old":
            sh(f"cp -a {SCRATCH / node.name} {data}")
        if disk == "blank":
            shutil.rmtree(node.description["witness_dir"])

    @contextmanager
    def _noted(self, kind, node):
        start = time.time()
        yield
        self._recorder.add(Fault(kind, node.name, start, time.time()))
