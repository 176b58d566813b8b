"""Promise 5: without a store majority, hosts keep forwarding, and writes are refused."""

from record import Call, NoMajority

from .check import check, replacing
from .connections import LASTING, established, silence, state_may_be_gone, unanswered
from .history import is_acknowledged

# A server goes on believing in the store for this long; see "Metrics" in docs/operating/api-server.md.
NOTICING = 3
WINDOW = 1.5


def _during(h, settling=0):
    for outage in h[NoMajority]:
        yield from (c for c in h[Call] if outage.start + settling < c.start and c.end < outage.end)


@check(5, lambda h: replacing(h, next(_during(h)), status=201, replayed=False))
def nothing_is_acknowledged_or_read_without_a_majority(h):
    for call in _during(h):
        yield is_acknowledged(call) and not call.replayed and call


@check(5, lambda h: replacing(h, next(_during(h, NOTICING)), status=504))
def once_the_outage_is_known_calls_get_503(h):
    for call in _during(h, NOTICING):
        yield call.status != 503 and not call.replayed and call


def _is_steady(h, flow, start, end):
    """A move that is asked for but not answered leaves its VM's place unknown."""
    moves = (move for vm in (flow.client, flow.server) for move in h.moves[vm])
    return not any(move.start < end and start < move.end for move in moves)


def _windows(h):
    """Each outage's last two windows. An agent restarted in it has been back for a while."""
    for outage in h[NoMajority]:
        for end in (outage.end - WINDOW, outage.end):
            yield end - WINDOW, end


@check(5, silence(lambda h: h[NoMajority][0]))
def connections_go_on_without_a_majority(h):
    for start, end in _windows(h):
        for flow in established(h, start, end):
            if _is_steady(h, flow, start, end) and not state_may_be_gone(h, flow, end):
                yield unanswered(h, flow, start, end, (flow, f"silent from {start}"))


@check(5, silence(lambda h: h[NoMajority][0]))
def new_tcp_connections_open_without_a_majority(h):
    """Between VMs that stay put, and from them to the outside."""
    for start, end in _windows(h):
        for flow in h.flows.values():
            if flow.kind in LASTING and flow.protocol == "tcp" and start < flow.opened < end - 0.5:
                ends = {flow.client, flow.server} & h.vms.keys()
                if all(h.vms[vm].part == "fixed" for vm in ends):
                    yield unanswered(h, flow, flow.opened, end, flow)
