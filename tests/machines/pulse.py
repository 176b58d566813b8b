"""Machines tell each other that they are there, so the record shows each fault as it happened."""

import json
import math
import select
import socket
import time
import uuid
from contextlib import suppress

from record import Pulse, Tick

PERIOD = 0.05


def _bind(address):
    wire = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    wire.bind(address)
    return wire


def _hear(wire, seconds):
    until = time.monotonic() + seconds
    while (left := until - time.monotonic()) > 0:
        if select.select([wire], [], [], left)[0]:
            yield json.loads(wire.recv(4096))


def beat(layout, machine, after, apply_logs):
    """Runs for ever, on each machine but the recorder."""
    wire, life = _bind(layout.pulse_address(machine)), uuid.uuid4().hex[:8]
    heard = [-math.inf] * (len(layout.machines) - 1)
    while True:
        silences = [round(time.monotonic() - at, 3) for at in heard]
        applied = {log.stem: log.stat().st_size for log in apply_logs if log.exists()}
        pulse = json.dumps([machine, life, after, time.time(), silences, applied]).encode()
        for peer in range(len(layout.machines)):
            with suppress(OSError):
                wire.sendto(pulse, layout.pulse_address(peer))
        for peer, *_ in _hear(wire, PERIOD):
            heard[peer] = time.monotonic()


def listen(layout, recorder, stop):
    wire = _bind(layout.pulse_address(len(layout.machines) - 1))
    while not stop.is_set():
        recorder.add(Tick(time.time(), time.time() - time.monotonic()))
        for fields in _hear(wire, 1):
            recorder.add(Pulse(time.time(), *fields))
