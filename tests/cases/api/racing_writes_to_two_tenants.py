#!/usr/bin/env python3
"""Of two writes to different tenants that exclude each other, one is refused.

`quota`: a project with room for one port makes a load balancer on its own subnet, and one on a subnet that all share.
`network`: a router gets its gateway on an external network without a subnet, and an admin deletes that network.
Under `control` the same two requests are sent one after the other.
"""
import collections
import sys

from rig.requests import rig, together


def quota(api):
    def subnet(who, **more):
        return api.create(who, "subnet", network_id=api.create(who, "network", **more)["id"], cidr="10.1.0.0/24", ip_version=4)["id"]

    def balancer(subnet):
        return lambda: api.call("POST", "/lbaas/loadbalancers", {"loadbalancer": {"vip_subnet_id": subnet}}, "red")

    calls, used = [balancer(subnet("red")), balancer(subnet("admin", shared=True))], collections.Counter()
    api.must("PUT", "/quotas/red", {"quota": {"port": 1}})
    for _ in range(40):
        made = [it.body["loadbalancer"]["id"] for it in together(*calls) if it.ok]
        used[api.must("GET", "/quotas/red/details")["quota"]["port"]["used"]] += 1
        for it in made:
            api.must("DELETE", f"/lbaas/loadbalancers/{it}", who="red")
    return used[2], f"with a limit of 1 port, 2 were in use in {used[2]} of 40 rounds"


def network(api):
    left = 0
    for _ in range(40):
        public = api.create("admin", "network", **{"router:external": True})["id"]
        router = {"router": {"external_gateway_info": {"network_id": public}}}
        made, deleted = together(lambda: api.call("POST", "/routers", router, "red"), lambda: api.call("DELETE", f"/networks/{public}"))
        if made.ok and deleted.ok:
            left += bool(api.must("GET", f"/routers/{made.body['router']['id']}")["router"]["external_gateway_info"])
    return left, f"{left} of 40 routers have their gateway on a network that was deleted with 204"


rig.main(lambda: {"quota": quota, "network": network}[sys.argv[1]](rig.World(tenants=False, hosts=1, gateways=1).api))
