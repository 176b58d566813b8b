"""Reboots and lost state, at the documents' own limits."""

import shutil
import time

from limits import (
    ADDRESS,
    STORE_STARTS,
    barred,
    call,
    call_in,
    call_out,
    during,
    established,
    heals,
    killed,
    open_port,
    reboot,
    resumes,
    series_of,
    steady,
    store_outage,
)
from linux import Incomplete, now, wait_for
from migrations import prepare
from run import episode
from traffic import DNS_PORT


def new_udp(run, guest):
    """A query's socket, and one with a fixed port, as WireGuard or SIP has."""
    return call_out(run, guest, port=DNS_PORT) + call_out(run, guest, source_port=5182)


def active_since(run, guest):
    run.guests.wait_until_active(guest)
    return now()


@episode(55, hosts=7, gateways=2)
def host_loses_state(run):
    """A guest boots after a reboot, and away from a dead host. Another runs on through lost state, and leaves a silent host."""
    cloud, guests = run.cloud, run.guests
    guest, survivor = run.guest("h4"), run.guest("h5")
    established(run, new_udp(run, guest) + call_out(run, guest, "tcp"))
    streams = established(run, call_out(run, survivor, count=10))

    def works(why):
        resumes(run, [48, 78], f"the port is ACTIVE {why}", series_of(run, guest), 1, active_since(run, guest))

    with during(cloud.reboot("h4")):
        time.sleep(4)  # a port keeps its status for 3 s
    works("after a reboot")
    with during(cloud.reboot("h4")):
        guests.bind(guest, "h6")
        guests.boot(guest, "h6")
        works("away from a dead host")

    with during(cloud.lose_state("h5")):
        time.sleep(4)
    since = active_since(run, survivor)
    resumes(run, [48, 78], "a running guest's host has lost its run folder", streams + new_udp(run, survivor), 1, since)

    prepare(run, survivor, "h4")
    streams += established(run, call_out(run, survivor, count=10))
    with killed(run, "h5"):
        guests.resume_on(survivor, "h4")
        guests.activate(survivor, "h4")
        resumes(run, [83], "a guest has moved from a silent host", streams + call_out(run, survivor, port=DNS_PORT), 1)


@episode(55)
def nat_at_boot(run):
    """A guest boots on a host that is in service: after a reboot, after an evacuation, and without the store and a gateway."""
    cloud, guests, guest = run.cloud, run.guests, run.guest("h4")

    def boots(host, why):
        run.traffic.stop(*series_of(run, guest))
        if not wait_for(lambda: cloud.healthy(host), 10):
            raise Incomplete(f"{host} is not in service")
        guests.boot(guest, host)
        series = call_out(run, guest, "udp icmp", every=0.02) + call_out(run, guest, "tcp", short=True)
        resumes(run, [79], f"a guest has just booted {why}", series, 0.45)

    boots("h4", "on its own host")
    reboot(run, "h4")
    boots("h4", "after its host's reboot")
    cloud.kill("g0")
    time.sleep(2)
    with during(cloud.reboot("h4")):
        guests.bind(guest, "h5")
        run.applied()
        boots("h5", "away from a dead host, beside a dead gateway")
    with store_outage(run):
        boots("h5", "without the store, beside a dead gateway")
        for disk in ("intact", "empty"):
            reboot(run, "h5", disk=disk)
            boots("h5", f"without the store, beside a dead gateway, after a reboot on an {disk} disk")


@episode(70, gateways=2)
def saved_guest(run):
    """A guest is saved over its host's reboot, as libvirt-guests does, while a gateway is slow. Then its agent cannot start for 20 s."""
    cloud, guest = run.cloud, run.guest("h4")
    run.guests.share_saved = 1
    for gateway in cloud.gateways * 2:
        streams = established(run, call_out(run, guest, count=5))
        with during(cloud.pause(gateway)):
            reboot(run, "h4")
            time.sleep(0.7)
        resumes(run, [78], "a guest was saved over its host's reboot", streams, 2)
    keys = f"{cloud.nodes['h4'].home}/keys"
    for tries in (200, 0):
        with killed(run, "h4"):
            shutil.move(keys, f"{keys}.away")
            for number in range(200):
                if number < tries:
                    cloud.launch("h4").wait(10)
                time.sleep(0.1)  # the shipped unit's RestartSec
            shutil.move(f"{keys}.away", keys)
        resumes(run, [5, 77], f"an agent ran again after 20 s and {tries} failed starts", streams, 3)


