"""Two or three at a time of the faults that other episodes play singly. No host loses a file, so no connection may be lost."""

import signal
import threading
import time

from cloud import Fault
from episodes import Wiretap
from linux import now, sh, spawn
from lives import hosts_agree
from run import RECOVERY_WITH_GAP, episode


class Mix:
    def __init__(self, run):
        self.run, self.cloud, self.dice = run, run.cloud, run.random
        self.kinds = [getattr(self, name) for name in sorted(vars(Mix)) if name.startswith("fault_")]
        self.spare = ["h4", "h5"]

    def play(self, seconds):
        run, dice, end = self.run, self.dice, now() + seconds
        run.load.begin_moves()
        while now() < end:
            self.taken, faults = set(), []
            for kind in dice.sample(self.kinds, dice.choice((2, 3, 3))):
                faults += kind()
                time.sleep(dice.choice((0, 0.3, 1)))
            time.sleep(dice.choice((2, 4, 7)))
            for fault in dice.sample(faults, len(faults)):
                fault.end()
                time.sleep(dice.choice((0, 0, 1)))
            run.store_recovers([17, 55], "After a combination of faults")
            run.expect([17, 21, 26], "a combination of faults is over, and no host has lost a file", within=20)
        run.load.end("move_guests")
        hosts_agree(run, self.cloud.hosts[:4])

    def pick(self, *groups, count=1):
        """Nodes that have no fault yet."""
        free = [name for group in groups for name in group if name not in self.taken and name not in ("h4", "h5")]
        self.taken.update(names := self.dice.sample(free, min(count, len(free))))
        return names

    def script(self, kind, name, do, undo, **details):
        fault = Fault(self.cloud, kind, name, lambda: sh(undo, name), **details)
        sh(do, name)
        return fault.took_hold()

    def drop(self, name, what, rule):
        """The judge takes it for a cut that may or may not hold."""
        fault = self.script("cut", name, f"nft 'table ip spoilt {{ chain out {{ type filter hook output priority 0; {rule} drop; }}; }}'",
                            "nft delete table ip spoilt", others=list(self.cloud.nodes), way=what)
        del fault.event["held"]
        return fault

    def repeat(self, kind, name, step, finish):
        over = threading.Event()

        def loop():
            while not over.is_set():
                step()

        def undo():
            over.set()
            thread.join()
            finish()

        fault, thread = Fault(self.cloud, kind, name, undo), spawn(loop)
        return fault

    def fault_half_dead_relays(self):
        rules = ("tcp sport 9697", "tcp sport 9697 meta length gt 150", "udp sport 9697")
        return [self.drop(name, rule := self.dice.choice(rules), f"ip daddr 10.0.4.0/23 {rule}") for name in self.pick(self.cloud.relays, count=2)]

    def fault_stale_relays(self):
        return [self.cloud.cut(name, self.cloud.stores) for name in self.pick(self.cloud.relays, count=self.dice.choice((1, 2, 3)))]

    def fault_no_relays(self):
        return [self.cloud.kill(name) for name in self.pick(self.cloud.relays, self.cloud.apis, count=5)]

    def fault_no_majority(self):
        return [self.dice.choice((self.cloud.kill, self.cloud.pause, self.cloud.cut, self.cloud.reboot))(name) for name in self.pick(self.cloud.stores, count=2)]

    def fault_lossy_link(self):
        return [self.drop(name, "for 30%", "numgen random mod 100 lt 30") for name in self.pick(self.cloud.agents, self.cloud.stores, count=2)]

    def fault_small_mtu(self):
        return [self.drop(name, "for long packets", "meta length gt 400") for name in self.pick(self.cloud.agents, self.cloud.stores)]

    def fault_slow_link(self):
        return [self.script("cut", name, "tc qdisc add dev eth0 root tbf rate 100kbit burst 4k latency 1s", "tc qdisc del dev eth0 root",
                            others=list(self.cloud.nodes), way="by a slow link") for name in self.pick(self.cloud.hosts)]

    def fault_full_config_disk(self):
        return [self.cloud.fill_disk(name) for name in self.pick(self.cloud.agents, count=2)]

    def fault_no_uplink(self):
        return [self.cloud.lose_uplink(name) for name in self.pick(self.cloud.gateways, count=self.dice.choice((1, 2)))]

    def fault_gateway_half_cut(self):
        return [self.cloud.cut(name, self.dice.sample(self.cloud.agents, 3), self.dice.choice(("both", "in", "out"))) for name in self.pick(self.cloud.gateways, count=2)]

    def fault_gateway_reboots(self):
        faults = [self.cloud.reboot(name, self.dice.choice(("intact", "old", "empty"))) for name in self.pick(self.cloud.gateways)]
        for fault in faults * self.dice.choice((0, 1)):
            fault.end()
        return faults

    def fault_hosts_apart(self):
        return [self.cloud.cut(name, self.cloud.hosts, self.dice.choice(("both", "in", "out"))) for name in self.pick(self.cloud.hosts)]

    def fault_host_unheard(self):
        return [self.cloud.cut(name, self.cloud.control) for name in self.pick(self.cloud.hosts, count=2)]

    def fault_stutter(self):
        def stutter(name):
            process = self.cloud.nodes[name].process

            def step():
                for number, pause in ((signal.SIGSTOP, 0.35), (signal.SIGCONT, 0.1)):
                    self.cloud._signal(process, number)
                    time.sleep(pause)

            return self.repeat("pause", name, step, lambda: None)

        return [stutter(name) for name in self.pick(self.cloud.hosts, self.cloud.relays, self.cloud.stores, count=2)]

    def fault_crash_loop(self):
        def crash(name):
            def step():
                self.cloud.stop(name)
                self.cloud.start(name)
                time.sleep(0.4)

            return self.repeat("kill", name, step, lambda: None)

        return [crash(name) for name in self.pick(self.cloud.hosts, self.cloud.relays, self.cloud.apis, self.cloud.stores)]

    def fault_agents_restart(self):
        for fault in [self.cloud.kill(name) for name in self.pick(self.cloud.agents, count=4)]:
            fault.end()
        return []

    def fault_retirement(self):
        """Which rotates every key at once."""
        if self.spare and self.cloud.command(f"retire {self.spare[-1]}", check=False).returncode == 0:
            self.cloud.stop(self.spare.pop())
        return []

    def fault_echo(self):
        """The underlay delivers a host's packets a second time, a second later."""
        def echo(name):
            def step():
                wiretap = Wiretap(name)
                time.sleep(1)
                Wiretap.send(wiretap.frames()[:150])

            self.run.record.add("replay", host=name, packets=150, when="in a combination of faults", rebooted=False)
            return self.repeat("echo", name, step, lambda: None)

        return [echo(self.dice.choice(self.cloud.hosts[:4]))] if self.run.seed % 2 else []  # a record with replays cannot show loops


@episode(130, key_lifetime=4)
def combined_faults(run):
    """Random combinations of half-dead, lossy and slow links, full disks, stutters, crash loops, outages and retirements, while guests move."""
    run.recovery = RECOVERY_WITH_GAP
    for name in run.cloud.gateways:
        run.cloud.snapshot(name)
    Mix(run).play(110)
