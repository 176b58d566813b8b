"""Works out from the pulses what was done to the machines. No plan is taken on trust."""

from collections import namedtuple
from itertools import combinations, pairwise

from checks.history import group
from layout import CONTROL
from record import Calm, Fault, Health, NoMajority, Placed, Pulse

HEALING_LIMIT = 30
CALM = 2
SILENT = 0.5
# Pulses show a fault's edges only this well. What must hold during one is judged inside them.
EDGE = 0.2
SAME_EPISODE = 8
CLOCK_STEP = 1

Span = namedtuple("Span", "start end")
Down = namedtuple("Down", "machine kind start end")
Cut = namedtuple("Cut", "sender receiver start end")
Step = namedtuple("Step", "machine offset start end")


def merged(spans, gap=0):
    result = []
    for span in sorted(spans, key=lambda span: span.start):
        if result and span.start <= result[-1].end + gap:
            result[-1] = Span(result[-1].start, max(result[-1].end, span.end))
        else:
            result.append(Span(span.start, span.end))
    return result


def _inside(spans):
    return [Span(s.start + EDGE, s.end - EDGE) for s in spans if s.end - s.start > 2 * EDGE]


class Timeline:
    def __init__(self, entries):
        self._entries = entries
        self.pulses = group(entries[Pulse], lambda pulse: pulse.machine)
        self.run = Span(entries[Health][0].start, entries[Health][-1].end)
        self.downs, self.cuts, self.steps = [], [], []
        for pulses in self.pulses.values():
            for before, after in pairwise(pulses):
                self._compare(before, after)
            for sender in self.pulses:
                self.cuts += self._cuts(sender, pulses)
        self.episodes = merged(self.downs + self.cuts, SAME_EPISODE)

    def _compare(self, before, after):
        span, offset = (before.time, after.time), after.clock - after.time
        if before.life != after.life:
            self.downs.append(Down(after.machine, after.after, *span))
        elif after.time - before.time > SILENT:
            self.downs.append(Down(after.machine, "pause", *span))
        if abs(offset - (before.clock - before.time)) > CLOCK_STEP:
            self.steps.append(Step(after.machine, round(offset), *span))

    def _cuts(self, sender, pulses):
        """A machine that has just started has heard nobody yet, which says nothing of before."""
        silent, started = [], {}
        for pulse, after in pairwise(pulses):
            born, silence = started.setdefault(pulse.life, pulse.time), pulse.silences[sender]
            if silence > SILENT:
                silent.append(Span(max(born, pulse.time - silence), after.time))
        return [Cut(sender, pulses[0].machine, *span) for span in merged(silent)]

    def _while(self, holds):
        """The spans in which `holds(linked)` is true, where `linked` tells who can talk."""
        edges = sorted({time for span in self.downs + self.cuts for time in span[-2:]})
        return merged(s for s in map(Span._make, pairwise(edges)) if holds(self._links(sum(s) / 2)))

    def _links(self, time):
        down = {d.machine for d in self.downs if d.start < time < d.end}
        cut = [{c.sender, c.receiver} for c in self.cuts if c.start < time < c.end]
        return lambda a, b: not {a, b} & down and {a, b} not in cut

    @staticmethod
    def _majority(linked):
        return {member for pair in combinations(CONTROL, 2) if linked(*pair) for member in pair}

    def outages(self):
        return _inside(self._while(lambda linked: not self._majority(linked)))

    def outvoted(self, machine):
        return _inside(self._while(lambda linked: machine not in self._majority(linked)))

    def cut_off(self, machine):
        """While there is a majority, and the machine can talk to none of it."""

        def holds(linked):
            majority = self._majority(linked)
            return majority and not any(linked(machine, member) for member in majority)

        return self._while(holds)

    def underlay_broken(self):
        """While an agents' machine is down, or cut from another."""
        edge = [machine for machine in self.pulses if machine not in CONTROL]
        return self._while(lambda linked: not all(linked(a, b) for a in edge for b in edge))

    def derived(self):
        """The entries that the checks expect."""
        outages = [NoMajority(*span) for span in self.outages()]
        return {NoMajority: outages, Fault: list(self._faults()), Calm: list(self._calms())}

    def _faults(self):
        for name, role, machine in self._entries[Placed]:
            is_agent = role in ("host", "gateway")
            for down in (down for down in self.downs if down.machine == machine):
                kind = down.kind
                if kind in ("power loss", "blank disk"):
                    kind = "blank disk" if is_agent else "kill"  # The witness is gone either way.
                yield Fault(kind, name, down.start, down.end)
            if is_agent:
                yield from (Fault("cut", name, *span) for span in self.cut_off(machine))

    def _calms(self):
        """After each episode the fleet must be well, with time to spare before the next."""
        starts = [episode.start for episode in self.episodes[1:]] + [self.run.end]
        for episode, following in zip(self.episodes, starts):
            limit = min(episode.end + HEALING_LIMIT, following - CALM)
            polls = (poll for poll in self._entries[Health] if poll.start > episode.end)
            well = next((poll.end for poll in polls if poll.well and poll.end < limit), None)
            yield Calm(episode.end, well or limit, (well or limit) + CALM, bool(well))
