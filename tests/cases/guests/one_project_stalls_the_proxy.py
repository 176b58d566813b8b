#!/usr/bin/env python3
"""One project's guests pipeline requests that the proxy refuses by itself. Another project's guest on that host asks for a name and for metadata.

In the control they pipeline GETs, on as many connections.
"""
import os
import selectors
import socket
import statistics
import time

from rig.services import Incomplete, Lab, now, open_socket, resolve, rig, spawn, wait_for

from guest_services import METADATA, fetch

PORTS, SECONDS = 30, 25


def pipeline(sockets):
    requests, selector = (b"GET" if rig.CONTROL else b"X") + b" / HTTP/1.1\n\n", selectors.DefaultSelector()
    unsent = dict.fromkeys(sockets, b"")
    for sock in sockets:
        sock.setblocking(False)
        selector.register(sock, selectors.EVENT_READ | selectors.EVENT_WRITE)
    while True:
        for key, events in selector.select():
            sock = key.fileobj
            try:
                if events & selectors.EVENT_READ and not sock.recv(1 << 20):
                    raise ConnectionError
                if events & selectors.EVENT_WRITE:
                    data = unsent[sock] or requests * 1000
                    unsent[sock] = data[sock.send(data) :]
            except BlockingIOError:
                pass
            except OSError:
                selector.unregister(sock)
        time.sleep(0.02)


def case():
    lab = Lab(hosts=1, proxy=True)
    network = lab.network("red", "172.20.1.0/24")
    loud = [lab.vm("red", network, "h0") for _ in range(PORTS)]
    quiet = lab.vm("green", lab.network("green", "172.20.1.0/24"), "h0", dns_name="me")
    questions = {"names": lambda: resolve(open_socket(quiet.ns), "me", 5), "metadata": lambda: fetch(open_socket(quiet.ns, socket.SOCK_STREAM), 10)}
    if not wait_for(lambda: all(it() for it in questions.values()), 10):
        raise Incomplete("no answers before the load")
    sockets = [open_socket(it.ns, socket.SOCK_STREAM) for it in loud for _ in range(64)]
    for sock in sockets:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
        sock.connect(METADATA)
    if not os.fork():
        pipeline(sockets)
    time.sleep(3)
    end, times = now() + SECONDS, {name: [] for name in questions}

    def ask(name):
        while now() < end:
            began, answer = now(), questions[name]()
            times[name].append((now() - began, not answer))
            time.sleep(0.05)

    [it.join() for it in [spawn(ask, name) for name in questions]]
    medians = {name: statistics.median(it[0] for it in all) for name, all in times.items()}
    text = "; ".join(f"{name} took {medians[name]:.3f} s in the median, and {sum(it[1] for it in all)} of {len(all)} got no answer" for name, all in times.items())
    return max(medians.values()) > 1, f"beside {PORTS} ports of red, green's {text}"


rig.main(case)
