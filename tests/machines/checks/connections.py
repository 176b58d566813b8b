"""Promise 3: a connection keeps its translation and verdict, or is dropped; never mistranslated."""

from record import BEAT, Calm, Got, Sent

from .check import Slow, adding, check, replacing, without
from .history import STATE_LOST

LASTING = ("inside", "nat")


def _first(h, kind, reply):
    return next(d for d in h.deliveries if d[0].kind == kind and d[1].reply == reply)


def _translated_calls(h):
    """Yields each call sent after its flow's first reply, with the address that this reply took."""
    for flow, sent, got in h.deliveries:
        if flow.kind == "nat" and not sent.reply and h.replies[flow.id]:
            reply, established = h.replies[flow.id][0]
            if sent.time > established.time:
                yield flow, got, reply.destination


def _change_translation(h):
    return replacing(h, next(_translated_calls(h))[1], source="198.18.0.1:1")


@check(3, _change_translation)
def the_outside_sees_one_address_and_port_for_a_connection(h):
    for flow, got, public in _translated_calls(h):
        yield got.source != public and (flow, f"was {public}", got)


@check(3, lambda h: replacing(h, _first(h, "nat", True)[2], destination="10.0.0.10:1"))
def packets_arrive_with_their_own_addresses_and_good_checksums(h):
    for flow, sent, got in h.deliveries:
        if sent.reply:
            # After the close, its NAT port may rightly serve another flow of that VM.
            ours = (got.source, got.destination) == (flow.destination, flow.source)
            right = ours or got.time > h.closed[flow.id]
        elif flow.kind == "nat":
            right = got.destination == flow.destination and got.source.startswith("198.1")
        elif flow.kind == "floating":
            right = got.destination.split(":")[1] == flow.destination.split(":")[1]
        else:
            right = (got.source, got.destination) == (flow.source, flow.destination)
        yield not (right and got.intact) and (flow, sent, got)


def _let_in(h):
    sent = next(sent for sent in h[Sent] if h.flows[sent.flow].kind == "forbidden")
    return adding(h, Got(sent.packet, sent.time, h.flows[sent.flow].server, "", *sent[-2:], True))


@check(3, _let_in)
def what_the_firewall_refuses_stays_refused(h):
    arrived = {got.packet: got for got in h[Got]}
    for sent in h[Sent]:
        if h.flows[sent.flow].kind == "forbidden":
            yield sent.packet in arrived and (h.flows[sent.flow], arrived[sent.packet])


def state_may_be_gone(h, flow, until):
    """Whether a host that either end was on lost its disk. Nothing else excuses a connection."""
    ends = {flow.client, flow.server} & h.vms.keys()
    hosts = [host for vm in ends for host in h.hosts_of(vm, flow.opened, until)]
    return h.suffered(hosts, flow.opened, until, STATE_LOST)


def is_answered(h, flow, start, end):
    """Whether a call got through in that time, and a reply came back."""
    heard = any(start < sent.time and got.time < end for sent, got in h.calls[flow.id])
    return heard and any(start < sent.time and got.time < end for sent, got in h.replies[flow.id])


def unanswered(h, flow, start, end, evidence):
    """The evidence if no call was answered. A recorder that had a beat to itself would have seen it."""
    return not is_answered(h, flow, start, end) and Slow(start, end, BEAT, True, evidence)


def established(h, start, end):
    """The flows that were answered before `start`, and were still in use at `end`."""
    for flow in h.flows.values():
        in_use = flow.kind in LASTING and flow.opened < start and h.closed[flow.id] > end
        if in_use and any(got.time < start for _, got in h.replies[flow.id]):
            yield flow


def silence(span):
    return lambda h: without(h, Got, lambda got: span(h).start < got.time < span(h).end)


@check(3, silence(lambda h: h[Calm][0]))
def with_state_intact_every_connection_resumes(h):
    for calm in h[Calm]:
        for flow in established(h, calm.start, calm.end):
            if not state_may_be_gone(h, flow, calm.end):
                yield unanswered(h, flow, calm.start, calm.end, (flow, calm))
