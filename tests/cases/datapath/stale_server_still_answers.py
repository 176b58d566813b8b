#!/usr/bin/env python3
"""A server without egress rules answers a stateless client and one without port security. Its host hears no relay,
and a rule of an unused group is deleted. The control deletes nothing."""

import socket
import time

from rig.firewall import Lab, bound, listening, rig, waiting


def case():
    lab = Lab()
    group, unrelated, ends = lab.group(egress=False), lab.rule(lab.group(), "tcp", 9), []
    lab.rule(group, "tcp", 5432)
    server = lab.vm(0, 20, "h1", group)
    clients = [lab.vm(0, 21, "h0"), lab.vm(0, 22, "h0", lab.group(ingress=True, stateful=False)), lab.vm(0, 23, "h0", port_security_enabled=False)]
    lab.settle()
    listener = listening(server, server.ip, 5432)
    for client in clients:
        call = bound(client, client.ip, kind=socket.SOCK_STREAM)
        call.connect((server.ip, 5432))
        ends.append((call, listener.accept()[0]))
    lab.cloud.cut("h1", lab.cloud.relays)
    if not rig.CONTROL:
        lab.delete("security_group_rule", unrelated)
    time.sleep(2)
    for call, accepted in ends:
        accepted.send(b"x"), call.setblocking(False)
    time.sleep(15)
    heard = [bool(waiting(call)) for call, _ in ends]
    return not all(heard), f"in 15 s the stateful, the stateless and the unsecured client heard their server: {heard}; drops {lab.drops('h0')}"


rig.main(case)
