#!/usr/bin/env python3
"""The first API server is cut off from the store. A VM is made, or moves, and is then traced. The controls cut nothing."""

import time

from rig import tools


def trace(change):
    lab = tools.Lab(hosts=3)
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24")
    source, sink = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    if not tools.CONTROL:
        cloud.cut("a0", cloud.stores)
    cloud.apis = ["a1"]
    source = change(lab, network, source)
    time.sleep(5)
    arrived = len(tools.send(source, sink))
    done = lab.run(f"trace {source.port} {sink.ip} --udp 9")
    packet = {"entry": {"from": "vm", "port": source.port}, "protocol": 17, "source_port": 50000}
    packet |= {"destination": sink.ip, "destination_port": 9}
    reply = lab.api.call("POST", "/meshgate/v1/trace", packet, who="red", server="a0")
    said = reply.body["hops"][-1]["outcome"] if reply.ok else reply.body["NeutronError"]["message"]
    is_wrong = done.returncode or reply.status != 503 and "delivered" not in str(said).lower()
    return arrived and is_wrong, f"{arrived} packets arrive; a0 says {reply.status} {said}; the command: {done.said[:8]} {done.said[-90:]}"


def made():
    return trace(lambda lab, network, _: lab.vm("red", network, "h2"))


def moved():
    return trace(lambda lab, _, guest: lab.guests.move(guest, "h2", "prepared") or guest)


tools.play(made, moved)
