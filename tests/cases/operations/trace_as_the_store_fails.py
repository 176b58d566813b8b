#!/usr/bin/env python3
"""The store loses its majority, and a trace is asked for at once. In the control that is five seconds later."""

import time

from rig.tools import CONTROL, Lab, main


def case():
    lab = Lab(stores=3)
    network = lab.network("red", "172.20.1.0/24")
    source, sink = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    packet = {"entry": {"from": "vm", "port": source.port}, "protocol": 17, "source_port": 50000}
    packet |= {"destination": sink.ip, "destination_port": 9}
    for name in lab.cloud.stores:
        lab.cloud.kill(name)
    time.sleep(5 if CONTROL else 0)
    began = time.monotonic()
    reply = lab.api.call("POST", "/meshgate/v1/trace", packet)
    return not reply.ok, f"the trace gets {reply.status} after {time.monotonic() - began:.1f} s"


main(case)
