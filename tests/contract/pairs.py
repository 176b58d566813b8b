"""A fixed list of paired faults, each of which outlasts the 3 s of promise 3, while guests move and stream bulk data."""

import contextlib
import os
import socket
import threading
import time

from cloud import OTHER_SERVER
from guests import hosts_since
from limits import APPLY_LIMIT, call, during, every_way, heals, killed, open_port, restart, resumes, steady
from linux import open_socket, sh, spawn
from run import RECOVERY_WITH_GAP, episode
from storms import Storm
from traffic import be_patient

BRIEF, LONG, CALM = 1.5, 4.5, 2
BLOCK, STALL = 16 << 10, 15


@contextlib.contextmanager
def bulk_streams(run, guests):
    """Each guest has four streams of random bytes echoed through NAT. None may stall, be reset, or carry a wrong byte."""
    listener, is_over, outcomes = open_socket("outside", socket.SOCK_STREAM), threading.Event(), []
    listener.bind((OTHER_SERVER, 7501))
    listener.listen()

    def echo(connection):
        with connection, contextlib.suppress(OSError):
            while block := connection.recv(BLOCK):
                connection.sendall(block)

    def accept():
        while True:
            spawn(echo, listener.accept()[0])

    def stream(guest):
        with open_socket(guest.ns, socket.SOCK_STREAM) as link, link.makefile("rb") as reader:
            be_patient(link)
            link.settimeout(STALL)
            link.connect(listener.getsockname())
            for _ in range(80):
                link.sendall(block := os.urandom(BLOCK))
                if reader.read(BLOCK) != block:
                    return "a wrong byte"
                is_over.wait(0.25)
            link.shutdown(socket.SHUT_WR)
            return "a wrong byte" if reader.read() else "whole"

    def keep_streaming(guest):
        while not is_over.is_set():
            try:
                outcomes.append(stream(guest))
            except OSError as error:
                outcomes.append(f"{guest.name}: {error!r}")

    spawn(accept)
    threads = [spawn(keep_streaming, guest) for guest in guests * 4]
    yield
    is_over.set()
    for thread in threads:
        thread.join()
    run.fact([12, 26], f"how {len(outcomes)} bulk streams ended", sorted(set(outcomes)), ["whole"])


def others_resume(run, lost):
    """The cloud heals, and so does each connection whose ends have had nothing to do with the `lost` hosts."""
    heals(run)
    series = run.traffic.select(lambda it: not it.short and lost.isdisjoint(hosts_since(it, it.opened)))
    resumes(run, [17, 21, 26], "another host has lost its disk", series, CALM)


