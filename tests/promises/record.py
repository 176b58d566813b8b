"""The record of one run: all that the recording half and the checking half share.

It is a folder of JSON lines, `[type, field, ...]`. Times are Unix seconds on one machine.
"""

import json
from collections import defaultdict, namedtuple

TYPES = {}
OUTSIDE = "outside"


def _entry(name, fields):
    TYPES[name] = namedtuple(name, fields)
    return TYPES[name]


# `host` is where it starts. `part` is fixed, mover, front (takes floating IPs) or linux.
Vm = _entry("Vm", "name tenant part host address mac port router_mac")
# One HTTP attempt. `status` is 0 without an answer. Attempts at one write share `op`.
Call = _entry("Call", "op action subject tenant server start end status replayed tenant_id version")
Listing = _entry("Listing", "tenant server names")
Move = _entry("Move", "vm source target start end")

# `kind` is inside, nat, floating, rule or forbidden. A floating flow's `server` is an address.
Flow = _entry("Flow", "id kind protocol client server source destination opened")
Closed = _entry("Closed", "flow time")
Sent = _entry("Sent", "packet time flow reply sender source destination")
Got = _entry("Got", "packet time receiver agent source destination intact")
Hop = _entry("Hop", "packet agent")

Stream = _entry("Stream", "id vm start end outcome blocks sent_hash echoed_hash")
Served = _entry("Served", "id peer hash")

Fault = _entry("Fault", "kind target start end")
NoMajority = _entry("NoMajority", "start end")
Calm = _entry("Calm", "after start end healed")
Applied = _entry("Applied", "agent tenant_id before version time")


class Recorder:
    """Appends entries to one file. Threads may share it; processes may not."""

    def __init__(self, folder, name):
        self._file = open(folder / f"{name}.jsonl", "ab")  # noqa: SIM115 (closed on exit)

    def add(self, entry):
        self._file.write(json.dumps((type(entry).__name__, *entry)).encode() + b"\n")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._file.close()


def load(folder):
    """Returns the entries, as a list for each type."""
    entries = defaultdict(list)
    for path in sorted(folder.glob("*.jsonl")):
        for name, *fields in json.loads("[" + ",".join(path.read_text().splitlines()) + "]"):
            entries[TYPES[name]].append(TYPES[name](*fields))
    return entries
