#!/usr/bin/env python3
"""A VM has moved in Neutron to a host that has not joined. An import with `--accept binding:host_id` leaves its port on the old host."""
from rig.listed_neutron import Neutron
from rig.plain import Lab, rig


def case():
    lab = Lab(hosts=1)
    neutron = Neutron(lab)
    if not rig.CONTROL:
        neutron.run(must=True)
    neutron.ports[0]["binding:host_id"] = "not-joined"
    neutron.run("--accept binding:host_id", must=True)
    port = lab.api.must("GET", f"/ports/{neutron.ports[0]['id']}")["port"]
    return port["binding:host_id"] == "h0", f"the port has the host {port['binding:host_id']!r}, and the type {port['binding:vif_type']!r}"


rig.main(case)
