"""A rolling upgrade and its rollback at the guide's own limits. Without MG_PREVIOUS they are rolling restarts."""

import time

from cloud import is_release_0_2_0
from gateways import public_guest
from incidents import PREVIOUS
from limits import (
    ADDRESS,
    APPLY_LIMIT,
    call,
    call_in,
    call_out,
    established,
    heals,
    killed,
    open_port,
    restart,
    resumes,
    steady,
    store_outage,
)
from linux import wait_for
from run import episode

HOWS = ("prepared", "bound first", "resumed first")


def order_of(cloud):
    return cloud.control + cloud.gateways + cloud.hosts


def replace(run, name, programs):
    with killed(run, name):
        run.cloud.nodes[name].bin = programs
    heals(run)


@episode(150, hosts=4, gateways=2, programs=PREVIOUS)
def upgrade_without_gaps(run):
    """Each process is replaced in turn, and then put back. At each step connections go on, and a new rule applies."""
    cloud, traffic = run.cloud, run.traffic
    guest, peer = public_guest(run, "h0"), run.guest("h1")
    established(run, call(run, peer, guest, "tcp") + call_in(run, guest) + call_out(run, peer, "udp tcp"))
    steps = [(name, f"{cloud.project}/bin", "upgraded") for name in order_of(cloud)]
    steps += [(name, cloud.bin, "rolled back") for name in reversed(order_of(cloud))]
    for name, programs, what in steps:
        # Release 0.2.0 treats a later flow table as lost, so a host's rollback ends its guests' TCP connections.
        lost = traffic.select(lambda one, it=name: one.long_tcp and it in (getattr(end, "host", None) for end in (one.source, one.target)))
        lost *= is_release_0_2_0(programs)
        run.excuse(*lost)
        with steady(run, [65], f"{name} is {what}", traffic.select(lambda one: not one.short), 2):
            replace(run, name, programs)
            calls = call(run, peer, guest, port=open_port(run, guest)[0])
            with steady(run, [3, 65], f"a new rule, after {name} was {what}", calls, APPLY_LIMIT):
                time.sleep(4)
        traffic.stop(*calls, *lost)
        run.require([traffic.again(one) for one in lost])


@episode(60, gateways=2, programs=PREVIOUS)
def upgrade_after_restore(run):
    """A cloud that was once restored reuses addresses while gateways of both releases run. They then restart on their own."""
    cloud, guests = run.cloud, run.guests
    former, owner = public_guest(run), run.guest("h5", run.green)
    cloud.backup()
    cloud.restore(1000)
    time.sleep(cloud.hold_down + 4)
    for name in order_of(cloud):
        replace(run, name, f"{cloud.project}/bin")
        if name in cloud.gateways:
            guests.release(ADDRESS)
            is_reused = wait_for(lambda it=owner: guests.claim(it, ADDRESS), cloud.hold_down + 9, 0.2)
            run.fact([49, 65], f"an address changes tenants after {name} was upgraded", is_reused, True)
            former, owner = owner, former
    calls = established(run, call_in(run, former))
    with store_outage(run), killed(run, *cloud.relays):
        restart(run, *cloud.gateways)
        resumes(run, [10, 65], "a restored and upgraded cloud's gateways restarted without the control plane", calls, 2)


@episode(70, hosts=7, programs=PREVIOUS)
def moves_during_upgrade(run):
    """Guests leave a host of the previous release: for an upgraded host, or just as either host is upgraded."""
    cloud, new = run.cloud, f"{run.cloud.project}/bin"
    for name in order_of(cloud):
        if name not in ("h4", "h6"):
            replace(run, name, new)

    def keep_their_connections(why, move):
        cast = [run.guest("h4") for _ in range(6)]
        series = established(run, [call_out(run, guest, "tcp")[0] for guest in cast])
        move(cast)
        run.expect([65], why, series, within=8)
        run.excuse(*series)

    def arrive_before_the_upgrade(cast):
        for guest in cast:
            run.guests.move(guest, "h6", "bound first")
        replace(run, "h6", new)

    def leave_during_the_upgrade(cast):
        with killed(run, "h4"):
            cloud.nodes["h4"].bin = new
            for guest, how in zip(cast, HOWS * 2, strict=True):
                run.guests.move(guest, "h5", how)

    for how in HOWS:
        keep_their_connections(f"a move to an upgraded host was {how}", lambda cast, it=how: [run.guests.move(guest, "h5", it) for guest in cast])
    keep_their_connections("a host was upgraded just after guests arrived", arrive_before_the_upgrade)
    keep_their_connections("guests left while their host was upgraded", leave_during_the_upgrade)
