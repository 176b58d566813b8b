"""Random faults between the steps of moves, with rollbacks and fall backs, and members that fail in random order."""

import contextlib
import time

from aftermaths import bind_where_it_runs
from limits import ADDRESS, OTHER_ADDRESS, call_out, during, every_way, heals, killed, series_of, steady, store_outage
from linux import now
from migrations import delete_binding
from run import episode
from segments import repeating

ROUNDS, FLOWS_KEPT, PACE = 7, 12, 0.2
HOSTS = ["h4", "h5", "h6", "h7"]


class MigrationStorm:
    def __init__(self, run, gateways_reboot=False, restores=False):
        self.run, self.cloud, self.guests, self.dice = run, run.cloud, run.guests, run.random
        self.gateways_reboot, self.restores = gateways_reboot, restores
        self.cast = [run.guest(host, tenant) for tenant in (run.red, run.green) for host in HOSTS[:3]]
        self.guests.take_over(self.cast[0], ADDRESS)
        self.guests.take_over(self.cast[3], OTHER_ADDRESS)
        run.applied()
        self.gateways, self.recent = ["g0", "g1"], {guest: [] for guest in self.cast}
        run.require(self.open_all())

    def open_all(self):
        peers = {it: next(p for p in self.cast[::-1] if p.tenant is it.tenant and p is not it) for it in self.cast}
        return [one for guest, peer in peers.items() for one in every_way(self.run, guest, peer, every=PACE)]

    def open_more(self):
        """Most of these flows end young, but some live to see several rounds. A boot ends them all."""
        with self.guests.lock:
            for guest, flows in self.recent.items():
                flows += call_out(self.run, guest, every=PACE)
                flows[-1].until = now() + 600
                if len(flows) > FLOWS_KEPT:
                    self.run.traffic.stop(flows.pop(hash(flows[-1].name) % (FLOWS_KEPT - 2)))

    def play(self):
        for number in range(ROUNDS):
            if self.gateways_reboot and number == ROUNDS // 2:
                self.cloud.join("g2")
                self.gateways.append("g2")
            with repeating(self.open_more, 0.4):
                self.round(number)
            self.judge()
        self.run.traffic.stop(*series_of(self.run, *self.cast))

    def round(self, number):
        run, cloud, dice = self.run, self.cloud, self.dice
        self.lost, self.moves, self.visited = set(), {}, {guest: {guest.host} for guest in self.cast}
        places = {guest: guest.host for guest in self.cast}
        if self.restores:
            cloud.backup(f"backup{number}")
        for guest in dice.sample(self.cast, 4):
            self.moves[guest] = guest.host, self.elsewhere(guest)
            self.guests.prepare(guest, self.moves[guest][1])
        for name in HOSTS:
            if dice.random() < 0.5:
                cloud.snapshot(name)
        time.sleep(dice.choice((0, 0.3, 1.5)))

        has_store = dice.random() < 0.5
        with contextlib.ExitStack() as control:
            if not has_store:
                control.enter_context(store_outage(run))
            if dice.random() < 0.25:
                control.enter_context(killed(run, *dice.sample(cloud.relays, dice.choice((1, 3)))))
            for _ in range(2):
                victims = dice.sample(HOSTS, dice.choice((1, 2))) + dice.sample(self.gateways, dice.choice((0, 1, 1, 2)))
                with during(*map(self.strike, victims)):
                    for guest in self.cast:
                        time.sleep(dice.uniform(0, 0.5))
                        if dice.random() < 0.5:
                            self.step(guest, has_store)
                time.sleep(dice.choice((0, 0.5, 2.5)))
        for guest in list(self.moves):
            self.settle(guest)
        heals(run)
        if self.restores:
            self.restore(number)
            self.lost |= {place for guest, place in places.items() if guest.host != place}

    def restore(self, number):
        """One agent is away meanwhile. Then the bindings are put right, as the guide says."""
        with during(cut := self.cloud.cut(self.dice.choice(HOSTS + self.gateways), self.cloud.relays)):
            self.cloud.restore(1000 + number, f"backup{number}")
            time.sleep(self.dice.choice((0, 2)))
            self.run.let_epoch_open([cut])
            for guest in self.cast:
                bind_where_it_runs(self.run, guest)
            time.sleep(2)
        heals(self.run)

    def switched_off(self):
        return {fault.event["node"] for fault in self.cloud.faults if fault.event["kind"] == "reboot"}

    def elsewhere(self, guest):
        host = self.dice.choice([host for host in HOSTS if host not in {guest.host} | self.switched_off()])
        self.visited[guest].add(host)
        return host

    def step(self, guest, has_store):
        move = self.moves.get(guest, ())
        if self.switched_off() & {guest.host, *move}:
            return
        if move and guest.host == move[0]:
            self.guests.add_device(guest, move[1])
            self.guests.switch_to(guest, move[1])
        elif has_store and move:
            self.settle(guest)
        elif has_store:
            self.guests.move(guest, self.elsewhere(guest), "bound first")

    def settle(self, guest):
        source, target = self.moves.pop(guest)
        if guest.host == target and self.dice.random() < 0.7:
            self.guests.activate(guest, target)
            return self.guests._remove_device(guest, source)
        delete_binding(self.run, guest, target)
        if guest.host == target:
            can_fall_back = source in guest.runs and guest.runs[source] is guest.running.parent
            (self.guests.switch_to if can_fall_back and self.dice.random() < 0.5 else self.guests.resume_on)(guest, source)
        self.guests._remove_device(guest, target)

    def strike(self, name):
        cloud, dice = self.cloud, self.dice
        kinds = ["pause", "cut", "cut", "cut"] + ["kill", "reboot", "reboot"] * (name in HOSTS or self.gateways_reboot)
        kind = dice.choice(kinds + ["lose_state"] * 2 * (name in HOSTS))
        if kind in ("reboot", "lose_state"):
            self.lost.add(name)
        if kind == "cut":
            return cloud.cut(name, cloud.relays + dice.choice(([], cloud.hosts, cloud.agents)))
        if kind == "reboot":
            return cloud.reboot(name, dice.choice(["intact", "intact", "empty"] + ["old"] * (name in HOSTS)))
        return getattr(cloud, kind)(name)

    def judge(self):
        run = self.run
        forgotten = [guest for guest, hosts in self.visited.items() if hosts & self.lost]
        run.traffic.stop(*[one for one in series_of(run, *forgotten) if one.long_tcp])
        time.sleep(1)
        old, fresh = series_of(run, *self.cast), self.open_all()
        with (
            steady(run, [17, 21, 26], "old connections, after faults amid moves", self.due(old), 3),
            steady(run, [17], "new connections, after faults amid moves", self.due(fresh), 3),
        ):
            time.sleep(4.5)
        has_enough = sum(one.long_tcp for one in old) > 30
        run.traffic.stop(*[one for one in fresh if one.protocol == "udp" or has_enough])

    def due(self, series):
        """While a gateway's record has a gap, UDP to the outside may have to wait for 193 s."""
        may_wait = self.gateways_reboot or self.restores
        return [it for it in series if not (may_wait and it.protocol == "udp" and self.run.outside in (it.source, it.target))]


