#!/usr/bin/env python3
"""A floating IP has moved to its VM a while ago, and the outside streams to it. g0 is restarted as systemd does it.
With `mixed` g1 runs MG_LAST, and with `dead` a third gateway is dead. In the control that address has never moved.
With `previous`, all run MG_LAST.
"""

import os
import signal
import sys
import threading
import time

from rig.firewall import CALLER, Lab, bound, require, restart, rig, spawn, waiting


def case():
    lab = Lab(hosts=2, gateways=3 if "dead" in sys.argv else 2)
    if "mixed" in sys.argv:
        restart(lab.cloud, "g1", os.environ["MG_LAST"])
    if "dead" in sys.argv:
        lab.cloud.kill("g2")
    old, guest = lab.vm(0, 10, "h0"), lab.vm(0, 20, "h1")
    to = (lab.floating_ip(guest if rig.CONTROL else old), 5000)
    lab.settle()
    if not rig.CONTROL:
        lab.edit("floatingip", old.floating_id, port_id=guest.port)
    time.sleep(4)
    inbox, senders = bound(guest, guest.ip, 5000), [bound(lab.guests.outside, CALLER) for _ in range(8)]
    for sender in senders:
        require(sender, inbox, to=to)
    sent, stop, before = [0], threading.Event(), lab.drops("g0")

    def stream():
        while not stop.wait(0.01):
            for sender in senders:
                sender.sendto(b"x", to)
                sent[0] += 1

    spawn(stream)
    time.sleep(0.5)
    lab.cloud.signal("g0", signal.SIGTERM)
    time.sleep(9)
    stop.set()
    time.sleep(0.5)
    lost = sent[0] - len(waiting(inbox))
    return (
        lost,
        f"{lost} of {sent[0]} datagrams were lost; g0 dropped {lab.drops('g0')}, and before {before}; {lab.cloud.meds}",
    )


rig.main(case)
