"""What a check is: a generator with one value for each thing that it examined.

That value is false if the thing was right, and otherwise the evidence against it. Each check comes
with a forgery, which makes one change to a record that the check must then catch.
"""

from collections import namedtuple

Check = namedtuple("Check", "promise judge forge")
CHECKS = []
# Evidence that is about time, not about a wrong answer: nothing came from `start` to `end`, which is
# longer than `limit`. It is `dead` if nothing came afterwards either, for as long as we looked.
# A stall of the recorder may explain it, unless `limit` is None.
Slow = namedtuple("Slow", "start end limit dead evidence")


def check(promise, forge, checks=CHECKS):
    def register(judge):
        checks.append(Check(promise, judge, forge))
        return judge

    return register


def replacing(history, entry, **fields):
    kind = type(entry)
    return history.changed(kind, [e._replace(**fields) if e is entry else e for e in history[kind]])


def adding(history, entry):
    return history.changed(type(entry), [*history[type(entry)], entry])


def without(history, kind, unwanted):
    return history.changed(kind, [entry for entry in history[kind] if not unwanted(entry)])
