"""Promise 1, second half: every connected agent applies changes in order, within 3 s."""

import math
from bisect import bisect_left
from itertools import accumulate, pairwise

from record import Applied, Calm, Got, Sent

from .check import Slow, adding, check, replacing, without
from .history import TIME_TO_APPLY, group, is_acknowledged

START = 2**64 - 1
LEAVE = 0
# Gateways are told only of ports that have a public address.
FOR_GATEWAYS = ("claim", "release", "move")
KNOCKS_NEEDED = 3


def _logs(h):
    entries = (a for a in h[Applied] if a.tenant_id != START and a.version != LEAVE)
    return group(entries, lambda a: (a.agent, a.tenant_id))


def _reverse_version(h):
    return replacing(h, max(_logs(h).values(), key=len)[-1], version=1)


@check(1, _reverse_version)
def versions_never_go_back(h):
    """Not over a restart either, whatever the disk."""
    for log in _logs(h).values():
        for earlier, later in pairwise(log):
            yield later.version < earlier.version and (earlier, later)


def _delay_agent(h):
    late = [a._replace(time=a.time + 3.1) if a.agent == "host-0" else a for a in h[Applied]]
    return h.changed(Applied, late)


def _must_have(h, agent, call, residents):
    if agent.startswith("gateway"):
        return call.action in FOR_GATEWAYS
    if any(vm.host == agent for vm in residents if vm.part != "mover"):
        return call.action != "setup"
    deadline = h.deadline(agent, call.end)
    movers = (vm for vm in residents if vm.part == "mover")
    return any(h.hosts_of(vm.name, call.end, deadline) == {agent} for vm in movers)


def _applications(h):
    """Yields (when it came into use, agent, call) for each change that an agent must have."""
    logs, residents = _logs(h), group(h.vms.values(), lambda vm: vm.tenant)
    by_tenant = group(h.acknowledged, lambda call: call.tenant_id)
    for agent in sorted({agent for agent, _ in logs}):
        for tenant_id, calls in by_tenant.items():
            log = logs.get((agent, tenant_id), [])
            reached = list(accumulate((entry.version for entry in log), max))
            for call in calls:
                if _must_have(h, agent, call, residents[call.tenant]):
                    at = bisect_left(reached, call.version)
                    yield (log[at].time if at < len(log) else math.inf), agent, call


def slowest(h):
    late = (at - h.deadline(agent, call.end) for at, agent, call in _applications(h))
    return TIME_TO_APPLY + max(late)


@check(1, _delay_agent)
def connected_agents_apply_within_3_s(h):
    for applied, agent, call in _applications(h):
        deadline = h.deadline(agent, call.end)
        late = applied - deadline
        # The agent noted this time itself, so no stall of the recorder explains it.
        evidence = f"{agent} was {late:.3f} s late", call
        yield late > 0 and Slow(deadline, applied, None, applied == math.inf, evidence)


def _rule(h, flow, action):
    port = int(flow.destination.split(":")[1])
    return h.attempts.get((action, h.vms[flow.client].tenant, port))


def _in_force(h, flow, attempts):
    if not attempts or not is_acknowledged(attempts[-1]):
        return math.inf
    return h.deadline(h.vms[flow.server].host, attempts[-1].end)


def _deliver_late_knock(h):
    for sent in h[Sent]:
        flow = h.flows[sent.flow]
        if flow.kind == "rule" and sent.time > _in_force(h, flow, _rule(h, flow, "forbid")):
            return adding(h, Got(sent.packet, sent.time, flow.server, "", *sent[-2:], True))


@check(1, _deliver_late_knock)
def a_rule_admits_nothing_before_it_is_made_or_3_s_after_it_is_deleted(h):
    arrived = {got.packet: got for got in h[Got]}
    for sent in h[Sent]:
        flow = h.flows[sent.flow]
        if flow.kind == "rule":
            got, made = arrived.get(sent.packet), _rule(h, flow, "allow")
            early = got and (not made or got.time < made[0].start)
            late = got and sent.time > _in_force(h, flow, _rule(h, flow, "forbid"))
            yield (early or late) and (flow, sent, got)


def _drop_knocks(h):
    return without(h, Got, lambda got: h.flows[h.sent[got.packet].flow].kind == "rule")


@check(1, _drop_knocks)
def a_new_rule_admits_packets_after_3_s(h):
    arrived = {got.packet for got in h[Got]}
    knocks = group(
        (s for s in h[Sent] if h.flows[s.flow].kind == "rule"), lambda s: h.flows[s.flow]
    )
    for flow, sents in knocks.items():
        deleted = _rule(h, flow, "forbid")
        start = _in_force(h, flow, _rule(h, flow, "allow"))
        end = deleted[0].start if deleted else math.inf
        for calm in h[Calm]:
            due = [s.packet for s in sents if max(start, calm.start) < s.time < min(end, calm.end)]
            if len(due) >= KNOCKS_NEEDED:
                yield arrived.isdisjoint(due) and (flow, calm)
