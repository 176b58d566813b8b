"""The cloud of services.py, with counts of the datagrams that are lost."""

import os
import time

from rig import services
from rig.services import Incomplete, drain, mac_bytes, open_socket, rig, sh, take_lease, udp  # noqa: F401


class Lab(services.Lab):
    """MG_PROGRAMS names a folder that stands in for bin/."""

    def __init__(self, **layout):
        super().__init__(programs=os.environ.get("MG_PROGRAMS"), **layout)

    def trace(self, words):
        done = self.cloud.command(f"trace {words}", check=False)
        return done.returncode, " ".join((done.stdout + done.stderr).split())[-200:]


def lost(sender, ns, address, count=50):
    """How many of so many datagrams, ten a second, do not arrive."""
    with udp(ns, address, 5000) as sink, udp(sender.ns, "::" if ":" in address else "0.0.0.0") as sock:
        for _ in range(count):
            sock.sendto(b"x", (address, 5000))
            time.sleep(0.1)
        time.sleep(0.3)
        return count - len(drain(sink))


def require(sender, ns, address):
    if lost(sender, ns, address, 10) > 5:
        raise Incomplete(f"{address} is not reached to begin with")
