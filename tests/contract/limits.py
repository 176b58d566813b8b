"""Helpers for episodes that hold a documented time to its figure, where `Run.expect` allows seconds."""

import contextlib
import itertools
import time

from history import group
from linux import now, wait_for

ADDRESS, OTHER_ADDRESS = "198.18.3.100", "198.18.3.101"
APPLY_LIMIT = 3
HEALING_LIMIT = 30
STORE_STARTS = 3  # seconds from the start of a majority until the relays follow it again
TCP_RETRY = 1  # the longest that a guest waits before it sends a segment again
WATCH = 3  # how long after a limit the answers must go on
RULE_PORTS = itertools.count(7700)


def call(run, source, target, protocols="udp", count=1, every=0.05, **options):
    """Starts `count` series for each of the protocols."""
    return [run.traffic.start(source, target, it, every=every, **options) for it in protocols.split() * count]


def call_out(run, guest, protocols="udp", **options):
    return call(run, guest, run.outside, protocols, **options)


def call_in(run, guest, protocols="udp", **options):
    return call(run, run.outside, guest, protocols, ip=guest.floating_ip, **options)


def every_way(run, guest, peer, **options):
    """UDP and TCP to and from the peer, to the outside, and to any floating IP."""
    series = call(run, guest, peer, "udp tcp", **options) + call(run, peer, guest, "udp tcp", **options)
    series += call_out(run, guest, "udp tcp", **options)
    return series + (call_in(run, guest, "udp tcp", **options) if guest.floating_ip else [])


def established(run, series):
    run.require(series)
    time.sleep(0.1)  # until the sniffers have caught up
    return series


def series_of(run, *guests):
    """A boot replaces a guest's series, so this finds the present ones."""
    return run.traffic.select(lambda one: one.source in guests or one.target in guests)


@contextlib.contextmanager
def steady(run, promises, why, series, limit, since=None):
    """Until the block ends, no series may go unanswered for longer than `limit`, beyond its own pace."""
    since = since or now()
    yield
    for slack, alike in group(series, lambda one: one.every + TCP_RETRY * one.long_tcp).items():
        within = round(limit + slack, 2)
        names = [one.name for one in alike]
        run.record.add("expect", t=since, promises=promises, why=why, series=names, within=within, until=now() - within)


def resumes(run, promises, why, series, limit, since=None):
    """Each series is answered within `limit` of now, or of `since`, and goes on."""
    with steady(run, promises, why, series, limit, since):
        time.sleep(limit + WATCH)


@contextlib.contextmanager
def barred(run, promises, source, target, protocols="udp", **options):
    """Calls for as long as the block lasts, also after a boot of either end. Nothing may arrive."""
    never = list(promises)
    call(run, source, target, protocols, never=never, **options)
    yield
    run.traffic.stop(*[one for one in list(run.traffic.series) if one.options.get("never") is never])


@contextlib.contextmanager
def during(*faults):
    yield
    for fault in faults:
        fault.end()


def killed(run, *names):
    return during(*map(run.cloud.kill, names))


def restart(run, *names):
    with killed(run, *names):
        pass


def reboot(run, *names, disk="intact"):
    """Returns when the machines came back. Hosts come last, since their guests take a while to boot."""
    with during(*[run.cloud.reboot(name, disk) for name in sorted(names)]):
        return now()


@contextlib.contextmanager
def store_outage(run):
    with during(*run.lose_majority()):
        time.sleep(1.5)  # until the relays know
        yield


def heals(run):
    """Every API server must find the whole cloud well, with nobody's help."""

    def problems(server):
        reply = run.api.call("GET", "/meshgate/v1/status", server=server)
        if not reply.ok:
            return [f"{server} answers {reply.status}"]
        ill = [it["address"] for it in reply.body["store"] if not it["healthy"]]
        away = [it["name"] for it in reply.body["hosts"] + reply.body["gateways"] if not it["connected"]]
        return reply.body["problems"] + ill + away

    eventually(run, [17], "the problems in `status`", lambda: sum(map(problems, run.cloud.apis), []), [], HEALING_LIMIT)
    run.record.add("store_well")


def eventually(run, promises, what, look, wanted, limit):
    """A fact that may take `limit` seconds to come true."""
    seen = []
    wait_for(lambda: seen.append(look()) or seen[-1] == wanted, limit, 0.1)
    run.fact(promises, f"{what}, within {limit} s", seen[-1], wanted)


def open_port(run, guest, protocol="udp"):
    """Returns a port that a new rule opens, and that rule's path."""
    port, tenant = next(RULE_PORTS), guest.tenant
    run.traffic.serve(guest, port)
    rule = run.api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction="ingress",
                          protocol=protocol, port_range_min=port, port_range_max=port)
    return port, f"/security-group-rules/{rule['id']}"


def rule_comes_and_goes(run, promises, caller, guest, why):
    port, rule = open_port(run, guest)
    resumes(run, [3, *promises], f"a new rule, {why}", calls := call(run, caller, guest, port=port), APPLY_LIMIT)
    run.traffic.stop(*calls)
    run.api.must("DELETE", rule)
    time.sleep(APPLY_LIMIT)
    with barred(run, [3, 24, *promises], caller, guest, port=port):
        time.sleep(1)


def answer_late(run, series, seconds):
    """Their servers go on answering flows whose guests have fallen silent."""
    for _ in range(round(10 * seconds)):
        for one in series:
            run.traffic.push(one)
        time.sleep(0.1)
