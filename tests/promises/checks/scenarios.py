"""Judges a scenario: rules that hold in all of them, and the claims that this one recorded."""

import math
from collections import Counter
from functools import cached_property
from itertools import pairwise

from record import (
    OUTSIDE,
    Arrival,
    Barred,
    Due,
    Exchange,
    Failure,
    Finished,
    Listing,
    Message,
    Probe,
    Reading,
    Sighting,
)

from . import writes
from .check import CHECKS, Check, Slow, adding, check, replacing, without
from .history import History, group

UDP_IDLE = 180
ALWAYS = []
SAVED_WRITES = (
    writes.acknowledged_writes_last_and_refused_ones_never_happen,
    writes.any_server_shows_what_was_acknowledged,
    writes.a_later_write_gets_a_later_version,
)


class ScenarioHistory(History):
    @cached_property
    def probes(self):
        return {probe.id: probe for probe in self[Probe]}

    @cached_property
    def messages(self):
        return group(self[Message], lambda message: message.probe)

    @cached_property
    def arrivals(self):
        return group(self[Arrival], lambda arrival: arrival.probe)

    @cached_property
    def sightings(self):
        return group(self[Sighting], lambda sighting: sighting.probe)


def checks_for(h):
    """A scenario with a restore, which undoes writes, lists no ports."""
    checks = ALWAYS + [c for c in CHECKS if c.judge in SAVED_WRITES and h[Listing]]
    for kind, (judge, forge) in CLAIMS.items():
        checks += [_claim(kind, claim, judge, forge) for claim in group(h[kind], lambda e: e.claim)]
    return checks


def _claim(kind, claim, judge, forge):
    def entries(h):
        return (entry for entry in h[kind] if entry.claim == claim)

    def judge_all(h):
        for entry in entries(h):
            yield from judge(h, entry)

    judge_all.__name__ = claim
    return Check("docs", judge_all, lambda h: forge(h, next(entries(h))))


@check("run", lambda h: h.changed(Finished, []), ALWAYS)
def the_scenario_ran_to_its_end(h):
    yield not h[Finished] and "it stopped early, as shown above"


@check(2, lambda h: replacing(h, h[Sighting][0], guest="stranger/0"), ALWAYS)
def no_guest_sees_a_message_of_others(h):
    for sighting in h[Sighting]:
        probe = h.probes[sighting.probe]
        yield sighting.guest not in (probe.client, probe.server) and (probe, sighting)


@check(3, lambda h: replacing(h, h[Arrival][0], receiver="stranger/0"), ALWAYS)
def a_socket_reads_only_whole_messages_that_are_for_it(h):
    for arrival in h[Arrival]:
        probe = h.probes.get(arrival.probe)
        right = probe and arrival.receiver == (probe.client if arrival.reply else probe.server)
        right = right and (not arrival.reply or arrival.source == probe.destination)
        yield not right and (probe, arrival)


def _until_expired(probe, arrivals):
    """A UDP flow that has passed nothing for its idle time is over, and the next is a new one."""
    yield from arrivals[:1]
    for earlier, later in pairwise(arrivals):
        if probe.protocol == "udp" and later.time - earlier.time > UDP_IDLE:
            return
        yield later


def _translated(h):
    """Yields each message that was sent after its probe's first echo, with that one's source."""
    for probe in h[Probe]:
        arrivals = list(_until_expired(probe, h.arrivals[probe.id]))
        echo = next((arrival for arrival in arrivals if arrival.reply), None)
        if probe.server == OUTSIDE and echo:
            calls = [arrival for arrival in arrivals if not arrival.reply]
            public = next(call.source for call in calls if call.number == echo.number)
            later = {message.number for message in h.messages[probe.id] if message.time > echo.time}
            yield from ((probe, call, public) for call in calls if call.number in later)


@check(3, lambda h: replacing(h, next(_translated(h))[1], source="198.18.0.1:1"), ALWAYS)
def the_outside_sees_one_address_and_port_for_a_socket(h):
    for probe, call, public in _translated(h):
        yield call.source != public and (probe, f"was {public}", call)


def _streams(h):
    return (probe for probe in h[Probe] if probe.protocol == "tcp" and h.arrivals[probe.id])


@check(3, lambda h: adding(h, Failure(next(_streams(h)).id, "ConnectionResetError", 0)), ALWAYS)
def no_tcp_connection_is_reset(h):
    """One may time out, if its host lost its state."""
    failures = {failure.probe: failure for failure in h[Failure] if "Timeout" not in failure.error}
    for probe in _streams(h):
        yield probe.id in failures and (probe, failures[probe.id])


@check(4, lambda h: adding(h, h[Arrival][0]), ALWAYS)
def no_message_arrives_twice(h):
    for (probe, number, _), times in Counter(arrival[:3] for arrival in h[Arrival]).items():
        yield times > 1 and (h.probes.get(probe), f"number {number} arrived {times} times")


def _answers(h, due):
    if due.probe is None:
        return [call.end for call in h.acknowledged if call.start > due.start and not call.replayed]
    return [arrival.time for arrival in h.arrivals[due.probe] if arrival.reply]


def _is_answered_in_time(h, due):
    times = [due.start, *(t for t in _answers(h, due) if due.start < t < due.end), due.end]
    start, end = max(pairwise(times), key=lambda gap: gap[1] - gap[0])
    how = "until the end" if end == due.end else "and then answered"
    evidence = f"silent for {end - start:.2f} s from {start:.2f}, {how}", h.probes.get(due.probe)
    yield end - start > due.limit and Slow(start, end, due.limit, end == due.end, evidence)


def _silence(h, due):
    if due.probe is None:
        return replacing(h, due, start=h.acknowledged[-1].end, end=math.inf)
    return without(h, Arrival, lambda arrival: arrival.probe == due.probe)


def _reaches_nobody(h, barred):
    arrived = {a.number: a for a in h.arrivals[barred.probe] if a.receiver != OUTSIDE}
    seen = [s for s in h.sightings[barred.probe] if s.time > barred.start]
    for message in h.messages[barred.probe]:
        if barred.start < message.time < barred.end:
            wrong = arrived.get(message.number) or seen
            yield wrong and (h.probes[barred.probe], wrong)


def _let_through(h, barred):
    return adding(h, Sighting(barred.probe, "stranger/0", barred.end))


def _is_served(_, exchange):
    start, end, limit = exchange.start, exchange.end, exchange.limit
    if exchange.outcome == "ok":
        yield end - start > limit and Slow(start, end, limit, False, exchange)
    elif "Timeout" in exchange.outcome:
        yield Slow(start, end, 1, True, exchange)
    else:
        yield exchange


def _is_as_wanted(_, reading):
    yield reading.got != reading.wanted and reading


CLAIMS = {
    Due: (_is_answered_in_time, _silence),
    Barred: (_reaches_nobody, _let_through),
    Exchange: (_is_served, lambda h, exchange: replacing(h, exchange, outcome="wrong")),
    Reading: (_is_as_wanted, lambda h, reading: replacing(h, reading, got="forged")),
}
