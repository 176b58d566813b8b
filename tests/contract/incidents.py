"""Directed episodes for the kinds of request and fault that were behind known bugs."""

import os
import shutil
import time

from cloud import Fault, is_release_0_2_0
from guests import make_router
from linux import Incomplete, now, sh, wait_for
from run import RECOVERY_WITH_GAP, episode

FAILED_STARTS = 250  # more than a UDP flow's life has seconds
PREVIOUS = os.environ.get("MG_PREVIOUS")


def refuses_writes(run, what):
    time.sleep(8)
    run.fact([18, 55], f"a write is saved {what}", bool(run.load.write_entry(1, run.api.call)), False)


def forget(cloud):
    """Relays and API servers restart, and so cannot tell that the store has gone back."""
    for fault in [cloud.kill(name) for name in cloud.relays + cloud.apis]:
        fault.end()


@episode(80, hosts=4)
def old_disk_after_changed_majority(run):
    """B's disk is copied while C is down. Later B and C save writes without A. C stops, B comes back on the copy, and A returns."""
    cloud = run.cloud
    for in_place in (False, True):
        a, b, c = run.random.sample(cloud.stores, 3)
        away = cloud.kill(c)
        run.writes_work(10)
        time.sleep(3)
        cloud.snapshot(b)
        cut = cloud.cut(a)
        away.end()
        run.fact([54], "writes resume within 20 s of a majority's return", run.writes_work(20), True)
        time.sleep(2)
        dead, rolled_back = cloud.kill(c), cloud.reboot(b, "intact" if in_place else "old")
        if in_place:  # as a tool that keeps folders and their inodes would do it
            rolled_back.event["disk"] = "old"
            time.sleep(0.5)
            sh(f"cp -a --sparse=always {cloud.nodes[b].home}/old/data/. {cloud.nodes[b].disk}/data/")
        rolled_back.end()
        time.sleep(2)
        cut.end()
        forget(cloud)
        refuses_writes(run, "by a member that was cut off and one on an old disk")
        dead.end()
        run.store_recovers([17, 55], "After a member came back on an old disk")


@episode(50, hosts=4, stores=5)
def two_old_disks_of_five(run):
    """Saved writes are on three members of five. One of those dies, and the other two come back without them."""
    cloud = run.cloud
    holder, *others = run.random.sample(cloud.stores, 5)
    for name in others[:2]:
        cloud.snapshot(name)
    behind = [cloud.kill(name) for name in others[2:]]
    run.fact([54], "writes go on within 10 s when two members of five die", run.writes_work(10), True)
    time.sleep(2)
    dead = cloud.kill(holder)
    for fault in [cloud.reboot(name, "old") for name in others[:2]] + behind:
        fault.end()
    forget(cloud)
    refuses_writes(run, "by two members that lag and two on old disks")
    dead.end()
    run.store_recovers([17, 55], "After two members came back on old disks")


@episode(50, hosts=4)
def reboot_beside_dead_member(run):
    """One member has been dead for a while, and the other two reboot. They must wait, say so, and lose nothing."""
    cloud = run.cloud
    dead = cloud.kill("s0")
    run.writes_work(10)
    time.sleep(8)
    for fault in [cloud.reboot(name) for name in ("s1", "s2")]:
        fault.end()
    run.fact([18, 56], "two members that have rebooted start without the third, which may have what they have lost", run.writes_work(20), False)
    for name in ("s1", "s2"):
        status, text = cloud.health(name)
        run.fact([17, 56], f"{name} waits, and its /healthz names the way out", [status, "force-start" in text], [503, True])
    run.expect([10], "the store waits for a dead member")
    dead.end()
    run.store_recovers([17, 56], "After the dead member returned")


@episode(60)
def crash_loop(run):
    """With its files intact, an agent fails to start again and again: first it lacks its certificate, then it is killed as it starts."""
    cloud = run.cloud
    guest, keys = run.guest("h4"), f"{cloud.nodes['h4'].home}/keys"
    series = [one for _ in range(4) for one in run.call_out(guest)]
    time.sleep(2)
    down = cloud.kill("h4")
    shutil.move(keys, f"{keys}.away")
    for _ in range(FAILED_STARTS):
        cloud.launch("h4").wait(10)
        time.sleep(0.05)
    shutil.move(f"{keys}.away", keys)
    down.end()
    run.expect([5, 6, 77], f"an agent ran again after {FAILED_STARTS} failed starts", series, within=5)
    run.load.end("pass_address_round")  # the judge takes g0 for dead, but it may confirm a release in its short lives
    for name in ("h4", "g0"):
        down = cloud.kill(name)
        for _ in range(60):
            process = cloud.launch(name)
            time.sleep(run.random.uniform(0, 0.15))
            process.kill()
            process.wait()
        down.end()
        run.expect([5, 6, 66, 77], f"{name} ran again after it was killed in 60 starts", series, within=5)


