#!/usr/bin/env python3
"""A router whose snat_address_count is cleared keeps its empty addresses.

The control also deletes a VM's port, so that a range ends its quarantine.
"""

from rig.nat import Lab, need, rig, wait_for


def case():
    lab = Lab(hosts=1, hold_down=3)
    path = f"/routers/{lab.router}"
    vm, other = lab.vm("h0"), lab.vm("h0")

    def held():
        return len(lab.api.must("GET", path, who="red")["router"]["external_gateway_info"]["external_fixed_ips"])

    lab.api.must("PUT", path, {"router": {"snat_address_count": 8}}, "red")
    need(held() == 8 and vm.seen_as("tcp", 10), "the router did not take 8 addresses")
    lab.api.must("PUT", path, {"router": {"snat_address_count": None}}, "red")
    if rig.CONTROL:
        lab.api.must("DELETE", f"/ports/{other.ports[0]['id']}")
    return not wait_for(lambda: held() == 1, 30, 1), f"the router has {held()} addresses for at most two VMs, with a quarantine of 3 s"


rig.main(case)
