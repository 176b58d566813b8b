#!/usr/bin/env python3
"""A host loses its tables while a guest's SYN is unanswered. Something more happens before the guest repeats that SYN.

restart: the agent is restarted, with all its files. In the control nothing more happens.
move:    the guest is live-migrated.
Meanwhile the guest talks only to a neighbour. It has Linux's own backing off. With `previous`, all run MG_LAST.
"""

import socket
import struct
import time

import rig
from rig.nat import ECHO, SERVER, inside, make_lab, need, now, say, serve, sh, spawn, wait_for

SILENT = 6999


def play(more):
    lab = make_lab(stores=1)
    vm = lab.vm("h0")
    neighbour = lab.vm("h1")
    serve(neighbour.ns, neighbour.nics[0].ip)
    inner = vm.talk("udp", (neighbour.nics[0].ip, ECHO))
    need(vm.seen_as("tcp", 10), "the guest has no way out")
    sh("sysctl -qw net.ipv4.tcp_rto_max_ms=120000; sysctl -qw net.ipv4.tcp_syn_linear_timeouts=0", vm.ns, check=False)
    sh(f"nft add table ip slow; nft add chain ip slow in '{{ type filter hook input priority 0; }}'; nft add rule ip slow in tcp dport {SILENT} drop", "outside")
    syns = []
    with inside("outside"):
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))

    def listen():
        while packet := tap.recv(2000):
            source, to, sequence = struct.unpack("!HHI", packet[20:28])
            if packet[9] == 6 and to == SILENT:
                syns.append((source, sequence))
                say(f"SYN {sequence} from port {source}")

    spawn(listen)
    talk = vm.talk("tcp", (SERVER, SILENT))
    need(wait_for(lambda: len(syns) == 4, 12, 0.02), f"the server saw {syns}")  # The next comes 8 s later.
    began = now()
    lab.cloud.lose_state("h0").end()
    # A host serves a table only once its guest has sent some frame.
    need(wait_for(lambda: lab.cloud.healthy("h0"), 3), "h0 did not start")
    need(wait_for(lambda: inner.ask(0.3) and lab.metrics("h0", "terms_begun"), 3), "no term came")
    time.sleep(0.5)
    if not rig.CONTROL:
        more(lab, vm)
    need(now() < began + 7.5, "that took too long")
    need(wait_for(lambda: len(syns) > 4, 30), "the SYN was not repeated")
    talk.close()
    ports = [port for port, _ in syns]
    return len(set(ports)) > 1, f"the server saw {len({it for _, it in syns})} SYN from the public ports {ports}"


def restart():
    return play(lambda lab, _: lab.cloud.kill("h0").end())


def move():
    return play(lambda _, vm: vm.migrate("h1"))


rig.play(restart, move)
