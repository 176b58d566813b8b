#!/usr/bin/env python3
"""`meshgate trace` says that a VM on the public network does not reach a floating IP, although it does.

There is no fault. In the control the caller is behind a router.
"""

import time
import types

from rig.services import Lab, drain, rig, sh, udp


def case():
    lab = Lab()
    server = lab.vm(
        "red", lab.network("red", "10.1.0.0/24", lab.router("red")), "h0", security_groups=[lab.group("red")]
    )
    address = lab.floating("red", server.port)["floating_ip_address"]
    if rig.CONTROL:
        client = lab.vm("green", lab.network("green", "10.2.0.0/24", lab.router("green")), "h1")
    else:
        lab.edit("network", lab.public, shared=True)
        client = lab.vm("green", types.SimpleNamespace(id=lab.public), "h1")
        gateway = lab.api.must("GET", f"/subnets?network_id={lab.public}")["subnets"][0]["gateway_ip"]
        sh(
            f"ip addr flush dev eth0; ip addr add {client.ip}/22 dev eth0; ip route replace default via {gateway}",
            client.ns,
        )
    lab.applied()

    sink = udp(server.ns, port=7000)
    for _ in range(5):
        udp(client.ns).sendto(b"x", (address, 7000))
    time.sleep(1)
    arrived = len(drain(sink))
    said = lab.cloud.command(f"trace {client.port} {address} --udp 7000", check=False).stdout.strip().splitlines()[-1]
    return bool(arrived) == ("DROPPED" in said), f"{arrived} of 5 datagrams arrived, and the trace says: {said.strip()}"


rig.main(case)
