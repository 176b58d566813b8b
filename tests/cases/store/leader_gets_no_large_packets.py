"""The switch drops packets of over 1,400 bytes to the store's leader, as a port with the wrong MTU does. With `from`, those from it.

Large writes must go on through each API server. Control: a follower has that link.
"""

import sys

import rig

from linux import now, sh, wait_for


def case() -> tuple[bool, str]:
    world = rig.World(tenants=False, hosts=1, gateways=1)
    cloud, api = world.cloud, world.api
    api.must("PUT", "/quotas/red", {"quota": {"port": -1}})
    ports = {"ports": [{"network_id": api.create("red", "network")["id"]}] * 20}
    leader, began = cloud.leader(), now()
    victim = next(it for it in cloud.stores if it != leader) if rig.CONTROL else leader
    sh(f"nft add rule bridge cuts cut ip {'saddr' if 'from' in sys.argv else 'daddr'} {cloud.nodes[victim].ip} ip length gt 1400 drop")
    saves = all(wait_for(lambda server=server: api.call("POST", "/ports", ports, "red", server).ok, 40) for server in cloud.apis * 5)
    return not saves, f"ten large writes {'were saved in' if saves else 'were not saved after'} {now() - began:.1f} s"


rig.main(case)
