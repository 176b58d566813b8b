"""Live migrations of Linux guests, with the store or one of the hosts away."""

import os
import time

from .lab import scenario
from .slow_link import SlowLink


def _connections(lab, guest, peer):
    probes = []
    for protocol in ("udp", "tcp"):
        probes += [lab.call(guest, peer, protocol), lab.call(peer, guest, protocol)]
        probes += [lab.call_out(guest, protocol)]
        probes += [lab.call_in(guest, protocol)] if guest.floating else []
    return probes


@scenario(45)
def migration_in_outage(lab):
    tenant, (old, new, third) = lab.tenant("a"), lab.hosts
    *movers, peer = tenant.boot(old), tenant.boot(old), tenant.boot(third)
    movers[0].claim()
    time.sleep(1)
    probes = lab.established(*(p for guest in movers for p in _connections(lab, guest, peer)))
    for guest in movers:
        guest.prepare(new)
    with lab.store_outage():
        with lab.expecting("a prepared move completes without the store", probes, 0.5):
            for guest in movers:
                guest.resume_on(new)
                guest.unplug(old)
            time.sleep(3)
        fresh = [probe for guest in movers for probe in _connections(lab, guest, peer)]
        lab.expect("the moved guest opens new connections", fresh, 0.5)
        probes += fresh
        lab.restart(*lab.hosts, *lab.gateways)
        lab.expect("the move outlasts a restart of every agent", probes, 2)
    lab.heal()
    with lab.expecting("recording the move interrupts nothing", probes, 0.5):
        for guest in movers:
            guest.activate(new)
            guest.unbind(old)
        time.sleep(2)


@scenario(35)
def rollback(lab):
    tenant, (old, new, third) = lab.tenant("a"), lab.hosts
    guest, peer = tenant.boot(old), tenant.boot(third)
    probes = lab.established(*_connections(lab, guest, peer))
    with lab.expecting("a move that is called off loses nothing", probes, 0.4):
        guest.prepare(new)
        time.sleep(1.5)
        with lab.powered_off(new):
            guest.unbind(new)
            time.sleep(2)
    lab.heal()

    guest.prepare(new)
    time.sleep(1.5)
    guest.resume_on(new)
    fresh = _connections(lab, guest, peer)
    lab.expect("a move needs no activation", probes + fresh, 0.5)
    guest.resume_on(old)
    guest.unbind(new)
    lab.expect("a migration back brings the connections opened meanwhile", probes + fresh, 1)

    guest.prepare(new)
    time.sleep(1.5)
    guest.resume_on(new)
    probes += fresh + lab.established(lab.call_out(guest))
    with lab.killed(new):
        guest.fall_back_to(old)
        guest.unbind(new)
        lab.expect("a fall back keeps every connection without the other host", probes, 1)


@scenario(30)
def there_and_back(lab):
    """A guest leaves a host that hears only the gateways, and returns with new UDP flows."""
    tenant, (home, away, _) = lab.tenant("a"), lab.hosts
    guest = tenant.boot(home)
    probes = lab.established(lab.call_out(guest))
    with lab.cut(home, "relay", "host"):
        guest.bind(away)
        guest.resume_on(away)
        probes[0].paused = True
        give_up = time.time() + 45
        while not (trial := lab.call_out(guest, every=60)).answered.wait(1):
            if time.time() > give_up:
                raise TimeoutError("the guest has no UDP on its new host")
        trial.stopped = True
        probes = lab.established(*(lab.call_out(guest) for _ in range(10)))
        guest.bind(home)
        guest.resume_on(home)
        time.sleep(4)
    lab.expect("its flows go on once the host is back in touch", probes, 3)


@scenario(30)
def all_forget(lab):
    """Neither their host nor a gateway knows the guests' flows, which must wait. Then they move."""
    tenant, (first, second, third) = lab.tenant("a"), lab.hosts
    guests = [tenant.boot(first) for _ in range(2)]
    lab.established(*(lab.call_out(guest) for guest in guests for _ in range(5)))
    with lab.state_lost(first), lab.powered_off(*lab.gateways):
        pass
    time.sleep(5)
    for host in (second, third):
        guests[0].bind(host)
        guests[0].resume_on(host)
        guests[1].prepare(host)
        time.sleep(1.5)
        guests[1].resume_on(host)
        guests[1].activate(host)
        time.sleep(1)
    lab.expect("their new TCP works", [lab.call_out(guest, "tcp") for guest in guests], 1)


