#!/usr/bin/env python3
"""A boot asks the gateways for its last life's ports for only 2 s.

A guest with 200 UDP streams is evacuated from a dead host. Its new host reaches no gateway for the first 3 s of the boot.
Ten seconds after that, the guest opens 200 sockets. The control has no cut.

With `forgotten` there is no cut, but the gateways have rebooted, and the server has sent to the old ports once since the boot.
In that control the gateways stay up.
"""

import contextlib
import sys
import time

from rig.nat import SERVER, make_lab, need, rig


def send_old_stream(lab, old):
    for seen in old:
        address, port = seen.split(":")
        lab.servers[SERVER].sendto(b"old stream", (address, int(port)))
        time.sleep(0.002)


def case():
    is_forgotten = "forgotten" in sys.argv
    lab = make_lab()
    vm = lab.vm("h0")
    first = [vm.talk("udp", port=20000 + it) for it in range(200)]
    old = {need(it.ask() and it.ask(), "no NAT") for it in first}
    lab.reboot("h0")
    vm.stop()
    vm.rebind("h1")
    if is_forgotten and not rig.CONTROL:
        for fault in [lab.cloud.reboot(gateway) for gateway in lab.cloud.gateways]:
            fault.end()
        time.sleep(5)
    time.sleep(2)
    cut = not (rig.CONTROL or is_forgotten) and lab.cloud.cut(vm.host, lab.cloud.gateways)
    vm.boot()
    vm.wait_until_active()
    if cut:
        time.sleep(3)
        cut.end()
        time.sleep(8)
    time.sleep(2)
    if is_forgotten:
        send_old_stream(lab, old)
        time.sleep(0.5)
    second = [vm.talk("udp", port=30000 + it) for it in range(200)]
    new = {need(it.ask(), "no NAT after the boot") for it in second}
    send_old_stream(lab, old)
    time.sleep(1)
    wrong = 0
    for talk in second:
        with contextlib.suppress(BlockingIOError):
            while data := talk.sock.recv(100):
                wrong += data == b"old stream"
    return wrong, f"{len(old & new)} of 200 new sockets have an old public port, and {wrong} got the old stream"


rig.main(case)
