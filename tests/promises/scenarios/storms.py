"""Seeded combinations of faults and moves, while every guest keeps opening connections.

The rules that always hold are judged throughout. After each round, all must work again that the
documents do not excuse.
"""

import threading
import time
from contextlib import ExitStack, contextmanager

from live.faults import together
from live.sandbox import SCRATCH

from .lab import scenario

ROUNDS = 7
NEW_FLOW_EVERY, FLOWS_KEPT, PACE = 0.4, 12, 0.2


class Storm:
    def __init__(self, lab, gateways_restart=False, restores=False):
        self.lab, self.random = lab, lab.random
        self._gateways_restart, self._restores = gateways_restart, restores
        self.guests, self._lost, self._lock = [], set(), threading.Lock()
        for tenant in (lab.tenant("a"), lab.tenant("b")):
            self.guests += [tenant.boot(host) for host in lab.hosts[:3]]
            tenant.vms[0].claim()
        time.sleep(1)
        self._off, self._visited = set(), {}
        self._probes = {guest: [] for guest in self.guests}
        self._lasting = [probe for guest in self.guests for probe in self._open_all(guest)]
        lab.established(*self._lasting)
        threading.Thread(target=self._keep_opening, daemon=True).start()

    def _open_all(self, guest):
        lab, peer = self.lab, next(vm for vm in guest.tenant.vms[::-1] if vm is not guest)
        probes = []
        for protocol in ("udp", "tcp"):
            probes += [lab.call(guest, peer, protocol, every=PACE)]
            probes += [lab.call_out(guest, protocol, every=PACE)]
            probes += [lab.call_in(guest, protocol, every=PACE)] if guest.floating else []
        return probes

    def _keep_opening(self):
        while not self.lab.stop.wait(NEW_FLOW_EVERY):
            with self._lock:
                for guest, probes in self._probes.items():
                    if guest.machine in self._off:
                        continue
                    probes.append(self.lab.call_out(guest, every=PACE))
                    # Most end young, but some live to see several rounds.
                    if len(probes) > FLOWS_KEPT:
                        probes.pop(probes[-1].id % (FLOWS_KEPT - 2)).stopped = True

    def play(self):
        for number in range(ROUNDS):
            if self._gateways_restart and number == ROUNDS // 2:
                self.lab.gateways.append(self.lab.cloud.add_agent("gateway"))
                self.lab.note("a gateway joins")
            self._round(number)
        self.lab.stop.set()

    def _round(self, number):
        lab, random = self.lab, self.random
        self._lost = set()
        moves, places = {}, {guest: guest.machine for guest in self.guests}
        self._visited = {guest.name: {guest.machine} for guest in self.guests}
        if self._restores:
            lab.cloud.on_store(f"backup {SCRATCH}/backup-{number}")
        for guest in random.sample(self.guests, 4):
            moves[guest] = guest.machine, self._elsewhere(guest)
            guest.prepare(moves[guest][1])
            self._visited[guest.name].add(moves[guest][1])
        for agent in lab.hosts + lab.gateways:
            if random.random() < 0.5:
                agent.copy_disk()
        time.sleep(random.choice([0, 0.3, 1.5]))

        outage = random.random() < 0.5
        with ExitStack() as control:
            if outage:
                control.enter_context(lab.store_outage())
            if random.random() < 0.25:
                control.enter_context(lab.killed(*random.sample(lab.relays, random.choice([1, 2]))))
            for _ in range(2):
                victims = random.sample(lab.hosts, random.choice([1, 2]))
                victims += random.sample(lab.gateways, random.choice([0, 1, 1, 2]))
                with together([self._fault(victim) for victim in victims]):
                    for guest in self.guests:
                        time.sleep(random.uniform(0, 0.5))
                        if random.random() < 0.5:
                            self._move(guest, moves, outage)
                time.sleep(random.choice([0, 0.5, 2.5]))
        for guest, (source, target) in moves.items():
            self._settle(guest, source, target)
        lab.heal()
        if self._restores:
            self._restore(number, places)
        self._judge()

    def _restore(self, number, places):
        """One agent is away meanwhile. Then the bindings are put right, as the guide says."""
        lab = self.lab
        away = self.random.choice(lab.hosts + lab.gateways)
        with ExitStack() as cut:
            cut.enter_context(lab.cut(away, "relay"))
            lab.restore(SCRATCH / f"backup-{number}", epoch=1000 + number)
            time.sleep(self.random.choice([0, 2]))
            if away.role == "gateway":  # The epoch waits for it.
                cut.close()
            for guest, place in places.items():
                if guest.machine is not place:
                    guest.bind(guest.machine)
                    self._lost.add(place)
            time.sleep(2)
        lab.heal()

    def _elsewhere(self, guest):
        return self.random.choice(
            [host for host in self.lab.hosts if host not in (guest.machine, *self._off)]
        )

    def _move(self, guest, moves, outage):
        if self._off & {guest.machine, *moves.get(guest, ())}:
            pass
        elif guest in moves and guest.machine is moves[guest][0]:
            guest.resume_on(moves[guest][1])
        elif outage:
            pass
        elif guest in moves:
            self._settle(guest, *moves.pop(guest))
        else:
            target = self._elsewhere(guest)
            self._visited[guest.name].add(target)
            guest.bind(target)
            guest.resume_on(target)

    def _settle(self, guest, source, target):
        if guest.machine is target and self.random.random() < 0.7:
            guest.activate(target)
            guest.unbind(source)
        else:
            guest.unbind(target)
            if guest.machine is target:
                falls_back = guest.can_fall_back(source) and self.random.random() < 0.5
                (guest.fall_back_to if falls_back else guest.resume_on)(source)

    def _fault(self, agent):
        lab = self.lab
        faults = [
            lambda: lab.paused(agent),
            lambda: lab.cut(agent, "relay"),
            lambda: lab.cut(agent, "relay", "host"),
            lambda: lab.cut(agent, "relay", "host", "gateway"),
        ]
        if agent.role == "host" or self._gateways_restart:
            faults += [lambda: lab.killed(agent), *[lambda: self._power_cut(agent)] * 2]
        if agent.role == "host":
            faults += [lambda: self._lose_state(agent)] * 2
        return self.random.choice(faults)()

    @contextmanager
    def _power_cut(self, agent):
        disks = ["intact", "intact", "empty"] + ["old"] * (
            agent.role == "host" and agent.has_copy()
        )
        with self._lock:
            self._off.add(agent)
        with self.lab.powered_off(agent, disk=self.random.choice(disks)):
            yield
        self._off.remove(agent)
        self._lost.add(agent)

    @contextmanager
    def _lose_state(self, host):
        with self.lab.state_lost(host):
            yield
        self._lost.add(host)

    def _judge(self):
        lab = self.lab
        forgotten = {name for name, hosts in self._visited.items() if hosts & self._lost}
        for probe in self._lasting:
            if probe.entry.protocol == "tcp" and forgotten & {
                probe.entry.client,
                probe.entry.server,
            }:
                probe.stopped = True
        self._lasting = [probe for probe in self._lasting if not probe.stopped]
        time.sleep(1)
        with self._lock:
            fresh = [probe for guest in self.guests for probe in self._open_all(guest)]
            recent = [probe for probes in self._probes.values() for probe in probes]
            recent = [probe for probe in recent if not probe.stopped]
            with (
                lab.expecting("old connections resume", self._due(self._lasting + recent), 3),
                lab.expecting("new connections open", self._due(fresh), 3),
            ):
                time.sleep(4.5)
        for probe in fresh:
            probe.stopped = probe.entry.protocol == "udp" or len(self._lasting) > 40
        self._lasting += fresh

    def _due(self, probes):
        """While a gateway is new, UDP to the outside may have to wait for 193 s."""
        if not (self._gateways_restart or self._restores):
            return probes
        return [p for p in probes if p.entry.protocol == "tcp" or "outside" not in p.entry]


