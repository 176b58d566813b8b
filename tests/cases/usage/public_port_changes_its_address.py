#!/usr/bin/env python3
"""An admin gives a port on the external network another address. In the control the network is internal."""

from rig.imports import POOL, Lab, rig


def case():
    lab = Lab()
    subnet = lab.network("admin", POOL, **{"router:external": not rig.CONTROL})
    port = lab.api.create("admin", "port", network_id=subnet["network_id"])
    reply = lab.api.insist("PUT", f"/ports/{port['id']}", {"port": {"fixed_ips": [{"ip_address": "198.18.0.91"}]}})
    return not reply.ok, f"the PUT gets {reply.status} {reply.body.get('NeutronError', {}).get('message', '')}"


rig.main(case)