@scenario(25)
def all_forget_after_a_clock_jump(lab):
    """No test may set the clock, so this dates the gateways' notes of their last boot back instead."""
    host = lab.hosts[0]
    guest = lab.tenant("a").boot(host)
    lab.established(*(lab.call_out(guest) for _ in range(5)))
    with lab.state_lost(host), lab.killed(*lab.gateways):
        for gateway in lab.gateways:
            gateway.lose_memory(uptime=3600)
            os.utime(gateway.disk / "last.boot", (0, 0))
    time.sleep(5)
    lab.expect("its new TCP works", [lab.call_out(guest, "tcp")], 1)


@scenario(35)
def announcement_in_outage(lab):
    """A guest that has not moved sends RARPs, when neither a relay nor every gateway can help it."""
    tenant, (first, second, third) = lab.tenant("a"), lab.hosts
    guests, peer = [tenant.boot(first), tenant.boot(second)], tenant.boot(third)
    connections = [lab.established(*_connections(lab, guest, peer)) for guest in guests]
    time.sleep(2)

    def announces(claim, guest, probes):
        with lab.expecting(claim, probes, 0.5):
            for _ in range(2):
                guest.announce()
                time.sleep(2)
        lab.expect(f"{claim}, and new connections open", _connections(lab, guest, peer), 0.5)

    lab.reboot(lab.gateways[0])  # It now has a gap in its record of translations.
    lab.heal()
    with lab.store_outage():
        announces("a RARP stops nothing after a gateway's reboot", guests[0], connections[0])
        with lab.powered_off(lab.gateways[1]):
            time.sleep(2)
            announces("a RARP stops nothing while a gateway is dead", guests[1], connections[1])


@scenario(40)
def rebuilt_then_moved(lab):
    """A dead host's guests boot elsewhere while a gateway is dead. Later they migrate, unharmed."""
    tenant, (dead, second, third) = lab.tenant("a"), lab.hosts
    prepared, rebound = guests = [tenant.boot(dead) for _ in range(2)]
    lab.established(*(lab.call_out(guest) for guest in guests))
    with lab.powered_off(dead, lab.gateways[0]):
        time.sleep(2)
        for guest in guests:
            guest.bind(second)
            guest.power_on(second)
            guest.wait_until_active()
        streams = lab.established(*(lab.call_out(guest) for guest in guests))
        time.sleep(7)
        prepared.prepare(third)
        time.sleep(1.5)
        with lab.expecting("a rebuilt guest keeps its UDP in its next migration", streams, 1):
            prepared.resume_on(third)
            prepared.activate(third)
            prepared.unbind(second)
            rebound.bind(third)
            rebound.resume_on(third)
            for guest in guests:
                guest.unplug(second)
            time.sleep(2)
        fresh = [lab.call_out(guest, protocol) for guest in guests for protocol in ("udp", "tcp")]
        lab.expect("a rebuilt guest opens new connections after its next migration", fresh, 0.5)


@scenario(25)
def caller_restarts_after_move(lab):
    """The store has yet to record a move, and the old host is off. The guest only ever answers."""
    tenant, (old, new, third) = lab.tenant("a"), lab.hosts
    guest, caller = tenant.boot(old), tenant.boot(third)
    probes = lab.established(lab.call(caller, guest), lab.call(caller, guest, "tcp"))
    guest.prepare(new)
    with lab.store_outage():
        with lab.expecting("a prepared move completes without the store", probes, 0.5):
            guest.resume_on(new)
            guest.unplug(old)
            time.sleep(2)
        with lab.powered_off(old):
            # A segment that the guest sent again would show the restarted agent where it is.
            for probe in probes:
                probe.paused = True
            time.sleep(1)
            lab.restart(third)
            for probe in probes:
                probe.paused = False
            lab.expect("a caller's flows outlast its agent's restart", probes, 2)
            fresh = [lab.call(caller, guest, protocol) for protocol in ("udp", "tcp")]
            lab.expect("the caller opens new connections too", fresh, 0.5)
    guest.activate(new)
    guest.unbind(old)


