"""Source NAT as a server on the outside sees it."""

import time

from rig.clients import SERVER, Incomplete, connect, play, wait_for
from rig.ordinary import CONTROL, Town, callers


def one_address():
    """A VM among 70 keeps 300 connections to a database, and one to a file server, which it calls 1,000 times more. Control: among 5."""
    town = Town()
    guest = town.guest("h0")
    town.crowd(5 if CONTROL else 70)
    _, files, data = callers(5432), callers(21), callers(50000)
    kept = [connect(guest.ns, SERVER, port, limit=5) for port in [21] + [5432] * 300]
    time.sleep(2)
    kept += [connect(guest.ns, SERVER, 50000, limit=5) for _ in range(1000)]
    if not wait_for(lambda: files and len(data) == 1000, 5):
        raise Incomplete(f"only {len(data)} connections came")
    others = sum(it[0] != files[0][0] for it in data)
    return others > 0, f"{others} of 1000 connections came from another address than the VM's first"


def low_port():
    """An NFS client calls from a port under 1024. Control: by a floating IP."""
    town = Town()
    guest, seen = town.guest("h0"), callers(2049)
    if CONTROL:
        town.public_ip(guest.port)
    kept = [connect(guest.ns, SERVER, 2049, source=("", port), limit=5) for port in (700, 800, 1023)]
    wait_for(lambda: len(seen) == len(kept), 5)
    ports = [it[1] for it in seen]
    return len(ports) < 3 or max(ports) > 1023, f"ports 700, 800 and 1023 became {ports}"


play(one_address, low_port)
