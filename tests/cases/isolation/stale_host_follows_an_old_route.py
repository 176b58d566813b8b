#!/usr/bin/env python3
"""The sender's host hears no relay, and a change leads an address elsewhere without removing anything.

specific: a longer route leads a server's address to a firewall VM, which passes nothing on.
outside:  a route leads an outside server's address to a VPN VM.
The control's host hears the relays.
"""

import socket
import time

from rig.firewall import SERVER, Lab, bound, listening, main, passing, require, rig


def play(lab, server, ip):
    client, middlebox = lab.vm(0, 20, "h0"), lab.vm(lab.network(lab.router), 30, "h2", pairs=["0.0.0.0/0"])
    inbox, listener = bound(server, ip, 7600), listening(server, ip, 7600)
    require(bound(client, client.ip), inbox)
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.routes((f"{ip}/32", middlebox.ip))
    time.sleep(10)

    def tried():
        with bound(client, client.ip, kind=socket.SOCK_STREAM) as call:
            call.settimeout(2)
            return passing(bound(client, client.ip), inbox), call.connect_ex(listener.getsockname()) == 0

    datagrams, has_connected = tried()
    lab.delete("security_group_rule", lab.rule(lab.group(), "tcp", 9))
    time.sleep(3)
    return datagrams or has_connected, (f"10 s after the route was added, {datagrams} of 20 datagrams of a new flow took the old way, and a new TCP connection "
                                        f"opened: {has_connected}. After an unrelated rule's deletion: {tried()}")


def specific():
    lab = Lab()
    server = lab.vm(1, 21, "h1")
    return play(lab, server, server.ip)


def outside():
    lab = Lab()
    return play(lab, lab.guests.outside, SERVER)


main(specific=specific, outside=outside)
