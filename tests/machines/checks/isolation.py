"""Promise 2: no packet reaches another tenant's VM."""

import math

from record import OUTSIDE

from .check import check, replacing
from .history import group, is_acknowledged


def _misdeliver(kind):
    def forge(h):
        got = next(got for flow, sent, got in h.deliveries if flow.kind == kind and not sent.reply)
        tenant = h.vms[got.receiver].tenant
        return replacing(
            h, got, receiver=next(v.name for v in h.vms.values() if v.tenant != tenant)
        )

    return forge


@check(2, _misdeliver("inside"))
def a_packet_reaches_only_the_vm_that_it_is_for(h):
    """Stricter than the promise: a wrong VM of the right tenant fails too."""
    for flow, sent, got in h.deliveries:
        if sent.reply:
            yield got.receiver != flow.client and (flow, sent, got)
        elif flow.kind != "floating":
            yield got.receiver != flow.server and (flow, sent, got)


def _tenures(h):
    """For each floating IP, (tenant, from, until): from its claim's start to the next one's end."""
    tenures = {}
    claims = (call for call in h.writes if call.action == "claim")
    for address, calls in group(claims, lambda call: call.subject).items():
        won = [a for a in group(calls, lambda c: c.op).values() if is_acknowledged(a[-1])]
        ends = [attempts[-1].end for attempts in won[1:]] + [math.inf]
        tenures[address] = [(a[0].tenant, a[0].start, end) for a, end in zip(won, ends)]
    return tenures


def _calls_to_floating_ips(h):
    """Those that reached a VM. One to an address that nobody holds leaves by the outside."""
    for flow, sent, got in h.deliveries:
        if flow.kind == "floating" and not sent.reply and got.receiver != OUTSIDE:
            yield flow, sent, got


def _owners(tenures, start, end):
    return [tenant for tenant, since, until in tenures if since < end and start < until]


def _reach_former_owner(h):
    tenures = _tenures(h)
    fronts = {vm.tenant: vm.name for vm in h.vms.values() if vm.part == "front"}
    for flow, sent, got in _calls_to_floating_ips(h):
        first_owner = tenures[flow.server][0][0]
        if first_owner not in _owners(tenures[flow.server], sent.time, got.time):
            return replacing(h, got, receiver=fronts[first_owner])


@check(2, _reach_former_owner)
def a_floating_ip_never_leads_to_a_former_owner(h):
    tenures = _tenures(h)
    for flow, sent, got in _calls_to_floating_ips(h):
        vm, owners = h.vms[got.receiver], _owners(tenures[flow.server], sent.time, got.time)
        yield not (vm.part == "front" and vm.tenant in owners) and (flow, sent, got)
