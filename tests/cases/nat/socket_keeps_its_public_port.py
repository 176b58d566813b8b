#!/usr/bin/env python3
"""A UDP socket does not keep its public port, and datagrams for that port reach another socket.

60 sockets talk to a media server. 60 more learn their public port from another server, as STUN does. The media server
sends a datagram to each learnt port, as hole punching does, and then those sockets call it.
The control has the first 60 learn their ports from the same server too.
"""
import contextlib
import time

from rig.nat import ECHO, OTHER_SERVER, SERVER, Lab, need, rig

STUN, MEDIA = (SERVER, ECHO), (OTHER_SERVER, ECHO)


def case():
    lab = Lab(hosts=1)
    vm = lab.vm("h0")
    first, second = ([vm.talk("udp") for _ in range(60)] for _ in range(2))
    for talk in first:
        for to in [STUN] * rig.CONTROL + [MEDIA]:
            need(talk.ask(10, to), "a socket got no answer")
    learnt = [need(talk.ask(10, STUN), "a socket got no answer") for talk in second]
    for public in learnt:
        address, port = public.split(":")
        lab.servers[OTHER_SERVER].sendto(b"punch", (address, int(port)))
    time.sleep(1)
    strays = 0
    for talk in first:
        with contextlib.suppress(BlockingIOError):
            while True:
                strays += talk.sock.recv(100) == b"punch"
    used = [need(talk.ask(10, MEDIA), "a socket got no answer") for talk in second]
    changed = [(a, b) for a, b in zip(learnt, used, strict=False) if a != b]
    return changed or strays, f"{len(changed)} of 60 sockets had two public ports {changed[:2]}; {strays} datagrams for their ports reached other sockets"


rig.main(case)
