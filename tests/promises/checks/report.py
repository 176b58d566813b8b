"""Runs every check on the record, and again on a forged one."""

from collections import Counter

from record import Call, Fault, Flow, Got, Move, Sent, Stream

from . import connections, convergence, isolation, loops, outages, writes  # noqa: F401 (register)
from .check import CHECKS
from .history import History

EVIDENCE_SHOWN = 3


def report(entries):
    """Prints the verdicts. Returns whether every check passed."""
    history = History(entries)
    _describe(history)
    verdicts = [_run(check, history) for check in sorted(CHECKS, key=lambda c: str(c.promise))]
    print("Every check passed." if all(verdicts) else f"FAILED: {verdicts.count(False)} checks.")
    return all(verdicts)


def _describe(h):
    for kind in (Fault, Call, Move, Flow, Sent, Got, Stream):
        print(f"{kind.__name__} {len(h[kind]):,}", end="; ")
    print("\nstatuses:", dict(sorted(Counter(call.status for call in h[Call]).items())))
    print("streams:", dict(Counter(stream.outcome for stream in h[Stream])))
    print(f"slowest apply while connected: {convergence.slowest(h):.3f} s")


def _forge(check, history):
    """None if the record has nothing to falsify, so that the check could not have failed."""
    try:
        return check.forge(history)
    except StopIteration:
        return None


def _run(check, history):
    results = list(check.judge(history))
    wrong = [evidence for evidence in results if evidence]
    if wrong:
        verdict = f"BROKEN {len(wrong):,} of"
    elif not results or (forged := _forge(check, history)) is None:
        verdict = "UNTESTED"
    else:
        verdict = "ok" if any(check.judge(forged)) else "BLIND TO FORGERY"
    name = check.judge.__name__.replace("_", " ")
    print(f"{check.promise:>4}  {verdict} {len(results):>9,}  {name}")
    for evidence in wrong[:EVIDENCE_SHOWN]:
        print(f"        {evidence}")
    return verdict == "ok"
