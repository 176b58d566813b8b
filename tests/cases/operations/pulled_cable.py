#!/usr/bin/env python3
"""The cable of a host's physical network is pulled, so that its device has no carrier. In the control the device is set down."""

import time

from rig import tools
from rig.tools import CONTROL, Lab, require, send, sh


def case():
    lab = Lab(hosts=1, cable=["h0"])
    vm, machine = lab.vm("red", lab.provider("red", "192.168.5.0/24"), "h0"), lab.machine("machine", "192.168.5.250")
    require(lambda: send(vm, machine) and not lab.problems(), "the VM reaches the machine")
    sh("ip link set eth1 down", "h0") if CONTROL else sh("ip link set to-h0 down", "hubs")
    time.sleep(3)
    arrived = len(send(vm, machine))
    time.sleep(7)
    status = lab.run("status")
    return (
        not arrived and "physical" not in status.said,
        f"{arrived} of 20 datagrams arrive; status has {lab.problems()} and ends: {status.said[-200:]}",
    )


tools.main(case)
