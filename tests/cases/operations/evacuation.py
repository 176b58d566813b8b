#!/usr/bin/env python3
"""`meshgate evacuate`. Cases: rack, provider."""

import sys
import time

from rig import tools
from rig.tools import CONTROL, Lab


def rack():
    """Twelve hosts are enrolled in racks of two. The store is lost, except in the control, and a new epoch begins."""
    lab = Lab(hosts=3)
    more = [{"name": f"h{n}", "role": "host", "tunnel": f"10.0.4.{n + 1}:6081"} for n in range(3, 12)]
    lab.api.must("POST", "/meshgate/v1/hosts", {"hosts": more})
    with open(fleet := f"{tools.WORK}/saved.json", "w") as file:
        file.write(lab.cloud.command("fleet").stdout)
    if not CONTROL:
        lab.lose_store_disks()
    lab.run(f"new-epoch --epoch 1000 --fleet {fleet} {lab.cloud.store_flags()}")
    tools.require(lab.opens, "an open epoch")
    network = lab.network("red", "172.20.1.0/24")
    for n in range(12):
        lab.api.create("admin", "port", network_id=network.id, **{"binding:host_id": f"h{n}"})
    time.sleep(2)
    done = lab.run("evacuate --rack 1 --hosts-per-rack 2 --to h0")
    emptied = [f"h{n}" for n in range(12) if not lab.api.must("GET", f"/ports?binding:host_id=h{n}")["ports"]]
    return emptied not in ([], ["h2", "h3"]), f"rack 1 is h2 and h3; the command emptied {emptied}, with {done.said}"


def provider():
    """A port of a provider network leaves h0. That network is on h2, and only in the control on h1 too."""
    lab = Lab(hosts=3, cable=("h0", "h1", "h2") if CONTROL else ("h0", "h2"))
    lab.vm("red", lab.provider("red", "172.20.9.0/24"), "h0")
    done = [lab.run("evacuate h0") for _ in range(3)][-1]
    return done.returncode and "physical" not in done.said, f"the third run ended with {done.said}"


tools.main(globals()[sys.argv[1]])
