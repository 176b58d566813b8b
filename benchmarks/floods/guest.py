"""What runs in a guest, or on the outside.

    guest.py serve ADDRESS PORT              echoes TCP and UDP
    guest.py call ADDRESS PORT KIND SECONDS  calls ten times a second, and prints [when, seconds until the answer or null] for each
"""

import json
import selectors
import socket
import sys
import threading
import time

Address = tuple[str, int]

# Under a guest's first retransmission of a SYN.
PATIENCE = 0.9
# An open TCP connection sends again by itself.
TCP_PATIENCE = 30


def serve(address: Address) -> None:
    every = selectors.DefaultSelector()
    udp, tcp = socket.socket(type=socket.SOCK_DGRAM), socket.create_server(address, backlog=4096)
    udp.bind(address)
    sockets = {it.fileno(): it for it in (udp, tcp)}
    for it in sockets.values():
        every.register(it, selectors.EVENT_READ)
    while True:
        for key, _ in every.select():
            it = sockets[key.fd]
            try:
                if it is udp:
                    udp.sendto(*udp.recvfrom(99))
                elif it is tcp:
                    accepted = tcp.accept()[0]
                    sockets[every.register(accepted, selectors.EVENT_READ).fd] = accepted
                elif data := it.recv(99):
                    it.send(data)
                else:
                    raise ConnectionError
            except OSError:
                if it not in (udp, tcp):
                    every.unregister(it)
                    it.close()


def call(address: Address, kind: str, seconds: float) -> None:
    calls: list[tuple[float, float | None]] = []

    def connect(patience: float) -> socket.socket:
        it = socket.socket(type=socket.SOCK_DGRAM if "UDP" in kind else socket.SOCK_STREAM)
        it.settimeout(patience)
        it.connect(address)
        return it

    def ask(kept: socket.socket | None) -> None:
        began = time.time()
        try:
            it = kept or connect(PATIENCE)
            it.send(b"?")
            it.recv(9)
            calls.append((began, time.time() - began))
        except OSError:
            calls.append((began, None))

    kept = connect(PATIENCE if "UDP" in kind else TCP_PATIENCE) if kind.startswith("open") else None
    end = time.time() + seconds
    while time.time() < end:
        if kept:
            ask(kept)
        else:
            threading.Thread(target=ask, args=(None,)).start()
        time.sleep(0.1)
    time.sleep(1)
    print(json.dumps(sorted(calls, key=lambda it: it[0])))


if sys.argv[1] == "serve":
    serve((sys.argv[2], int(sys.argv[3])))
else:
    call((sys.argv[2], int(sys.argv[3])), sys.argv[4], float(sys.argv[5]))