@episode(55, hosts=4)
def half_dead_relays(run):
    """Relays answer probes but serve no stream, or pass no long packet, or serve streams but answer no probe."""
    cloud = run.cloud

    def spoil(relay, what, rule):
        fault = Fault(cloud, "cut", relay, lambda: sh("nft delete table ip spoilt", relay), others=cloud.agents, way=what)
        sh("nft -f -", relay, stdin=f"table ip spoilt {{ chain out {{ type filter hook output priority 0; ip daddr 10.0.4.0/23 {rule} drop; }}; }}\n")
        return fault.took_hold()

    for what, rule in (("for TCP", "tcp sport 9697"), ("for long packets", "tcp sport 9697 meta length > 150"), ("for UDP", "udp sport 9697")):
        first = cloud.relay_of("h0")
        faults = [spoil(first, what, rule)]
        run.expect([28], f"a relay is cut off {what}", hold=6)
        faults.append(spoil(run.random.choice([relay for relay in cloud.relays if relay != first]), what, rule))
        cloud.kill("h1").end()
        time.sleep(7)
        if what != "for UDP":
            run.fact([60], f"h0 uses a relay that is cut off {what}", cloud.relay_of("h0") in [fault.event["node"] for fault in faults], False)
        cloud.heal()


@episode(45)
def bound_again_while_running(run):
    """Guests never leave their device, while the store has them elsewhere, or nowhere, and then back."""
    api, guests = run.api, run.guests
    raced, strayed, unbound = cast = [run.guest("h4") for _ in range(3)]
    series = {guest: run.call_out(guest) for guest in cast}
    run.recovery = RECOVERY_WITH_GAP
    guests.prepare(raced, "h5")
    time.sleep(1.5)
    api.must("PUT", f"/ports/{raced.port}/bindings/h5/activate", op="activate", key=raced.name, host="h5")
    guests.call_off(raced, "h5")
    guests.bind(strayed, "h5")
    api.must("PUT", f"/ports/{unbound.port}", {"port": {"binding:host_id": ""}})
    time.sleep(2)
    api.must("PUT", f"/ports/{raced.port}/bindings/h4/activate", op="activate", key=raced.name, host="h4")
    for guest in (strayed, unbound):
        guests.bind(guest, "h4")
    for guest, why in ((raced, "a rollback lost the race with an activation"), (strayed, "a port was bound elsewhere by mistake")):
        run.expect([17, 21], f"{why}, and the guest was bound again where it runs", series[guest], within=10)
    run.expect([], "a running guest's port was unbound, and bound again", series[unbound], within=10)
    run.excuse(*[one for guest in cast for one in series[guest] if one.long_tcp])


@episode(65)
def two_routers(run):
    """A subnet has two routers with gateways. Guests lie idle and then need NAT in an outage, and a host loses its flows."""
    api, cloud, traffic, red = run.api, run.cloud, run.traffic, run.red
    red.routers.append(router := make_router(api, "red", run.guests.public))
    port = api.create("red", "port", network_id=red.networks[0], fixed_ips=[{"ip_address": "192.168.0.254"}])["id"]
    api.must("PUT", f"/routers/{router}/add_router_interface", {"port_id": port}, "red")
    run.guests.note_router_addresses()
    idle, busy = [run.guest("h4") for _ in range(4)], [run.guest("h5") for _ in range(2)]
    for guest in idle[1:] + busy[1:]:
        sh("ip route replace default via 192.168.0.254", guest.ns)

    def connect():
        return [traffic.start(guest, run.outside, "tcp", every=1) for guest in busy for _ in range(30)]

    def translations(series):
        return {flow.seen_as for one in series for flow in one.flows if flow.seen_as}

    run.require(lost := connect())
    run.excuse(*lost)
    cloud.lose_state("h5").end()
    run.expect([78], "a host lost the flows of guests behind two routers", new := connect(), within=8)
    run.fact([7, 16, 74], "new connections that got the public port of one that its server still has open", len(translations(lost) & translations(new)), 0)
    time.sleep(25)
    run.lose_majority()
    time.sleep(12)
    run.expect([10, 27, 76], "idle guests behind two routers call out in an outage",
               [traffic.start(guest, run.outside, protocol, short=True) for guest in idle for protocol in ("udp", "tcp")])


