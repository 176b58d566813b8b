#!/usr/bin/env python3
"""docs/dhcp.md says that an empty `domain-name` withholds a lease's domain. The API refuses it."""
from rig.plain import Lab, rig


def case():
    lab = Lab(hosts=1)
    name = "router" if rig.CONTROL else "domain-name"
    port = {"network_id": lab.network("red", "172.20.1.0/24").id, "extra_dhcp_opts": [{"opt_name": name, "opt_value": ""}]}
    status = lab.api.insist("POST", "/ports", {"port": port}, "red").status
    promised = f'`{name}` as `""`' in open(f"{rig.PROJECT}/docs/dhcp.md").read()
    return promised and status != 201, f"an empty {name} gets {status}; docs/dhcp.md promises it: {promised}"


rig.main(case)
