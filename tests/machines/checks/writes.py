"""Promise 1, first half: what the API acknowledged stays, and what it refused never happens."""

import math
from bisect import bisect_left
from collections import Counter
from itertools import accumulate

from record import Call, Calm, Listing

from .check import Slow, check, replacing
from .history import group, is_acknowledged, is_unknown

ANSWER_WITHIN = 5
RECORDER_SLACK = 0.25  # Our clock also counts connecting, and our own threads' turns.


def _may_have_happened(attempts):
    if any(map(is_acknowledged, attempts)):
        return True
    settled = attempts and 400 <= attempts[-1].status < 500 and attempts[-1].status != 429
    return not settled and any(map(is_unknown, attempts))


def _lose_port(h):
    listing = h[Listing][0]
    made = {
        c.subject for c in h.acknowledged if c.action == "create" and c.tenant == listing.tenant
    }
    names = (name for name in listing.names if name in made)
    kept = next(n for n in names if not h.attempts.get(("delete", listing.tenant, n)))
    return replacing(h, listing, names=[name for name in listing.names if name != kept])


@check(1, _lose_port)
def acknowledged_writes_last_and_refused_ones_never_happen(h):
    for listing in h[Listing]:
        listed = Counter(listing.names)
        tried = {n for action, t, n in h.attempts if action == "create" and t == listing.tenant}
        for name in sorted(tried | set(listed)):
            creates = h.attempts.get(("create", listing.tenant, name), [])
            deletes = h.attempts.get(("delete", listing.tenant, name), [])
            least = any(map(is_acknowledged, creates)) and not _may_have_happened(deletes)
            most = _may_have_happened(creates) and not any(map(is_acknowledged, deletes))
            wrong = not least <= listed[name] <= most
            yield wrong and (
                f"{listing.server} lists {name} {listed[name]} times",
                creates,
                deletes,
            )


def _hide_port(h):
    return replacing(h, next(c for c in h[Call] if c.action == "read"), status=404)


@check(1, _hide_port)
def any_server_shows_what_was_acknowledged(h):
    """Also when it refuses: a delete must not call an acknowledged port missing."""
    for call in h[Call]:
        if call.action not in ("read", "delete") or call.status not in (200, 404):
            continue
        deletes = h.attempts.get(("delete", call.tenant, call.subject), [])
        deletes = [delete for delete in deletes if delete.start <= call.start]
        if call.status == 200:
            yield any(map(is_acknowledged, deletes)) and (call, deletes)
        else:
            yield not _may_have_happened(deletes) and (call, deletes)


def _rewind_version(h):
    return replacing(h, next(c for c in reversed(h.acknowledged) if not c.replayed), version=1)


@check(1, _rewind_version)
def a_later_write_gets_a_later_version(h):
    """A store that forgot a write would give its version out again."""
    for calls in group(h.acknowledged, lambda call: call.tenant).values():
        ends = [call.end for call in calls]
        highest = [0, *accumulate((call.version for call in calls), max)]
        for call in calls:
            if not call.replayed:
                earlier = highest[bisect_left(ends, call.start)]
                yield call.version <= earlier and (call, f"version {earlier} was out already")


def _delay_answer(h):
    return replacing(h, h.acknowledged[0], start=h.acknowledged[0].end - ANSWER_WITHIN - 1)


@check("docs", _delay_answer)
def a_running_server_answers_a_write_within_5_s(h):
    for call in h.writes:
        if not h.suffered([call.server], call.start - 1, call.end, ("kill", "pause")):
            took = call.end - call.start if call.status else math.inf
            evidence = call, f"took {took:.2f} s"
            late = took > ANSWER_WITHIN + RECORDER_SLACK
            yield late and Slow(call.start, call.end, None, not call.status, evidence)


@check("docs", lambda h: replacing(h, h[Calm][0], healed=False))
def the_cluster_heals_by_itself(h):
    for calm in h[Calm]:
        yield not calm.healed and calm