@episode(75, gateways=2)
def reboot_in_outage(run):
    """A host, all gateways, or both reboot without the store, on each kind of disk. Beside a dead relay they must wait."""
    cloud = run.cloud
    guest, peer = run.guest("h4"), run.guest("h5")
    run.guests.take_over(guest, ADDRESS)
    port, rule = open_port(run, guest)
    time.sleep(1)
    cloud.snapshot("h4")
    run.api.must("DELETE", rule)
    sheltered = run.guest("h4")
    others = established(run, call_out(run, peer, "udp tcp"))
    calls = call(run, peer, guest) + call(run, guest, peer, "tcp") + call_in(run, guest)
    established(run, calls + new_udp(run, sheltered) + call_out(run, sheltered, "tcp"))
    time.sleep(1)

    def reboots(*names, disk="intact"):
        since = reboot(run, *names, disk=disk)
        why = f"{', '.join(names)} rebooted without the store, on an {disk} disk"
        resumes(run, [62], why, series_of(run, guest, sheltered) + others, 2, since)

    with (
        store_outage(run),
        barred(run, [16, 19], peer, guest, port=port),
        barred(run, [16, 19], run.outside, guest, ip=ADDRESS, port=port),
    ):
        for disk in ("intact", "old", "empty"):
            reboots("h4", disk=disk)
        reboots(*cloud.gateways)
        reboots("h4", *cloud.gateways)
        with killed(run, "r0"):
            reboot(run, "h4", *cloud.gateways)
            calls = [(peer, guest, None), (guest, peer, None), (run.outside, guest, ADDRESS)]
            run.agents_wait(["h4", *cloud.gateways], "which has rebooted beside a dead relay", calls)
    resumes(run, [62, 88], "the store is back", series_of(run, guest, sheltered) + others, STORE_STARTS + 2)


@episode(45, hosts=7, gateways=2)
def backlogs(run):
    """A rule waits behind 2,000 new ports while the relays are down. Then a rebooted host catches up amid elections."""
    api, cloud = run.api, run.cloud
    cast = [run.guest(host) for host in ("h4", "h5", "h6")]
    network = api.create("red", "network")["id"]
    api.create("red", "subnet", network_id=network, cidr="10.2.0.0/16", ip_version=4)

    def ring(port):
        for guest in cast[1:]:
            run.traffic.serve(guest, port)
        return [call(run, a, b, port=port)[0] for a, b in zip(cast, cast[1:] + cast[:1], strict=True)]

    with killed(run, *cloud.relays):
        for _ in range(20):
            api.must("POST", "/ports?fields=id", {"ports": [{"network_id": network, "binding:host_id": "h4"}] * 100})
        port, _ = open_port(run, cast[0])
    resumes(run, [3, 23], "the relays are back, and a rule is behind 2,000 new ports", calls := ring(port), 3)
    run.traffic.stop(*calls)

    with during(cloud.reboot("h4")):
        port, _ = open_port(run, cast[0])
    run.traffic.serve(cast[0], port)
    with steady(run, [23, 62], "a rebooted host catches up amid elections", ring(port), 3):
        for _ in range(4):
            with during(cloud.pause(cloud.leader())):
                time.sleep(1.5)


def members_stay_dead(run, count):
    """A rebooted disk may be old, and a dead member may hold what it has lost. So it must wait."""
    cloud = run.cloud
    members = run.random.sample(cloud.stores, len(cloud.stores))

    def writes_resume(when):
        began = now()
        run.fact([54, 56], f"a write is saved within 5 s {when}", run.writes_work(5) and now() - began <= 5, True)

    for rebooted in (members[-1:], members[-2:-1], members[count:]):
        with during(*map(cloud.reboot, members[:count])):
            writes_resume("of a minority's death")
            time.sleep(7)
            reboot(run, *rebooted)
            time.sleep(3)
            for name in rebooted:
                status, text = cloud.health(name)
                advice = f"meshgate force-start --member {cloud.nodes[name].ip}" in text
                run.fact([18, 56], f"{name} waits beside a dead member, and says how to go on", [status, advice], [503, True])
        writes_resume("of the dead members' return")
        heals(run)


@episode(65, hosts=4)
def dead_member(run):
    """One member is dead while each of the others reboots, and then both."""
    members_stay_dead(run, 1)


@episode(65, hosts=4, stores=5)
def two_dead_members(run):
    """The same for two of five."""
    members_stay_dead(run, 2)
