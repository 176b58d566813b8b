"""The checks that need to know which machine had which fault."""

from bisect import bisect_left
from collections import Counter
from itertools import accumulate, pairwise
from statistics import median

from checks.check import adding, check, replacing, without
from checks.connections import LASTING, established, is_answered, state_may_be_gone
from checks.history import TIME_TO_APPLY, group, is_acknowledged, overlaps
from checks.outages import NOTICING, WINDOW
from layout import CONTROL
from record import Call, Got, NoMajority, Seen, Sent, Tick
from timeline import Timeline

RESUME_AFTER_DEATH, RESUME_AFTER_CUT, RESUME_AFTER_OUTAGE = 2, 5, 10
UDP_PAUSE = 30  # After a host has lost its state; see docs/operating/install.md.
TIME_TO_OPEN = 1
DRIFT = 0.05


def _timeline(h):
    return h[Timeline][0]


@check(1, lambda h: replacing(h, h[Seen][-1], count=1))
def a_count_never_goes_back_on_any_server(h):
    """A read shows at least what was acknowledged or read before it, and nothing unwritten."""
    writes = group((c for c in h.writes if c.action == "count"), lambda call: call.tenant)
    for tenant, reads in group(h[Seen], lambda seen: seen.tenant).items():
        known = [(call.end, call.subject) for call in writes[tenant] if is_acknowledged(call)]
        known = sorted(known + [(seen.end, seen.count) for seen in reads])
        floors = [0, *accumulate((count for _, count in known), max)]
        starts = [call.start for call in writes[tenant]]
        ceilings = [0, *(call.subject for call in writes[tenant])]
        for seen in reads:
            least = floors[bisect_left(known, (seen.start,))]
            most = ceilings[bisect_left(starts, seen.end)]
            yield not least <= seen.count <= most and (seen, f"not in {least}..{most}")


def pauses(h):
    """Yields (how long, limit, since when) for each wait between two saved writes."""
    deaths = [d.start for d in _timeline(h).downs if d.machine in CONTROL and d.kind != "pause"]
    saved = [c.end for c in h.acknowledged if not c.replayed and c.action != "setup"]
    for before, after in pairwise(saved):
        if ends := [o.end for o in h[NoMajority] if overlaps(o, before, after)]:
            yield after - ends[-1], RESUME_AFTER_OUTAGE, ends[-1]
        elif any(before - 1 < death < after for death in deaths):
            yield after - before, RESUME_AFTER_DEATH, before
        else:
            yield after - before, RESUME_AFTER_CUT, before


def _stall(h):
    end = h[NoMajority][0].end
    return without(h, Call, lambda call: end < call.end < end + RESUME_AFTER_OUTAGE)


@check("docs", _stall)
def writes_resume(h):
    for length, limit, since in pauses(h):
        yield length > limit and f"none for {length:.2f} s from {since:.2f}; the limit is {limit} s"


def _while_outvoted(h, entries):
    spans = {f"api-{machine}": _timeline(h).outvoted(machine) for machine in CONTROL}
    return (e for e in entries if any(s.start < e.start < e.end < s.end for s in spans[e.server]))


def _answer_alone(h):
    call = next(_while_outvoted(h, h[Call]))
    return adding(h, Seen(call.tenant, call.server, call.start, call.end, 0))


@check(5, _answer_alone)
def a_server_away_from_the_majority_saves_and_shows_nothing(h):
    for call in _while_outvoted(h, h[Call]):
        yield is_acknowledged(call) and not call.replayed and call
    yield from _while_outvoted(h, h[Seen])


def _deep_in_outages(h):
    for outage in h[NoMajority]:
        for call in h[Call]:
            deep = outage.start + NOTICING < call.start and call.end < outage.end
            if deep and not h.suffered([call.server], call.start - 1, call.end):
                yield call