@episode(100, hosts=9)
def moves_never_ended(run):
    """Nova neither activates a prepared move nor calls it off. Later the guest goes back, moves on, or is evacuated."""
    cloud, guests, traffic = run.cloud, run.guests, run.traffic
    peer = run.load.teams[0][0]

    def leave_for(host):
        guest = run.guest("h4")
        series = run.call_out(guest) + [traffic.start(peer, guest, short=True)]
        guests.prepare(guest, host)
        time.sleep(1.5)
        guests.switch_to(guest, host)
        run.require(series)
        return guest, series

    def judge(promises, why, series, **limits):
        run.expect(promises, why, series, **limits)
        run.excuse(*series)

    guest, series = leave_for("h5")
    crash = cloud.reboot("h5")
    guests.switch_to(guest, "h4")
    new = [one for one in series if one.short]
    run.expect([], "a move's destination crashed, and the guest resumed on its source", new, within=15)
    crash.end()
    judge([17], "a move's destination crashed and is back, the guest runs on its source, and nobody ends the move", new, within=20)
    run.excuse(*series)

    onward, series = leave_for("h6")
    evacuated, _ = leave_for("h7")
    for guest in (onward, evacuated):
        guests._remove_device(guest, "h4")
    run.expect([80], "a move is never activated", series, hold=15)
    if run.api.insist("POST", f"/ports/{onward.port}/bindings", {"binding": {"host": "h8"}}, op="prepare", key=onward.name, host="h8").ok:
        guests.add_device(onward, "h8")
        run.expect([17, 80], "a move was never activated, and the next is being prepared", series, hold=3)
        guests.resume_on(onward, "h8")
        guests.activate(onward, "h8")
    judge([17, 21, 80], "a move was never activated, and the guest has moved on", series, within=10)

    crash = cloud.reboot("h7")
    guests.bind(evacuated, "h4")
    guests.boot(evacuated, "h4")
    crash.end()
    judge([17], "a move was never activated, its host died, and the guest was booted where it had been",
          traffic.select(lambda one: evacuated in (one.source, one.target)), within=15)


def rolling_upgrade(run):
    """The previous release is upgraded in the guide's order while guests move, and then rolled back."""
    cloud = run.cloud
    run.load.begin_moves()
    order = sorted(cloud.stores, key=cloud.leader().__eq__) + cloud.relays + cloud.apis + cloud.gateways + cloud.hosts
    for what, programs, names in (("upgraded", f"{cloud.project}/bin", order), ("rolled back", PREVIOUS, order[::-1])):
        cloud.bin = programs
        for name in names:
            loses_table = is_release_0_2_0(programs) and name in cloud.hosts
            began = now()
            down = cloud.kill(name)
            cloud.nodes[name].bin = programs
            down.end()
            well = wait_for(lambda: cloud.healthy(name), 30)
            run.fact([65], f"{name} is healthy within 30 s of being {what}", well, True)
            if not well:
                raise Incomplete(f"{name} did not come back")
            if loses_table:
                # Release 0.2.0 treats a later flow table as lost. That ends the TCP of guests that are there, or are moving.
                def is_there(end):
                    visits = getattr(end, "visits", [])
                    return getattr(end, "host", None) == name or any(
                        host == name and later > began - 2 for (_, host), (later, _) in zip(visits, visits[1:] + [(now(), None)]))

                lost = run.traffic.select(lambda one: one.long_tcp and (is_there(one.source) or is_there(one.target)))
                run.excuse(*lost)
                run.require([run.traffic.again(one) for one in lost])
            run.expect([65], f"{name} was {what}", within=8, hold=1)


def faults_during_upgrade(run):
    """All but h4 are upgraded. A guest there loses its flows, and moves to an upgraded host and back."""
    cloud = run.cloud
    guest = run.guest("h4")
    series = run.call_out(guest)
    cloud.bin = f"{cloud.project}/bin"
    for name in sorted(cloud.stores, key=cloud.leader().__eq__) + cloud.relays + cloud.apis + cloud.gateways + [it for it in cloud.hosts if it != "h4"]:
        down = cloud.kill(name)
        cloud.nodes[name].bin = cloud.bin
        down.end()
        if not wait_for(lambda: cloud.healthy(name), 30):
            raise Incomplete(f"{name} did not come back")
        run.expect([65], f"{name} was upgraded", series, within=8)
    for host in ("h5", "h4"):
        run.guests.move(guest, host, "prepared")
        run.expect([65, 80], f"a guest moved to {host}, between two releases", series, hold=2)
    for what in ("empty", "folder"):
        cloud.lose_state("h4", what).end()
        run.excuse(*[one for one in series if one.long_tcp])
        run.expect([22, 65], f"a host of the previous release lost its flows ({what})", [one for one in series if one.required], within=6, hold=2)


if PREVIOUS:
    episode(60, programs=PREVIOUS)(faults_during_upgrade)
    episode(110, hosts=4, key_lifetime=4, programs=PREVIOUS)(rolling_upgrade)
