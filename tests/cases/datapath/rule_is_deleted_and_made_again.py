#!/usr/bin/env python3
"""A rule is deleted and made again 2 s later, as Terraform replaces one. An idle connection's keepalive falls in between,
and Linux repeats that only after 75 s. The control has no keepalive."""

import socket
import time

from rig.firewall import Lab, bound, listening, rig, wait_for, waiting


def case():
    lab = Lab()
    group = lab.group()
    rule, client, server = lab.rule(group, "tcp", 5432), lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    lab.settle()
    listener, call = listening(server, server.ip, 5432), bound(client, client.ip, kind=socket.SOCK_STREAM)
    call.connect((server.ip, 5432))
    accepted = listener.accept()[0]
    call.send(b"x"), accepted.recv(1)
    call.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, 2)
    call.setsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL, 75)
    call.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, not rig.CONTROL)
    time.sleep(1)
    lab.delete("security_group_rule", rule)
    time.sleep(2)
    lab.rule(group, "tcp", 5432)
    time.sleep(35)
    call.send(b"y"), accepted.setblocking(False)
    goes_on = wait_for(lambda: waiting(accepted), 10)
    return not goes_on, f"35 s after its rule came back, the connection carries data: {goes_on}; drops {lab.drops('h1')}"


rig.main(case)