@scenario(30)
def move_to_wiped_host(lab):
    """The new host has lost its disk and memory, and reaches a relay only after the move."""
    tenant, (old, new, third) = lab.tenant("a"), lab.hosts
    guest, peer = tenant.boot(old), tenant.boot(third)
    probes = lab.established(*_connections(lab, guest, peer))
    with lab.cut(new, "relay"):
        lab.reboot(new, disk="empty")
        time.sleep(3)
        guest.bind(new)
        guest.resume_on(new)
        time.sleep(1)
    lab.expect("a move to a host that has lost its state keeps every connection", probes, 3)


def _back_to_an_island(lab, is_slow):
    """A guest is rebuilt elsewhere and migrates back. Its host and one gateway have heard of neither."""
    tenant, (home, away, third), (near, far) = lab.tenant("a"), lab.hosts, lab.gateways
    link = SlowLink(lab, lab.relays[0], [home, near])
    guest = tenant.boot(home)
    lab.established(lab.call_out(guest))
    time.sleep(2)
    if is_slow:
        link.fill(5)
    else:
        link.delay = 60
    mainland = [away, third, far]
    with home.cut(mainland), near.cut(mainland):
        lab.cloud.border.force([far])
        guest.power_off()
        guest.bind(away)
        guest.power_on(away)
        guest.ask_for_lease()
        probes = lab.established(*(lab.call_out(guest) for _ in range(5)))
        guest.bind(home)
        guest.resume_on(home)
        time.sleep(3)
    link.delay = 0
    lab.cloud.border.force(None)
    lab.expect("its flows go on once the host is back in touch", probes, 5)


@scenario(60)
def back_over_a_slow_link(lab):
    """The island's config comes 5 s late."""
    _back_to_an_island(lab, is_slow=True)


@scenario(35)
def back_over_a_stalled_link(lab):
    """The island's config does not come at all."""
    _back_to_an_island(lab, is_slow=False)


@scenario(25)
def bound_again_while_running(lab):
    """A rollback comes after the activation, and deletes the active binding. The guest never left."""
    tenant, (old, new, _) = lab.tenant("a"), lab.hosts
    guest = tenant.boot(old)
    lab.established(*(lab.call_out(guest) for _ in range(5)))
    guest.prepare(new)
    guest.activate(new)
    guest.unbind(new)
    guest.unplug(new)
    time.sleep(2)
    guest.activate(old)
    time.sleep(3)


@scenario(20)
def unbound_while_running(lab):
    """The port has no binding at all for a while. The guest never left."""
    host = lab.hosts[0]
    guest = lab.tenant("a").boot(host)
    probes = lab.established(lab.call_out(guest), lab.call_out(guest, "tcp"))
    guest.unbind(host)
    time.sleep(1)
    guest.bind(host)
    probes += [lab.call_out(guest), lab.call_out(guest, "tcp")]
    lab.expect("a guest that is bound again keeps its connections and opens new ones", probes, 3)


def _run_folder_lost(lab, disk):
    """The machine and its guest run on. The gateways reboot, so nobody knows the guest's flows."""
    tenant, host = lab.tenant("a"), lab.hosts[0]
    host.copy_disk()
    lab.reboot(host)
    lab.heal()
    guest = tenant.boot(host)
    lab.established(*(lab.call_out(guest) for _ in range(5)))
    with lab.state_lost(host), lab.powered_off(*lab.gateways):
        if disk != "intact":
            host.replace_disk(disk)
    time.sleep(5)


@scenario(30)
def run_folder_lost_with_old_disk(lab):
    """Its config disk is from before the machine's last boot."""
    _run_folder_lost(lab, "old")


@scenario(30)
def run_folder_lost_with_intact_disk(lab):
    _run_folder_lost(lab, "intact")


def _down_for_a_while(lab, is_retried):
    """The agent's certificate is missing for half a minute. Its state is intact."""
    tenant, host = lab.tenant("a"), lab.hosts[0]
    guest = tenant.boot(host)
    probes = lab.established(*(lab.call_out(guest) for _ in range(5)))
    time.sleep(2)
    credentials, away = host.folder / "credentials", host.folder / "away"
    with lab.killed(host):
        credentials.rename(away)
        for _ in range(200):
            if is_retried:
                host.start()
                while host.exit_code() is None:
                    time.sleep(0.005)
            time.sleep(0.1)  # The shipped unit's RestartSec.
        away.rename(credentials)
    lab.expect("connections go on after a restart", probes, 3)


@scenario(45)
def crash_loop(lab):
    _down_for_a_while(lab, is_retried=True)


@scenario(40)
def down_without_retries(lab):
    _down_for_a_while(lab, is_retried=False)
