"""Real Linux guests on TAP devices, which stream hashed data through NAT to a real server."""

import ctypes
import hashlib
import itertools
import os
import socket
import threading
import time

from record import Served, Stream

from .sandbox import sh, sysctl

SERVER = "203.0.113.1", 5001
BLOCK, BLOCK_PAUSE = 16 << 10, 0.25
ID_BYTES = 32
STREAM_EVERY, STREAM_LIFE = 5, 20
STALL = 15  # Longer than any fault.
CLONE_NEWNET = 0x40000000


def _namespace(vm):
    return vm.name.replace("/", "-")


def _retry_briskly():
    """Else TCP's back-off, and not Meshgate, would decide when a stream goes on."""
    sysctl("ipv4/tcp_rto_max_ms", 1000)
    sysctl("ipv4/tcp_retries2", 100)


def boot(vm):
    ip, tap = f"ip -n {_namespace(vm)}", f"tap{vm.port[:11]}"
    sh(f"ip netns add {_namespace(vm)}")
    sh(f"{ip} tuntap add {tap} mode tap")
    sh(f"{ip} link set {tap} address {vm.mac} mtu 1370 up")
    sh(f"{ip} address add {vm.address}/24 dev {tap}")
    sh(f"{ip} route add default via {vm.address.rsplit('.', 1)[0]}.1")


def listen():
    sh(f"ip address add {SERVER[0]}/32 dev lo")
    return socket.create_server(SERVER)


def serve(listener, recorder):
    while True:
        threading.Thread(target=_echo, args=(*listener.accept(), recorder), daemon=True).start()


def _echo(connection, peer, recorder):
    """Records before its own close, so the entry is there when the guest sees the end."""
    digest = hashlib.sha256()
    with connection, connection.makefile("rb") as reader:
        try:
            name = reader.read(ID_BYTES).decode().strip()
            while block := reader.read(BLOCK):
                digest.update(block)
                connection.sendall(block)
        except OSError:
            return
        recorder.add(Served(name, peer[0], digest.hexdigest()))


def run(world, recorder, vm):
    """Keeps several overlapping streams going. Threads started here inherit the namespace."""
    with open(f"/run/netns/{_namespace(vm)}") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")
    _retry_briskly()
    streams = []
    for n in itertools.count():
        streams.append(threading.Thread(target=_stream, args=(world, recorder, vm, n)))
        streams[-1].start()
        if world.stop.wait(STREAM_EVERY):
            break
    for stream in streams:
        stream.join()


def _stream(world, recorder, vm, number):
    name, sent, echoed = f"{vm.name}#{number}", hashlib.sha256(), hashlib.sha256()
    start, blocks, outcome = time.time(), 0, "closed"
    try:
        with socket.create_connection(SERVER, STALL) as link, link.makefile("rb") as reader:
            link.sendall(name.ljust(ID_BYTES).encode())
            while time.time() < start + STREAM_LIFE and not world.stop.wait(BLOCK_PAUSE):
                block = os.urandom(BLOCK)
                link.sendall(block)
                echoed.update(reader.read(BLOCK))
                sent.update(block)
                blocks += 1
            link.shutdown(socket.SHUT_WR)
            echoed.update(reader.read())
    except ConnectionError:
        outcome = "reset"
    except OSError:
        outcome = "stalled"
    hashes = sent.hexdigest(), echoed.hexdigest()
    recorder.add(Stream(name, vm.name, start, time.time(), outcome, blocks, *hashes))
