#!/usr/bin/env python3
"""A VM has migrated from h1 to h0, and gets a subport on a physical network that only h0 has. It is then to migrate back.

Its inactive binding on h1 is left. In the control that is deleted.
"""

import time

from rig.networks import FLAT, Lab, rig


def case():
    lab = Lab(cable=True, hosts=2)
    api, cloud = lab.api, lab.cloud
    cloud.flags, cloud.nodes["h0"].flags = {}, cloud.flags["host"]
    cloud.kill("h1").end()
    time.sleep(4)
    parent = lab.port("red", lab.network("red", "10.7.0.0/24")).port
    inner = lab.port("red", lab.network("red", "10.8.0.0/24", **FLAT)).port
    api.must("PUT", f"/ports/{parent}", {"port": {"binding:host_id": "h1"}})
    api.must("POST", f"/ports/{parent}/bindings", {"binding": {"host": "h0"}})
    api.must("PUT", f"/ports/{parent}/bindings/h0/activate")
    if rig.CONTROL:
        api.must("DELETE", f"/ports/{parent}/bindings/h1")
    api.create(
        "red",
        "trunk",
        port_id=parent,
        sub_ports=[{"port_id": inner, "segmentation_type": "vlan", "segmentation_id": 100}],
    )
    reply = api.insist("POST", f"/ports/{parent}/bindings", {"binding": {"host": "h1"}})
    return reply.status != 409, f"the move to h1 got {reply.status}: {reply.body}"


rig.main(case)
