#!/usr/bin/env python3
"""The import lists no loss for a physical machine that has its lease from Neutron. In the control its subnet has no DHCP."""

from rig.imports import Lab, Neutron, rig

FLAT = {"provider:network_type": "flat", "provider:physical_network": "cable"}


def case():
    neutron = Neutron(Lab())
    subnet = neutron.subnet("red", "172.20.1", port_security_enabled=False, **FLAT)
    subnet["enable_dhcp"] = not rig.CONTROL
    neutron.port(subnet, 10, host="node", port_security_enabled=False, **{"binding:vnic_type": "baremetal"})
    status = neutron.run(must=False).returncode
    return status != int(subnet["enable_dhcp"]), f"the import exited with {status}"


rig.main(case)