@scenario(150, hosts=4)
def storm_of_hosts(lab):
    Storm(lab).play()


@scenario(150, hosts=4)
def storm_of_hosts_and_gateways(lab):
    Storm(lab, gateways_restart=True).play()


@scenario(150, hosts=4, api_flags="--hold-down-ms 2000")
def storm_of_restores(lab):
    Storm(lab, restores=True).play()


@scenario(90)
def storm_of_members(lab):
    """Members die, reboot and are cut off in turn, for long enough to be noted as absent.

    One of them may come back with an old or empty disk, so most disks are always current.
    """
    random = lab.random
    for _ in range(4):
        forgetful, away = random.choice(lab.members), {}
        for _ in range(10):
            member = random.choice(lab.members)
            if member in away:
                away.pop(member).close()
            else:
                if member is forgetful and random.random() < 0.5:
                    member.copy_disk()
                disks = ["intact", "empty"] + ["old"] * 2 * member.has_copy()
                disk = random.choice(disks) if member is forgetful else "intact"
                faults = [lab.killed(member), lab.cut(member, "store")]
                faults += [lab.powered_off(member, disk=disk)] * 2
                away[member] = ExitStack()
                away[member].enter_context(random.choice(faults))
            time.sleep(random.choice([0, 0.3, 1.2, 3]))
        for fault in away.values():
            fault.close()
        lab.heal()
        lab.expect("writes resume once all members are back", [None], 1)
