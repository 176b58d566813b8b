"""The record of one run: all that the recording half and the checking half share.

It is a folder of JSON lines, `[type, field, ...]`. Times are Unix seconds on the recorder's machine.
"""

import gzip
import json
from collections import defaultdict, namedtuple
from contextlib import suppress

TYPES = {}
OUTSIDE = "outside"
BEAT = 0.25  # How often an emulated client sends.


def entry(name, fields):
    TYPES[name] = namedtuple(name, fields)
    return TYPES[name]


# `host` is where it starts. `part` is fixed, mover or front (takes floating IPs).
Vm = entry("Vm", "name tenant part host address mac port router_mac")
# One HTTP attempt. `status` is 0 without an answer. Attempts at one write share `op`.
Call = entry("Call", "op action subject tenant server start end status replayed tenant_id version")
Listing = entry("Listing", "tenant server names")
Move = entry("Move", "vm source target start end")

# `kind` is inside, nat, floating, rule or forbidden. A floating flow's `server` is an address.
Flow = entry("Flow", "id kind protocol client server source destination opened")
Closed = entry("Closed", "flow time")
Sent = entry("Sent", "packet time flow reply sender source destination")
Got = entry("Got", "packet time receiver agent source destination intact")
Hop = entry("Hop", "packet agent")

Fault = entry("Fault", "kind target start end")
NoMajority = entry("NoMajority", "start end")
Calm = entry("Calm", "after start end healed")
Applied = entry("Applied", "agent tenant_id before version time")

# A span for which the recorder itself did not get to run.
Stall = entry("Stall", "start end")

Placed = entry("Placed", "name role machine")
# `life` differs at each start of the machine's roles, and `after` says what they started after.
# `silences` is how long ago it heard each machine. `applied` is the size of each apply log.
Pulse = entry("Pulse", "time machine life after clock silences applied")
Health = entry("Health", "start end well leader")
Seen = entry("Seen", "tenant server start end count")
# `drift` is the recorder's wall clock less its monotonic one.
Tick = entry("Tick", "time drift")


class Recorder:
    """Appends entries to one file. Threads may share it; processes may not."""

    def __init__(self, folder, name):
        self._file = open(folder / f"{name}.jsonl", "ab")  # noqa: SIM115 (closed on exit)

    def add(self, item):
        line = json.dumps((type(item).__name__, *item)).encode() + b"\n"
        with suppress(ValueError):  # A thread may outlive a run that has stopped early.
            self._file.write(line)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._file.close()


def load(folder):
    """Returns the entries, as a list for each type."""
    entries = defaultdict(list)
    for path in sorted(folder.glob("*.jsonl*")):
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        for name, *fields in json.loads(b"[" + b",".join(data.splitlines()) + b"]"):
            entries[TYPES[name]].append(TYPES[name](*fields))
    return entries
