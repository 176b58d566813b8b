"""What the cases share: a private sandbox, and the cloud of tests/contract. Each folder has a link to this one.

    import rig

    def case():
        world = rig.World(hosts=3)
        ...
        return broken, "one line of evidence"

    rig.main(case)

Run a script as root from the project's root, or set MG_PROJECT. It exits with 0 if the promise holds, 1 if it is
broken, and 2 if the case could not be played. The nodes' logs are kept if MG_LOGS names a folder.
"""

import os
import pathlib
import random
import resource
import signal
import sys
import traceback

sys.dont_write_bytecode = True
TESTS = pathlib.Path(__file__).resolve().parents[2]
sys.path[1:1] = [str(TESTS / "contract"), str(TESTS)]

from api import Api
from cloud import WORK, Cloud
from guests import Guests
from linux import Incomplete, sh, wait_for
from lives import empty_store
from record import Recorder
from traffic import Traffic

PROJECT = os.path.abspath(os.environ.get("MG_PROJECT", "."))
LOGS = os.path.abspath(os.environ.get("MG_LOGS", "/run/logs"))
CONTROL = "control" in sys.argv[1:]
if "carried" in sys.argv[1:]:  # a peer carries the stream of the case's host without relays
    Cloud.deafen = Cloud.cut


class World:
    """A running cloud with no load. With `tenants`, it has a public network, and red, green and blue with a router each."""

    def __init__(self, tenants=True, **layout):
        self.record = Recorder()
        self.cloud = Cloud(PROJECT, LOGS, self.record, **layout)
        self.cloud.build()
        self.api = Api(self.cloud)
        if tenants:
            self.traffic = Traffic(self.record)
            self.guests = Guests(self.cloud, self.api, self.traffic, random.Random())
            self.red, self.green, self.blue = self.guests.tenants

    def restore_into_wiped_store(self, forget=True):
        flags = self.cloud.rebuild_flags()
        empty_store(self.cloud, forget)
        self.cloud.command(f"restore {WORK}/backup --epoch 1000 {flags}")
        if not wait_for(lambda: self.api.call("GET", "/networks").ok, 30):
            raise Incomplete("the epoch did not open")


def main(case):
    """Plays the case as the first process of new network, mount and process namespaces, which have no link to the machine's."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: os._exit(2))
    sh("mount -t tmpfs none /run; ip link set lo up")
    os.makedirs(LOGS, exist_ok=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        broken, evidence = case()
        status, line = int(bool(broken)), f"{'BROKEN' if broken else 'holds'}: {evidence}"
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        status, line = 2, f"ERROR: {error!r}"[:400]
    print(line, flush=True)
    os._exit(status)


def play(*cases):
    """Plays the case that the first argument names."""
    main({it.__name__: it for it in cases}[sys.argv[1]])
