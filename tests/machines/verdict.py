"""Puts the machines' files together, says which faults they show, and runs the checks."""

import gc
import math
import re
import struct
from bisect import bisect_right

import record
import rules
from checks import report
from checks.history import History
from live.packets import MAGIC
from record import Applied, Calm, Health, Hop, NoMajority, Placed, Seen
from timeline import SILENT, Timeline

APPLY_RECORD = struct.Struct("<4Q")
MARKED = re.compile(re.escape(MAGIC) + b"(....)", re.DOTALL)


def judge(folder):
    gc.disable()
    entries = record.load(_find(folder, "complete").parent)
    timeline = Timeline(entries)
    entries.update(timeline.derived())
    entries[Timeline] = [timeline]
    for name, role, machine in entries[Placed]:
        if role in ("host", "gateway"):
            entries[Applied] += _applied(folder, name, timeline.pulses[machine])
            marks = MARKED.findall(_find(folder, f"{name}.pcap").read_bytes())
            entries[Hop] += [Hop(int.from_bytes(mark, "big"), name) for mark in marks]
    _describe(History(entries), timeline)
    return report.report(entries)


def _find(folder, name):
    found = list(folder.rglob(name))
    if len(found) != 1:
        raise SystemExit(f"{folder} must hold one file named {name}, and has {len(found)}")
    return found[0]


def _applied(folder, agent, pulses):
    """The agent's clock may be wrong. A record's time is that of the first pulse to count it."""
    sizes = [pulse.applied.get(agent, 0) for pulse in pulses]
    log = _find(folder, f"{agent}.applied").read_bytes()
    for number, (*versions, _) in enumerate(APPLY_RECORD.iter_unpack(log)):
        at = bisect_right(sizes, number * APPLY_RECORD.size)
        yield Applied(agent, *versions, pulses[at].time if at < len(pulses) else math.inf)


def _describe(h, timeline):
    def leader(time):
        return next((p.leader for p in reversed(h[Health]) if p.end < time and p.well), None)

    def is_down(cut):
        downs = (d for d in timeline.downs if d.machine in (cut.sender, cut.receiver))
        return any(cut.start < d.end + SILENT and d.start < cut.end for d in downs)

    events = [(d, f"machine {d.machine}: {d.kind}") for d in timeline.downs]
    events += [(c, f"{c.sender} to {c.receiver} cut") for c in timeline.cuts if not is_down(c)]
    events += [(s, f"machine {s.machine}: clock off by {s.offset:+} s") for s in timeline.steps]
    events += [(outage, "NO MAJORITY") for outage in h[NoMajority]]
    events += [(c, f"well {c.start - c.after:.1f} s after the faults") for c in h[Calm] if c.healed]
    print(f"seconds since {timeline.run.start:.2f}:")
    for span, text in sorted(events, key=lambda event: event[0].start):
        start, end = span.start - timeline.run.start, span.end - timeline.run.start
        print(f"{start:7.1f} to {end:5.1f}  leader {leader(span.start)}  {text}")
    longest = {limit: length for length, limit, _ in sorted(rules.pauses(h))}
    print("longest wait for a write, by limit:", {k: round(v, 2) for k, v in longest.items()})
    print(f"Seen {len(h[Seen]):,}", end="; ")
