#!/usr/bin/env python3
"""The owner's name server is on its shared network, and is deleted. A guest project makes a port, and chooses nothing.

subnet: another subnet of the owner's lists that server. option: a port's DHCP option does.
In the control the server's own subnet lists it too.
"""

import sys

from rig.clients import OWNER, Site, call, rig, serve, until


def case():
    site = Site()
    api, shared = site.api, site.network(OWNER, "10.7.1.0/24", site.edge)
    policy = {"object_type": "network", "object_id": shared.id, "action": "access_as_shared", "target_tenant": "red"}
    api.must("POST", "/rbac-policies", {"rbac_policy": policy}, OWNER)
    server = site.guest(shared, "h1")
    if rig.CONTROL:
        api.must("PUT", f"/subnets/{shared.subnet}", {"subnet": {"dns_nameservers": [server.ip]}}, OWNER)
    if "subnet" in sys.argv:
        client = site.guest(site.network(OWNER, "10.7.2.0/24", site.edge, dns_nameservers=[server.ip]), "h0")
    else:
        client = site.guest(shared, "h0", extra_dhcp_opts=[{"opt_name": "dns-server", "opt_value": server.ip}])
    api.must("DELETE", f"/ports/{server.port}", who=OWNER)
    site.applied()
    group = site.group("red")
    for _ in range(5):
        guest = site.vm("red", shared, "h1", security_groups=[group])
        serve(guest.ns, "red's VM", 53)
    got = until(lambda: call(client.ns, server.ip, 53, udp=True), 5)
    return got, f"the owner's VM asks its name server {server.ip}, and gets {got!r}"


rig.main(case)
