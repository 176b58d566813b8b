"""A record with the indexes and notions that several checks need."""

import math
from bisect import bisect_left
from collections import defaultdict
from functools import cached_property
from itertools import pairwise

from record import BEAT, Call, Closed, Fault, Flow, Got, Move, NoMajority, Sent, Stall, Vm

TIME_TO_APPLY = 3
READS = ("read", "look")
STATE_LOST = ("old disk", "empty disk", "blank disk")


def group(entries, key):
    groups = defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


def overlaps(span, start, end):
    return span.start <= end and start <= span.end


def is_acknowledged(call):
    return 200 <= call.status < 300


def is_unknown(call):
    """The documents excuse no answer and 504. Any other status settles its own attempt."""
    return call.status in (0, 504)


class History:
    def __init__(self, entries):
        self._entries = entries

    def __getitem__(self, kind):
        return self._entries[kind]

    def changed(self, kind, entries):
        return type(self)(defaultdict(list, {**self._entries, kind: entries}))

    @cached_property
    def vms(self):
        return {vm.name: vm for vm in self[Vm]}

    @cached_property
    def flows(self):
        return {flow.id: flow for flow in self[Flow]}

    @cached_property
    def closed(self):
        return defaultdict(lambda: math.inf, self[Closed])

    @cached_property
    def sent(self):
        return {sent.packet: sent for sent in self[Sent]}

    @cached_property
    def deliveries(self):
        """(flow, sent, got), in the order of arrival."""
        sents = (self.sent[got.packet] for got in self[Got])
        return [(self.flows[sent.flow], sent, got) for sent, got in zip(sents, self[Got])]

    @cached_property
    def calls(self):
        """For each flow, the (sent, got) of its client's packets that arrived."""
        return self._by_flow(reply=False)

    @cached_property
    def replies(self):
        return self._by_flow(reply=True)

    def _by_flow(self, reply):
        packets = defaultdict(list)
        for flow, sent, got in self.deliveries:
            if sent.reply == reply:
                packets[flow.id].append((sent, got))
        return packets

    @cached_property
    def writes(self):
        return [call for call in self[Call] if call.action not in READS]

    @cached_property
    def acknowledged(self):
        return sorted(filter(is_acknowledged, self.writes), key=lambda call: call.end)

    @cached_property
    def attempts(self):
        """For each (action, tenant, subject), its attempts in order."""
        return group(self.writes, lambda call: (call.action, call.tenant, call.subject))

    @cached_property
    def moves(self):
        return group(self[Move], lambda move: move.vm)

    @cached_property
    def faults(self):
        return group(self[Fault], lambda fault: fault.target)

    @cached_property
    def stalls(self):
        """The spans in which the recorder was behind with its own work, merged and in order.

        A client that misses a whole beat shows that too, whatever has become of its packets.
        """
        spans = list(self[Stall])
        for calls in group((s for s in self[Sent] if not s.reply), lambda s: s.flow).values():
            gaps = ((earlier.time + BEAT, later.time) for earlier, later in pairwise(calls))
            spans += [Stall(due, sent) for due, sent in gaps if sent - due > BEAT]
        merged = []
        for span in sorted(spans):
            if merged and span.start <= merged[-1].end:
                merged[-1] = Stall(merged[-1].start, max(merged[-1].end, span.end))
            else:
                merged.append(span)
        return merged

    def stalled(self, start, end):
        return sum(max(0, min(end, s.end) - max(start, s.start)) for s in self.stalls)

    def hosts_of(self, vm, start, end):
        """Every host that the VM was on, or on its way to or from, between two times."""
        hosts = {self.vms[vm].host}
        for move in self.moves[vm]:
            if move.end < start:
                hosts = {move.target}
            elif move.start <= end:
                hosts.add(move.target)
        return hosts

    def suffered(self, hosts, start, end, kinds=None):
        faults = (fault for host in hosts for fault in self.faults[host])
        return any(overlaps(f, start, end) and (not kinds or f.kind in kinds) for f in faults)

    def deadline(self, agent, acknowledged):
        """When a change must be in use: after the first 3 s for which the agent is connected."""
        since = acknowledged
        for start, end in self._absences[agent]:
            if start <= since + TIME_TO_APPLY:
                since = max(since, end)
        return since + TIME_TO_APPLY

    @cached_property
    def _absences(self):
        """An agent is away during its own faults, and while the store has no majority.

        A dead, paused or stale relay is no excuse, nor is an election: another relay is there.
        """
        saved = [call.end for call in self.acknowledged if not call.replayed] + [math.inf]
        outages = [(o.start, saved[bisect_left(saved, o.end)]) for o in self[NoMajority]]
        absences = defaultdict(lambda: sorted(outages))
        for name, faults in self.faults.items():
            absences[name] = sorted(outages + [(fault.start, fault.end) for fault in faults])
        return absences
