#!/usr/bin/env python3
"""`meshgate evacuate` is interrupted, and run again. With `killed`, that is by SIGKILL. The control lets the first run finish."""

import collections
import signal
import subprocess
import sys

from rig import tools

PORTS = 200


def case():
    lab = tools.Lab(hosts=4)
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24")
    port = {"network_id": network.id, "project_id": "red", "binding:host_id": "h0"}
    ports = [it["id"] for it in lab.api.must("POST", "/ports", {"ports": [port] * PORTS})["ports"]]

    def left():
        return len(lab.api.must("GET", "/ports?binding:host_id=h0&fields=id")["ports"])

    def others(port):
        return [
            it["host"] for it in lab.api.must("GET", f"/ports/{port}/bindings")["bindings"] if it["status"] != "ACTIVE"
        ]

    first = subprocess.Popen([f"{cloud.bin}/meshgate", "evacuate", "h0"], env=cloud.environment)
    if not tools.CONTROL:
        tools.wait_for(lambda: left() < PORTS - 40, 20, 0.001)
        first.send_signal(signal.SIGKILL if "killed" in sys.argv else signal.SIGINT)
    if first.wait() == 0 and not tools.CONTROL:
        raise tools.Incomplete("it had finished")
    done = lab.run("evacuate h0")
    extra = [(port, host) for port in ports for host in others(port)]
    counts = dict(collections.Counter(host for _, host in extra))
    moves = [
        lab.api.call("POST", f"/ports/{port}/bindings", {"binding": {"host": host}}).status for port, host in extra
    ]
    return extra, f"{done.said} Bindings left over: {counts}; a later move to such a host gets {set(moves)}"


tools.main(case)