@episode(150, hosts=8, gateways=2)
def migration_storm(run):
    """Up to four agents at once are paused or cut off, and hosts also die, reboot or lose their state. The store and relays may be down."""
    MigrationStorm(run).play()


@episode(150, hosts=8, later=("g2",))
def migration_storm_with_gateways(run):
    """The same, but gateways die and reboot too, and one joins."""
    MigrationStorm(run, gateways_reboot=True).play()


@episode(180, hosts=8, gateways=2, hold_down=2)
def migration_storm_with_restores(run):
    """The same as the first, but each round ends with a restore."""
    MigrationStorm(run, restores=True).play()


@episode(90, hosts=4)
def members_in_turn(run):
    """Members die, reboot and are cut off in random order. One may come back with an old or empty disk, so most are always current."""
    cloud, dice = run.cloud, run.random
    for _ in range(4):
        forgetful, away = dice.choice(cloud.stores), {}
        for member in dice.choices(cloud.stores, k=10):
            if member in away:
                away.pop(member).end()
            else:
                if member == forgetful and dice.random() < 0.5:
                    cloud.snapshot(member)
                disk = dice.choice(("intact", "empty", "old", "old")) if member == forgetful else "intact"
                fail, *how = dice.choice(((cloud.kill,), (cloud.cut, cloud.stores), (cloud.reboot, disk), (cloud.reboot, disk)))
                away[member] = fail(member, *how)
            time.sleep(dice.choice((0, 0.3, 1.2, 3)))
        cloud.heal()
        heals(run)
        run.fact([17, 54, 55], "writes resume within 1 s of the cloud's healing", run.writes_work(1), True)
