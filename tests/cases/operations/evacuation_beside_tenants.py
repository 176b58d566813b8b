#!/usr/bin/env python3
"""`meshgate evacuate` goes by the ports as they are, and not as they were or say that they are."""

import signal
import subprocess

from rig import tools
from rig.tools import CONTROL


def ports_on_first_host(lab, count):
    port = {"network_id": lab.network("red", "172.20.0.0/22").id, "project_id": "red", "binding:host_id": "h0"}
    return [it["id"] for it in lab.api.must("POST", "/ports", {"ports": [port] * count})["ports"]]


def hosts(lab):
    return {it["id"]: it["binding:host_id"] for it in lab.api.must("GET", "/ports?project_id=red")["ports"]}


def taken():
    """While the command is paused, Nova takes half of the ports that are left to h1, and the others stay Nova's on h0.

    In the control they only get new names.
    """
    lab = tools.Lab(hosts=3)
    ports_on_first_host(lab, 200)
    command = subprocess.Popen([f"{lab.cloud.bin}/meshgate", "evacuate", "h0", "--to", "h2", "--parallel", "4"], env=lab.cloud.environment)
    tools.require(lambda: "h2" in hosts(lab).values(), "the command has begun", 60)
    command.send_signal(signal.SIGSTOP)
    left = [id for id, host in hosts(lab).items() if host == "h0" and len(lab.api.must("GET", f"/ports/{id}/bindings")["bindings"]) == 1]
    # A request that was under way may still prepare one of the first.
    order = lab.cloud.command("evacuate h0 --to h2 --dry-run").stdout
    wanted = {id: "h2" if CONTROL else f"h{number % 2}" for number, id in enumerate(sorted(left, key=order.index)[8:])}
    if not wanted:
        raise tools.Incomplete("it had finished")
    for id, host in wanted.items():
        lab.edit("port", id, **{"name": "new"} if CONTROL else {"binding:host_id": host, "device_owner": "compute:nova"})
    command.send_signal(signal.SIGCONT)
    code, now = command.wait(), hosts(lab)
    wrong = [id for id, host in wanted.items() if now[id] != host]
    return wrong or code != int(not CONTROL), f"{len(wrong)} of {len(wanted)} ports are on the wrong host, and it exits with {code}"


def disguised():
    """A member says that its ports are a subport and a proxy. In the control they have other owners."""
    lab = tools.Lab()
    for port, owner in zip(ports_on_first_host(lab, 2), ("trunk:subport", "Octavia:proxy"), strict=True):
        lab.api.judged("PUT", f"/ports/{port}", {"port": {"device_owner": owner + "s" * CONTROL}}, "red")
    done = lab.run("evacuate h0")
    return "h0" in hosts(lab).values(), f"the ports are on {sorted(hosts(lab).values())}: {done.said}"


tools.play(taken, disguised)