@episode(360, hosts=4, gateways=2)
def paired_faults(run):
    """The seed draws the order and the victims. After each pair the cloud heals, every connection resumes, and a new rule applies."""
    cloud, dice, storm = run.cloud, run.random, Storm(run, [], disks=True)
    kill, pause, cut, one = cloud.kill, cloud.pause, cloud.cut, dice.choice
    stores, relays, apis, hosts, gateways = cloud.stores, cloud.relays, cloud.apis, cloud.hosts, cloud.gateways

    def hold(*faults, seconds=LONG):
        with during(*faults):
            time.sleep(seconds)

    def outage(*faults, seconds=LONG):
        """In its last 3 s, guests that stay put get an answer every 1.5 s on old connections and on new ones."""
        with during(*faults):
            time.sleep(seconds - 2 * BRIEF)
            run.expect([10, 27], "the store has no majority", settled, within=BRIEF, hold=BRIEF, wait=False)
            time.sleep(2 * BRIEF)

    def members():
        return sorted(stores, key=cloud.leader().__ne__)

    def host_killed_again_and_again():
        for host in [one(hosts)] * 6:
            restart(run, host)
            time.sleep(dice.uniform(0.01, 0.5))

    def host_restarts_in_outage():
        with killed(run, *members()[1:]):
            time.sleep(BRIEF)
            restart(run, one(hosts))
            outage()

    def forgetful_majority():
        leader, behind, forgetful = members()
        cloud.snapshot(forgetful)
        with during(cut(behind)):
            time.sleep(BRIEF)
            paused = pause(leader)
            cloud.reboot(forgetful, one(("old", "empty"))).end()
        with during(paused):
            run.fact([18, 55], "a member that lags and one that has forgotten save a write", run.writes_work(LONG), False)
            outage(seconds=2 * BRIEF)

    def lose_disks(disk):
        victims = [cloud.leader(), one(hosts), one(gateways)]
        for name in victims:
            cloud.snapshot(name)
        time.sleep(2 * BRIEF)
        hold(*(faults := [cloud.reboot(name, disk) for name in victims]), seconds=BRIEF)
        storm.losses.append(faults[1].event)

    plots = [
        lambda: hold(kill(cloud.leader()), kill(one(relays))),
        lambda: hold(pause(cloud.leader()), pause(one(gateways))),
        lambda: hold(cut(cloud.leader()), kill(one(apis))),
        lambda: hold(pause(one(relays)), pause(one(apis))),
        lambda: hold(cut(one(relays), stores), cut(one(apis), stores)),
        lambda: hold(cut(one(relays)), cut(one(gateways))),
        lambda: hold(*[cut(host, relays) for host in dice.sample(hosts, 3)]),
        lambda: hold(cut(one(gateways), relays), pause(one(hosts))),
        lambda: hold(cut(one(hosts)), kill(one(gateways))),
        lambda: hold(*map(kill, cloud.agents), seconds=BRIEF),
        lambda: outage(*[cut(member, stores) for member in members()[:2]], seconds=2 * LONG),
        lambda: outage(*map(kill, stores)),
        host_killed_again_and_again,
        host_restarts_in_outage,
        forgetful_majority,
    ]
    caller, callee, *others = [run.guest(host) for host in hosts]
    settled = []
    for guest, peer in ((caller, callee), others):
        settled += every_way(run, guest, peer, every=0.2)
        settled += [call(run, guest, target, "tcp", short=True, every=0.2)[0] for target in (peer, run.outside)]
    run.load.begin_moves()
    with bulk_streams(run, [run.guest(host, tenant) for host, tenant in zip(hosts, run.guests.tenants, strict=False)]):
        for plot in dice.sample(plots, len(plots)):
            plot()
            heals(run)
            calls = call(run, caller, callee, port=open_port(run, callee)[0])
            with (
                steady(run, [17, 21, 26], "the cloud has healed", run.traffic.select(lambda it: not it.short), CALM),
                steady(run, [3], "a new rule, after the cloud has healed", calls, APPLY_LIMIT),
            ):
                time.sleep(3.5)
            run.traffic.stop(*calls)
    run.recovery = RECOVERY_WITH_GAP
    for disk in ("old", "empty"):
        lose_disks(disk)
        others_resume(run, {loss["node"] for loss in storm.losses})
    run.load.end("move_guests")
    storm.replace_lost_connections()


@episode(40, gateways=2)
def disks_swapped_without_reboot(run):
    """A member, a host and a gateway restart on old and then on empty disks, while their rollback guards stay."""
    cloud, guest = run.cloud, run.guest("h4")
    run.recovery = RECOVERY_WITH_GAP
    run.excuse(*run.call_out(guest)[:3])
    for disk in ("old", "empty"):
        victims = [cloud.leader(), "h4", "g0"]
        for name in victims:
            cloud.snapshot(name)
        time.sleep(2 * BRIEF)
        with killed(run, *victims):
            for node in map(cloud.nodes.get, victims):
                # Without its log in the runtime folder, an agent reads the disk.
                sh(f"rm -rf {node.disk}/data {node.memory}/runtime/config.log")
                if disk == "old":
                    sh(f"cp -a --sparse=always {node.home}/old/data {node.disk}/")
            time.sleep(BRIEF)
        others_resume(run, {"h4"})
