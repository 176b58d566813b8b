#!/usr/bin/env python3
"""An import ends a share that something made in Meshgate uses. Cases: network, external."""

import time

from rig.imports import SERVER, Lab, Neutron, answered, play, rig


def network():
    """Blue has made a port on red's network in Meshgate. Red ends the share in Neutron, except in the control."""
    lab = Lab()
    neutron = Neutron(lab)
    subnet = neutron.subnet("red", "172.20.1")
    policy = neutron.share(neutron.lists["networks"][-1], "blue")
    port = neutron.port(subnet, 10, neutron.group("red"), "h0")
    neutron.run()
    red, blue = lab.guest(port, "h0"), lab.vm("blue", subnet, "h1")
    if not rig.CONTROL:
        neutron.lists["rbac-policies"].remove(policy)
    code = neutron.run(must=False).returncode
    time.sleep(3)
    read = lab.api.insist("GET", f"/networks/{subnet['network_id']}", who="blue").status
    return read == 404, (
        f"the import exits with {code}; blue gets {read} for its own port's network, "
        f"and red's VM answers {answered(blue, red.ip)} of its 20 pings"
    )


def external():
    """The same for the public network, on which blue has made a router. It is then open only to red."""
    lab = Lab()
    neutron = Neutron(lab)
    neutron.share(neutron.public, "red", "access_as_external")
    neutron.run()
    subnet = lab.network("blue", "172.20.2.0/24")
    router = lab.api.create("blue", "router", external_gateway_info={"network_id": neutron.public["id"]})
    lab.api.must("PUT", f"/routers/{router['id']}/add_router_interface", {"subnet_id": subnet["id"]}, "blue")
    blue = lab.vm("blue", subnet, "h1")
    if not rig.CONTROL:
        del neutron.lists["rbac-policies"][0]
    code = neutron.run(must=False).returncode
    time.sleep(3)
    body = {"floatingip": {"floating_network_id": neutron.public["id"], "port_id": blue.port}}
    made = lab.api.insist("POST", "/floatingips", body, "blue")
    return not made.ok, (
        f"the import exits with {code}; blue's next floating IP gets {made.status}, "
        f"and the outside answers {answered(blue, SERVER)} of its 20 pings"
    )


play(network, external)
