"""Real sockets that send numbered messages and echo them. One thread runs and records them all."""

import heapq
import itertools
import queue
import selectors
import socket
import struct
import threading
import time
from contextlib import suppress

from live.wires import RECEIVE_BUFFER, SO_RCVBUFFORCE
from record import Arrival, Failure, Message, Probe, Sighting

MAGIC = b"a probe!"
MESSAGE = struct.Struct("!8sII?3x")
IP_TRANSPARENT = 19
ETH_P_IP = 0x0800
BATCH = 64


def _text(address):
    return f"{address[0]}:{address[1]}"


class Client:
    """One probe. Over TCP it waits for each echo before it sends again."""

    def __init__(self, entry, owner, sock, destination, every):
        self.entry, self.id, self.owner, self.socket = entry, entry.id, owner, sock
        self.destination, self.every = destination, every
        self.paused = self.stopped = self.waiting = False
        self.answered = threading.Event()
        self.seen_as = self.server_socket = None
        self.numbers = itertools.count()


class Probes:
    def __init__(self, recorder):
        self._recorder, self._selector = recorder, selectors.DefaultSelector()
        self._clients, self._ids, self._sighted = {}, itertools.count(), set()
        self._due, self._new, self._finished = [], queue.SimpleQueue(), False
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def finish(self):
        self._finished = True
        self._thread.join()

    def watch(self, guest):
        wire = guest.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
        self._listen(wire, self._sight, guest)

    def serve(self, owner, address, port):
        sock = owner.socket(socket.AF_INET, socket.SOCK_DGRAM)
        sock.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER)
        sock.bind((address, port))
        self._listen(sock, self._read_datagram, owner)
        listener = owner.socket()
        listener.bind((address, port))
        listener.listen(1024)
        self._listen(listener, self._accept, owner)

    def open(self, protocol, owner, server, destination, every=0.05, source=None, like=None):
        """`server` is who should get it. With `like`, it shares that probe's socket."""
        sock = like.socket if like else self._socket(protocol, owner, source)
        client = self.declare(protocol, owner, server, destination, sock, every)
        if protocol == "tcp":
            sock.connect_ex(destination)
            self._listen(sock, self._read_stream, owner, destination, bytearray(), client)
        elif not like:
            self._listen(sock, self._read_datagram, owner)
        self._new.put(client)
        return client

    def declare(self, protocol, owner, server, destination, sock=None, every=None):
        """A probe whose packets the caller may make by hand, around `message`."""
        entry = Probe(next(self._ids), protocol, owner.name, server.name, _text(destination))
        self._recorder.add(entry)
        self._clients[entry.id] = Client(entry, owner, sock, destination, every)
        return self._clients[entry.id]

    def message(self, client, reply=False):
        number = next(client.numbers)
        self._recorder.add(Message(client.id, number, reply, time.time()))
        return MESSAGE.pack(MAGIC, client.id, number, reply)

    def push(self, client):
        """The server speaks unasked, to where it last heard the client from."""
        data = self.message(client, reply=True)
        with suppress(OSError):
            client.server_socket.sendto(data, client.seen_as)

    def stop_all(self, owner):
        for client in list(self._clients.values()):
            if owner.name in (client.entry.client, client.entry.server):
                # Another guest's UDP may go on calling, and be answered after the next boot.
                client.stopped |= client.owner is owner or client.entry.protocol == "tcp"

    def _socket(self, protocol, owner, source):
        kind = socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM
        sock = owner.socket(socket.AF_INET, kind | socket.SOCK_NONBLOCK)
        if source:
            sock.setsockopt(socket.SOL_IP, IP_TRANSPARENT, 1)  # Any address will do.
            sock.bind(source)
        return sock

    def _listen(self, sock, *handler):
        sock.setblocking(False)
        self._selector.register(sock, selectors.EVENT_READ, handler)

    def _run(self):
        while not self._finished:
            for key, _ in self._selector.select(0.005):
                handler, *arguments = key.data
                with suppress(BlockingIOError):
                    for _ in range(BATCH):
                        handler(key.fileobj, *arguments)
            now = time.time()
            while not self._new.empty():
                heapq.heappush(self._due, (now, self._new.get().id))
            while self._due and self._due[0][0] <= now:
                client = self._clients[heapq.heappop(self._due)[1]]
                if not client.stopped:
                    self._send(client)
                    heapq.heappush(self._due, (now + client.every, client.id))

    def _send(self, client):
        if client.paused or client.waiting:
            return
        with suppress(OSError):  # A datagram is lost, or a connection is not open yet.
            if client.entry.protocol == "tcp":
                client.socket.getpeername()
                client.socket.send(self.message(client))
                client.waiting = True
            else:
                client.socket.sendto(self.message(client), client.destination)

    def _sight(self, wire, guest):
        try:
            packet, (device, *_, sender) = wire.recvfrom(2048)
        except OSError:
            raise BlockingIOError from None
        if device == "lo" or (device == "kept" and sender.hex(":") == guest.mac):
            return  # The guest's own packet, which its kernel has quoted or its bridge has flooded.
        at = packet.find(MAGIC)
        if 0 <= at <= len(packet) - MESSAGE.size:
            probe = MESSAGE.unpack_from(packet, at)[1]
            if (probe, guest.name) not in self._sighted:
                self._sighted.add((probe, guest.name))
                self._recorder.add(Sighting(probe, guest.name, time.time()))

    def _read_datagram(self, sock, owner):
        data, source = sock.recvfrom(2048)
        if echo := self._hear(data, sock, owner, source):
            with suppress(OSError):
                sock.sendto(echo, source)

    def _accept(self, listener, owner):
        sock, source = listener.accept()
        self._listen(sock, self._read_stream, owner, source, bytearray(), None)

    def _read_stream(self, sock, owner, source, pending, client):
        try:
            data = sock.recv(MESSAGE.size - len(pending))
            if not data:
                raise ConnectionAbortedError("closed by the peer")
            pending += data
            if len(pending) == MESSAGE.size:
                sock.send(self._hear(bytes(pending), sock, owner, source) or b"")
                pending.clear()
        except BlockingIOError:
            raise
        except OSError as error:
            if client and not client.stopped:
                client.stopped = True
                self._recorder.add(Failure(client.id, repr(error), time.time()))
            self._selector.unregister(sock)
            raise BlockingIOError from None

    def _hear(self, data, sock, owner, source):
        """Records a message, and returns its echo if it needs one."""
        if len(data) != MESSAGE.size or not data.startswith(MAGIC):
            self._recorder.add(Arrival(None, data.hex(), False, owner.name, _text(source), 0))
            return None
        _, probe, number, reply = MESSAGE.unpack(data)
        self._recorder.add(Arrival(probe, number, reply, owner.name, _text(source), time.time()))
        client = self._clients[probe]
        if reply:
            client.waiting = False
            client.answered.set()
            return None
        client.seen_as, client.server_socket = source, sock
        return MESSAGE.pack(MAGIC, probe, number, True)
