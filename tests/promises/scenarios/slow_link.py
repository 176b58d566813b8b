"""A way to the relays that holds back what they stream, as a link with a full buffer does."""

import queue
import socket
import threading
import time
from contextlib import suppress

ADDRESS = "10.99.0.1"
RELAY_PORT = 9697


def _spawn(work, *args):
    def run():
        with suppress(OSError):
            work(*args)

    threading.Thread(target=run, daemon=True).start()


class SlowLink:
    """Restarts the agents so that they follow this relay through it. It changes no byte."""

    def __init__(self, lab, relay, agents):
        self.delay, self._relay = 0, (relay.address, RELAY_PORT)
        _spawn(self._accept, socket.create_server((ADDRESS, RELAY_PORT)))
        probes = socket.socket(type=socket.SOCK_DGRAM)
        probes.bind((ADDRESS, RELAY_PORT))
        _spawn(self._pass_probes, probes)
        for agent in agents:
            words = agent.command.split()
            words[words.index("--relays") + 1] = f"{ADDRESS}:{RELAY_PORT}"
            agent.command = " ".join(words)
        lab.restart(*agents)
        lab.heal()

    def fill(self, seconds):
        """So slowly that no agent finds its relay silent."""
        while self.delay < seconds:
            self.delay += 0.02
            time.sleep(0.1)

    def _accept(self, listener):
        while True:
            agent, relay = listener.accept()[0], socket.create_connection(self._relay)
            for source, sink, is_slow in [(agent, relay, False), (relay, agent, True)]:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                waiting = queue.SimpleQueue()
                _spawn(self._read, source, waiting)
                _spawn(self._write, sink, waiting, is_slow)

    def _read(self, source, waiting):
        while data := source.recv(65536):
            waiting.put((time.monotonic(), data))
        waiting.put((time.monotonic(), b""))

    def _write(self, sink, waiting, is_slow):
        while True:
            came, data = waiting.get()
            while is_slow and time.monotonic() < came + self.delay:
                time.sleep(0.002)
            if not data:
                return sink.shutdown(socket.SHUT_WR)
            sink.sendall(data)

    def _pass_probes(self, probes):
        while True:
            data, agent = probes.recvfrom(2048)
            with socket.socket(type=socket.SOCK_DGRAM) as onward, suppress(OSError):
                onward.settimeout(0.05)
                onward.sendto(data, self._relay)
                probes.sendto(onward.recv(2048), agent)
