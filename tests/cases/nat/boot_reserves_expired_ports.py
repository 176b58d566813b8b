#!/usr/bin/env python3
"""A boot reserves the public ports of flows that have expired, so the guest lacks ports while the store is down.

A guest that has once been moved sends 240 log lines every 34 s, each from a new socket. None is answered, so each flow ends after 30 s.
The store goes down, and the guest is rebooted. In the control it is not rebooted.
"""

import time

from rig.nat import SERVER, make_lab, need, open_socket, rig, spawn


def case():
    lab = make_lab()
    vm = lab.vm("h0")
    need(vm.seen_as("tcp"), "no NAT")
    vm.migrate("h1")
    server, got = open_socket("outside"), []
    server.bind((SERVER, 514))
    spawn(lambda: [got.append(it) for it in iter(lambda: server.recv(100), None)])

    def batch(number):
        got.clear()
        for line in range(240):
            talk = vm.talk("udp", port=20000 + 1000 * number + line)
            talk.sock.sendto(b"line", (SERVER, 514))
            talk.close()
            time.sleep(0.003)
        time.sleep(2)
        return len(got)

    for number in range(3):
        need(batch(number) == 240, "lines were lost before the boot")
        time.sleep(32)
    for store in lab.cloud.stores:
        lab.cloud.kill(store)
    if not rig.CONTROL:
        vm.boot()
    need(vm.seen_as("tcp"), "no NAT after the boot")
    arrived = batch(3)
    return (
        arrived < 240,
        f"with no live UDP flow, {arrived} of 240 new ones reached the server; h1 dropped {lab.drops('h1')}",
    )


rig.main(case)
