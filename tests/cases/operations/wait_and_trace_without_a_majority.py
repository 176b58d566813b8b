#!/usr/bin/env python3
"""The store loses its majority. A wait for a revision and a trace still work. In the control it keeps that."""

import time

from rig import tools  # noqa: F401


def case():
    lab = tools.Lab(stores=3)
    network = lab.network("red", "172.20.1.0/24")
    source, sink = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    revision = lab.api.must("GET", "/meshgate/v1/wait")["revision"]
    for name in [] if tools.CONTROL else lab.cloud.stores[1:]:
        lab.cloud.kill(name)
    time.sleep(5)
    waited = lab.run(f"wait --revision {revision}")
    packet = {"entry": {"from": "vm", "port": source.port}, "protocol": 17, "source_port": 50000}
    packet |= {"destination": sink.ip, "destination_port": 9}
    statuses = [lab.api.call("POST", "/meshgate/v1/trace", packet, who="red", server=it).status for it in lab.cloud.apis]
    return waited.returncode or set(statuses) != {200}, f"wait says {waited.said}; traces get {statuses}"


tools.main(case)
