#!/usr/bin/env python3
"""The guests' resolver."""

import re
import socket
import subprocess
import time

from rig.stage import lab, play, rig

FORWARDER = "10.0.0.254"


def resolver(answer, **port):
    """A guest whose host forwards to `answer(query)`. Returns its dig."""
    world = rig.World(hosts=1, gateways=1, stores=1, flags={"host": f"--proxy-socket {lab.WORK}/h0/proxy"})
    node, server = world.cloud.nodes["h0"], socket.socket(type=socket.SOCK_DGRAM)
    server.bind((FORWARDER, 53))

    def serve():
        while True:
            query, peer = server.recvfrom(2048)
            server.sendto(answer(query), peer)

    lab.spawn(serve)
    line = f"nsenter --net=/run/netns/h0 {node.bin}/meshgate proxy --agent-socket {node.home}/proxy --credentials {node.home}/keys/credentials --dns-forwarders {FORWARDER}"
    subprocess.Popen(line.split(), stderr=subprocess.DEVNULL)
    guest = world.guests.create(world.red, 5, "h0", **port)
    world.guests.wait_until_active(guest)

    def dig(words):
        return (re.findall(r"status: (\w+)", lab.sh(f"dig +tries=1 +time=6 @169.254.169.253 {words}", guest.ns, check=False)) or ["silence"])[-1]

    if not lab.wait_for(lambda: dig("host-192-168-0-5.openstacklocal") == "NOERROR", 20):
        raise lab.Incomplete("the resolver does not work")
    return dig


def reply(query, code, with_question=True):
    question = query[12 : query.index(0, 12) + 5] * with_question
    return query[:2] + bytes([0x81, 0x80 | code, 0, with_question]) + bytes(6) + question


def bare_error():
    """The forwarder knows no EDNS, and says so with a bare header. The control's repeats the question."""
    dig = resolver(lambda query: reply(query, 1, rig.CONTROL) if query[11] else reply(query, 0))
    plain, began = dig("+noedns www.example.org"), time.monotonic()
    got = dig("+edns www.example.org")
    return got not in ("FORMERR", "NOERROR"), f"without EDNS {plain}; with it the forwarder says FORMERR at once, and the guest gets {got} after {time.monotonic() - began:.1f} s"


def parents():
    """A name that has names below it exists (RFC 8020). The control asks for the full names."""
    dig = resolver(lambda query: reply(query, 3), dns_name="db.eu")
    asked = ["db.eu.openstacklocal", "5.0.168.192.in-addr.arpa"] + ([] if rig.CONTROL else ["eu.openstacklocal"])
    got = {it: dig(it) for it in asked}
    return set(got.values()) != {"NOERROR"}, str(got)


if __name__ == "__main__":
    play([bare_error, parents])
