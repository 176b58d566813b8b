"""The VMs' and the outside's sockets. Every marked packet that crosses one is recorded."""

import itertools
import select
import socket
import struct
import time
import uuid
from contextlib import suppress

from layout import FIRST_VM_PORT, endpoint
from record import OUTSIDE, Got, Sent

from . import packets

IPV4 = 0x0800
PORT_ID, ETHERNET_HEADER = 16, 14
SO_RCVBUFFORCE, RECEIVE_BUFFER = 33, 8 << 20
BATCH = 2000
WAY_TO_EVERYWHERE = bytes(8)
BOOTED, HAS_LIFE, FROM = 1, 4, 8


class Run:
    """An emulated VM's time on one host. It sends no frame until that host knows how it began."""

    def __init__(self, port, host, last):
        self.host, self.number, self.is_known = host, last.number + 1 if last else 1, False
        self.life = last.life if last else int.from_bytes(port[-2:], "big") + 1
        self._port = port
        self._parent = last and (last if last.is_known else last._parent)

    def header(self, flags=0):
        return self._port + struct.pack("!7xBII", HAS_LIFE | flags, self.number, self.life)

    def attach(self):
        if self.is_known:
            return self.header()
        if not self._parent:
            return self.header(BOOTED)
        return self.header(FROM) + struct.pack("!I", self._parent.number) + self._parent.host.encode()


def _mac(text):
    return bytes.fromhex(text.replace(":", ""))


def _text(address):
    return f"{address[0]}:{address[1]}"


class Wires:
    def __init__(self, world, recorder, random):
        self._world, self._recorder, self._random = world, recorder, random
        self._numbers = itertools.count(1)
        self._vms = {vm.name: vm for vm in world.vms}
        self._ids = {vm.name: uuid.UUID(vm.port).bytes for vm in self._vms.values()}
        self._names = {port: name for name, port in self._ids.items()}
        self._neighbours = {(vm.tenant, vm.address): vm for vm in self._vms.values()}
        self._hosts = {n.name: endpoint(n.addresses["vm"]) for n in world.cluster.of("host")}
        self._host_names = {address: name for name, address in self._hosts.items()}
        self._runs = {}
        self._inside, self._outside = self._plug_in()

    def _plug_in(self):
        here, gateways = self._world.cluster.machines[-1], self._world.cluster.of("gateway")
        ports = range(FIRST_VM_PORT, FIRST_VM_PORT + 1 + len(gateways))
        inside, *outside = (open_wire(socket.AF_INET, (here, port)) for port in ports)
        for wire, gateway in zip(outside, gateways):
            wire.connect(endpoint(gateway.addresses["outside"]))
        return inside, outside

    def attach(self, vm):
        """Listens for the VM on every host, so that a delivery on the wrong one is seen too."""
        run = self._run_of(vm)
        with suppress(OSError):
            for host, address in self._hosts.items():
                self._inside.sendto(run.attach() if host == run.host else self._ids[vm.name], address)
        for wire in self._outside:
            with suppress(OSError):
                wire.send(WAY_TO_EVERYWHERE)

    def _run_of(self, vm):
        run, host = self._runs.get(vm.name), self._world.host_of(vm)
        if not run or run.host != host:
            self._runs[vm.name] = Run(self._ids[vm.name], host, run)
        return self._runs[vm.name]

    def send(self, sender, packet):
        packet = packet._replace(id=next(self._numbers))
        ends = _text(packet.source), _text(packet.destination)
        self._recorder.add(Sent(packet.id, time.time(), packet.flow, packet.reply, sender, *ends))
        try:
            if sender == OUTSIDE:
                self._random.choice(self._outside).send(packets.encode(packet))
            else:
                self._send_frame(self._vms[sender], packet)
        except OSError:
            pass  # Its gateway is dead, or its queue is full: a loss like any other.

    def _send_frame(self, vm, packet):
        peer = self._neighbours.get((vm.tenant, packet.destination[0]))
        next_hop = peer.mac if peer and peer.router_mac == vm.router_mac else vm.router_mac
        run = self._run_of(vm)
        frame = _mac(next_hop) + _mac(vm.mac) + IPV4.to_bytes(2, "big") + packets.encode(packet)
        datagram = run.header() + frame if run.is_known else run.attach()
        self._inside.sendto(datagram, self._hosts[run.host])

    def receive(self, timeout):
        """Yields (receiver, packet) for all that has arrived."""
        for wire in select.select([self._inside, *self._outside], [], [], timeout)[0]:
            for data, origin in _drain(wire):
                if wire is self._inside:
                    receiver, agent = self._names[data[:PORT_ID]], self._host_names[origin]
                    if len(data) == PORT_ID and agent == self._runs[receiver].host:
                        self._runs[receiver].is_known = True
                    data = data[PORT_ID + ETHERNET_HEADER :]
                else:
                    receiver, agent = OUTSIDE, origin[0]
                if decoded := packets.decode(data):
                    packet, intact = decoded
                    ends = _text(packet.source), _text(packet.destination)
                    self._recorder.add(Got(packet.id, time.time(), receiver, agent, *ends, intact))
                    yield receiver, packet


def open_wire(family, address):
    wire = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER)
    wire.bind(address)
    return wire


def _drain(wire):
    """Takes a bounded batch, so that one busy wire cannot keep the clients from sending."""
    try:
        for _ in range(BATCH):
            yield wire.recvfrom(2048)
    except (BlockingIOError, ConnectionRefusedError):
        return
