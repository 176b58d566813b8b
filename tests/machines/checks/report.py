"""Runs every check on the record, and again on a forged one."""

from collections import Counter
from enum import IntEnum

from record import Call, Fault, Flow, Got, Move, Sent

from . import connections, convergence, isolation, loops, outages, writes  # noqa: F401
from .check import CHECKS, Slow
from .history import History

EVIDENCE_SHOWN = 3
MOST_STALLED = 0.2  # Beyond this share of a run, its load was not the one that we describe.


class Outcome(IntEnum):
    """Also the exit code. An invalid run shows nothing either way, and is no pass."""

    PASSED = 0
    FAILED = 1
    INVALID = 3


def report(entries):
    """Prints the verdicts. Returns whether every check passed."""
    return judge(entries) == Outcome.PASSED


def judge(entries):
    history = History(entries)
    _describe(history)
    starved = _was_starved(history)
    verdicts = [_run(check, history) for check in sorted(CHECKS, key=lambda c: str(c.promise))]
    excused = ("ok", "INVALID", "UNTESTED") if starved else ("ok", "INVALID")
    if failed := sum(verdict not in excused for verdict in verdicts):
        print(f"FAILED: {failed} checks.")
        return Outcome.FAILED
    if starved or "INVALID" in verdicts:
        print("INVALID: no wrong answer, but the recorder was starved. Give it more CPU.")
        return Outcome.INVALID
    print("Every check passed.")
    return Outcome.PASSED


def _describe(h):
    for kind in (Fault, Call, Move, Flow, Sent, Got):
        print(f"{kind.__name__} {len(h[kind]):,}", end="; ")
    print("\nstatuses:", dict(sorted(Counter(call.status for call in h[Call]).items())))
    print(f"slowest apply while connected: {convergence.slowest(h):.3f} s")


def _was_starved(h):
    sends = h[Sent]
    if not sends:
        return False
    start, end = sends[0].time, sends[-1].time
    print(f"the recorder was behind for {h.stalled(start, end):.1f} s of {end - start:.0f}")
    return h.stalled(start, end) > MOST_STALLED * (end - start)


def _forge(check, history):
    """None if the record has nothing to falsify, so that the check could not have failed."""
    try:
        return check.forge(history)
    except StopIteration:
        return None


def _blame(h, evidence):
    """A wrong answer is never excused. A silence is, if the recorder's own stall accounts for it."""
    if not isinstance(evidence, Slow):
        return "BROKEN"
    start, end, limit, dead, _ = evidence
    if limit is not None and (stalled := h.stalled(start, end)) and end - start - stalled <= limit:
        return "INVALID"
    return "DEAD" if dead else "LATE"


def _run(check, history):
    results = list(check.judge(history))
    order = ["BROKEN", "DEAD", "LATE", "INVALID"].index
    wrong = [(_blame(history, evidence), evidence) for evidence in results if evidence]
    wrong.sort(key=lambda pair: order(pair[0]))
    if wrong:
        verdict = wrong[0][0]
    elif not results or (forged := _forge(check, history)) is None:
        verdict = "UNTESTED"
    else:
        verdict = "ok" if any(check.judge(forged)) else "BLIND TO FORGERY"
    counts = ", ".join(f"{blame} {n:,}" for blame, n in Counter(b for b, _ in wrong).items())
    name = check.judge.__name__.replace("_", " ")
    print(f"{check.promise:>4}  {counts + ' of' if wrong else verdict} {len(results):>9,}  {name}")
    for _, evidence in wrong[:EVIDENCE_SHOWN]:
        print(f"        {evidence.evidence if isinstance(evidence, Slow) else evidence}")
    return verdict
