#!/usr/bin/env python3
"""An open UDP stream to a port with a stateless group. With `previous`, all run MG_LAST.

busy: no fault. Its datagrams fill the MTU, and ports are made on the sender's host. The control's are two bytes shorter.
deaf: the receiver's host hears no relay, and another VM's port is unbound. The control's group is stateful.
"""

import time

from rig.firewall import Lab, bound, main, passing, require, rig, spawn, waiting


def set_up(is_stateful):
    lab = Lab(hosts=2)
    client, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", lab.group(ingress=True, stateful=is_stateful))
    sender, inbox = bound(client, client.ip), bound(server, server.ip, 5000)
    for _ in range(2):
        require(sender, inbox)
        require(inbox, sender)
    return lab, sender, inbox


def busy():
    lab, sender, inbox = set_up(False)
    got, count = [], 20000

    def make_ports():
        for _ in range(25):
            lab.api.create("admin", "port", network_id=lab.networks[1], project_id="red", **{"binding:host_id": "h0"})
            time.sleep(0.15)

    spawn(make_ports)
    for number in range(count):
        sender.sendto(number.to_bytes(4, "big").ljust(1340 if rig.CONTROL else 1342), inbox.getsockname())
        if number % 5 == 0:
            time.sleep(0.001)
            got += [it[:4] for it in waiting(inbox)]
    time.sleep(1.5)
    got += [it[:4] for it in waiting(inbox)]
    return len(got) < count or got != sorted(got), f"{len(got)} of {count} came, in order: {got == sorted(got)}; h1 dropped {lab.drops('h1')}"


def deaf():
    lab, sender, inbox = set_up(rig.CONTROL)
    other = lab.vm(1, 30, "h0")
    lab.settle()
    lab.cloud.cut("h1", lab.cloud.relays)
    lab.edit("port", other.port, "admin", **{"binding:host_id": ""})
    time.sleep(2)
    got = passing(sender, inbox, count=100)
    return got < 100, f"{got} of 100 datagrams of the open stream came; h1 dropped {lab.drops('h1')}"


main(busy=busy, deaf=deaf)
