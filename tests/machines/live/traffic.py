"""What the emulated VMs and the outside say to each other."""

import heapq
import itertools
import time
from collections import defaultdict

from record import BEAT, OUTSIDE, Closed, Flow

from .packets import ACK, MARK, RST, SYN, Packet, Tcp
from .tenants import OPEN_PORT
from .writers import FLOATING_ADDRESSES

# All call one server, so that a reused NAT port would collide.
OUTSIDE_SERVER, OUTSIDE_CALLER = "192.0.2.1", "192.0.2.2"
CLOSED_PORT = 7999
LONG_LIFE, SHORT_LIFE = (20, 60), 0.6
ANSWERED = ("inside", "nat", "floating")


class Conversation:
    """A client that speaks on every beat. Over TCP it repeats a segment until it is answered."""

    def __init__(self, flow, source, destination, tcp):
        self.flow, self.source, self.destination, self.tcp = flow, source, destination, tcp
        self.last_reply = None

    def call(self, tcp=None):
        return Packet(0, self.flow.id, False, self.source, self.destination, tcp or self.tcp)

    def hear(self, reply):
        if self.tcp and reply.tcp.ack > self.tcp.seq:
            self.tcp = Tcp(ACK, reply.tcp.ack, _next_seq(reply.tcp))


def _next_seq(tcp):
    return tcp.seq + (1 if tcp.flags & SYN else MARK.size)


def _reply_to(call):
    tcp = call.tcp and Tcp(call.tcp.flags | ACK, call.tcp.ack, _next_seq(call.tcp))
    return Packet(0, call.flow, True, call.destination, call.source, tcp)


class Traffic:
    """Runs activities: generators that yield how long to sleep."""

    def __init__(self, world, recorder, random, wires):
        self._world, self._recorder, self._random = world, recorder, random
        self._wires = wires
        self._conversations, self._due, self._order = [], [], itertools.count()
        self._ports = defaultdict(lambda: itertools.count(20000))

    def run(self):
        for tenant in self._world.tenants:
            self._populate(tenant)
        for address in FLOATING_ADDRESSES * 4:
            self._spawn(self._call_floating(None, address))
        while not self._world.stop.is_set():
            for receiver, packet in self._wires.receive(timeout=0.002):
                self._hear(receiver, packet)
            now = time.time()
            while self._due[0][0] <= now:
                activity = heapq.heappop(self._due)[2]
                if (pause := next(activity, None)) is not None:
                    self._spawn(activity, pause)

    def _populate(self, tenant):
        talkers = [vm for vm in tenant.vms if vm.part in ("fixed", "mover")]
        fixed = [vm for vm in talkers if vm.part == "fixed"]
        for vm in tenant.vms:
            self._spawn(self._stay_attached(vm))
        for vm in talkers:
            peers = [peer for peer in talkers if peer is not vm]
            for protocol, others in itertools.product(("tcp", "udp"), (peers, None)):
                self._spawn(self._converse(vm, protocol, others, LONG_LIFE))
            self._spawn(self._converse(vm, "tcp", peers, (SHORT_LIFE, 2)))
            self._spawn(
                self._converse(vm, self._random.choice(["tcp", "udp"]), None, (SHORT_LIFE, 2))
            )
        for vm, peer, address in zip(fixed, fixed[1:], FLOATING_ADDRESSES):
            self._spawn(self._call_floating(vm, address))
            self._spawn(self._follow_rules(tenant, vm, peer))
            self._spawn(self._trespass(vm, talkers))

    def _spawn(self, activity, pause=None):
        pause = self._random.uniform(0, BEAT) if pause is None else pause
        heapq.heappush(self._due, (time.time() + pause, next(self._order), activity))

    def _open(self, kind, protocol, vm, server, destination, flags=SYN):
        client = vm.name if vm else OUTSIDE
        source = vm.address if vm else OUTSIDE_CALLER, next(self._ports[client])
        ends = (f"{address}:{port}" for address, port in (source, destination))
        flow = Flow(len(self._conversations), kind, protocol, client, server, *ends, time.time())
        self._recorder.add(flow)
        tcp = Tcp(flags, self._random.getrandbits(30), 0) if protocol == "tcp" else None
        self._conversations.append(Conversation(flow, source, destination, tcp))
        return self._conversations[-1]

    def _talk(self, conversation, life):
        flow, until = conversation.flow, time.time() + life
        for beat in itertools.count():
            if time.time() > until:
                break
            self._wires.send(flow.client, conversation.call())
            # The outside repeats itself unasked, so it still knocks after a host has forgotten.
            if flow.kind == "nat" and conversation.last_reply and beat % 3 == 0:
                self._wires.send(OUTSIDE, conversation.last_reply)
            yield BEAT
        self._recorder.add(Closed(flow.id, time.time()))
        if conversation.tcp and flow.kind in ANSWERED:
            self._wires.send(flow.client, conversation.call(conversation.tcp._replace(flags=RST)))

    def _hear(self, receiver, packet):
        conversation = self._conversations[packet.flow]
        if packet.reply:
            conversation.hear(packet)
        elif receiver == OUTSIDE and packet.destination[0] != OUTSIDE_SERVER:
            pass  # A call to a floating IP that nobody holds just now.
        elif conversation.flow.kind in ANSWERED and not (packet.tcp and packet.tcp.flags & RST):
            conversation.last_reply = _reply_to(packet)
            self._wires.send(receiver, conversation.last_reply)

    def _stay_attached(self, vm):
        while True:
            self._wires.attach(vm)
            yield 2

    def _converse(self, vm, protocol, peers, lives):
        while True:
            if peers:
                peer = self._random.choice(peers)
                opened = self._open("inside", protocol, vm, peer.name, (peer.address, OPEN_PORT))
            else:
                opened = self._open("nat", protocol, vm, OUTSIDE, (OUTSIDE_SERVER, OPEN_PORT))
            yield from self._talk(opened, self._random.uniform(*lives))

    def _call_floating(self, vm, address):
        """Calls one address while it changes hands, from outside or from another tenant."""
        while True:
            opened = self._open("floating", "udp", vm, address, (address, OPEN_PORT))
            yield from self._talk(opened, self._random.uniform(1, 8))

    def _follow_rules(self, tenant, vm, peer):
        """Knocks at each port from before its rule is made until well after it is deleted."""
        known = None
        while True:
            if (port := self._world.rule_ports[tenant.number] + 1) != known:
                known = port
                opened = self._open("rule", "udp", vm, peer.name, (peer.address, port))
                self._spawn(self._talk(opened, life=16))
            yield BEAT

    def _trespass(self, vm, peers):
        """Tries a port that no rule opens, and an open one without a handshake."""
        attempts = [("udp", CLOSED_PORT, 0), ("tcp", CLOSED_PORT, SYN), ("tcp", OPEN_PORT, ACK)]
        for protocol, port, flags in itertools.cycle(attempts):
            peer = self._random.choice([peer for peer in peers if peer is not vm])
            opened = self._open("forbidden", protocol, vm, peer.name, (peer.address, port), flags)
            yield from self._talk(opened, SHORT_LIFE)