@check(5, lambda h: replacing(h, next(_deep_in_outages(h)), status=504, replayed=False))
def once_the_outage_is_known_a_running_server_says_503(h):
    for call in _deep_in_outages(h):
        yield call.status != 503 and not call.replayed and call


def _windows(h, span):
    """Tiles the span, but for where agents themselves are down or apart, and 3 s after that."""
    broken, start = _timeline(h).underlay_broken(), span.start
    while (end := start + WINDOW) < span.end:
        if not any(overlaps(fault, start - TIME_TO_APPLY, end) for fault in broken):
            yield start, end
        start = end


def _ends(h, flow):
    return {flow.client, flow.server} & h.vms.keys()


def _stays_put(h, flow):
    return all(h.vms[vm].part == "fixed" for vm in _ends(h, flow))


def _silence_outage(h):
    return without(h, Got, lambda got: any(o.start < got.time < o.end for o in h[NoMajority]))


@check(5, _silence_outage)
def connections_go_on_right_through_an_outage(h):
    """Also those of VMs that moved, if the hosts had their 3 s to hear of it."""
    for outage in h[NoMajority]:
        episode = next(e for e in _timeline(h).episodes if overlaps(e, *outage))
        for start, end in _windows(h, outage):
            for flow in established(h, start, end):
                moves = (move for vm in _ends(h, flow) for move in h.moves[vm])
                steady = not any(overlaps(m, episode.start - TIME_TO_APPLY, end) for m in moves)
                if steady and not state_may_be_gone(h, flow, end):
                    yield not is_answered(h, flow, start, end) and (flow, f"silent from {start}")


def _openings(h, span):
    flows = [flow for flow in h.flows.values() if flow.kind in LASTING and _stays_put(h, flow)]
    for start, end in _windows(h, span):
        for flow in flows:
            if start <= flow.opened < end:
                paused = flow.kind == "nat" and flow.protocol == "udp"
                earlier = flow._replace(opened=flow.opened - UDP_PAUSE)
                if not (paused and state_may_be_gone(h, earlier, end)):
                    yield flow


def _fails_to_open(h, flow):
    return not is_answered(h, flow, flow.opened, flow.opened + TIME_TO_OPEN) and flow


@check(5, _silence_outage)
def new_connections_open_right_through_an_outage(h):
    """TCP and UDP, inside and through NAT."""
    for outage in h[NoMajority]:
        yield from (_fails_to_open(h, flow) for flow in _openings(h, outage))


@check("docs", _silence_outage)
def vms_that_stay_put_notice_no_fault_of_the_control_plane_or_a_clock(h):
    """The whole run is judged, but for its first and last 3 s."""
    run, broken = _timeline(h).run, _timeline(h).underlay_broken()
    run = run._replace(start=run.start + TIME_TO_APPLY, end=run.end - TIME_TO_APPLY)
    for flow in _openings(h, run):
        if not any(overlaps(fault, flow.opened, flow.opened + TIME_TO_OPEN) for fault in broken):
            yield _fails_to_open(h, flow)
    for start, end in _windows(h, run):
        for flow in established(h, start, end):
            if _stays_put(h, flow) and not state_may_be_gone(h, flow, end):
                yield not is_answered(h, flow, start, end) and (flow, f"silent from {start}")


@check("test", lambda h: replacing(h, h[Tick][-1], drift=0))
def the_recorders_clock_was_left_alone(h):
    for tick in h[Tick]:
        yield abs(tick.drift - h[Tick][0].drift) > DRIFT and tick


@check("test", lambda h: without(h, Sent, lambda sent: 3 < sent.time - _timeline(h).run.start < 5))
def the_recorder_kept_up(h):
    """A starved recorder fails other checks too. This one tells whose fault that is."""
    calls = Counter(int(sent.time) for sent in h[Sent] if not sent.reply)
    usual = median(calls.values())
    for second in range(min(calls) + 1, max(calls)):
        yield calls[second] < usual / 2 and f"it sent {calls[second]} at {second}, not {usual}"
