"""A socket that stands in for journald."""

import os
import socket

from linux import spawn


def listen() -> None:
    os.makedirs("/run/systemd/journal")
    sock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    sock.bind("/run/systemd/journal/socket")

    def drain() -> None:
        while True:
            sock.recv(1 << 16)

    spawn(drain)
