#!/usr/bin/env python3
"""A project names its own server's address as a subnet's DNS server. After that is confirmed, the server is deleted.

The address must then be kept from other projects for as long as it is named.
`at-once`: the server is a floating IP, and the two calls follow each other at one API server, just after another project's bulk request.
`cut`: the server is a port on a shared network, which Nova deletes at an API server that is cut off from the store for 0.3 s.
Control: the deletion comes 1.5 s later, and there is no cut.
"""

import http.client
import json
import sys
import time

import rig

from cloud import token
from linux import Incomplete, spawn


def case():
    world = rig.World(tenants=False, hosts=1, gateways=1, hold_down=1)
    api, cloud, has_cut, named = world.api, world.cloud, "cut" in sys.argv, []
    network = api.create("admin", "network", **{"shared" if has_cut else "router:external": True})["id"]
    api.create("admin", "subnet", network_id=network, cidr=f"198.18.0.0/{28 if has_cut else 22}", ip_version=4)
    own = api.create("red", "network")["id"]
    connection = http.client.HTTPConnection(cloud.nodes["a0"].ip, 9696, timeout=10)

    def call(method, path, body=None):
        connection.request(method, f"/v2.0{path}", body and json.dumps(body), {"X-Auth-Token": token("red")})
        response = connection.getresponse()
        if response.read() and response.status >= 300:
            raise Incomplete(f"{method} {path} got {response.status}")

    servers = [api.create("red", "port", network_id=network) for _ in range(5 * has_cut)]
    for nth in range(5 if has_cut else 12):
        subnet = api.create("red", "subnet", network_id=own, cidr=f"10.0.{nth}.0/24", ip_version=4)["id"]
        server = servers[nth] if has_cut else api.create("red", "floatingip", floating_network_id=network)
        named.append(server["fixed_ips"][0]["ip_address"] if has_cut else server["floating_ip_address"])
        time.sleep(1.5 if has_cut else 0.1)
        if has_cut and not rig.CONTROL:
            cloud.cut("a1", cloud.stores)
        if not has_cut:
            api.call("POST", "/ports?fields=id", {"ports": [{"network_id": api.create("blue", "network")["id"]}] * 3000}, "admin", "a1")
        call("PUT", f"/subnets/{subnet}", {"subnet": {"dns_nameservers": named[-1:]}})
        time.sleep(1.5 * rig.CONTROL)
        if has_cut:
            deletion = spawn(api.call, "DELETE", f"/ports/{server['id']}", None, "nova", "a1")
            time.sleep(0.2)
            cloud.heal()
            deletion.join()
        else:
            call("DELETE", f"/floatingips/{server['id']}")
    time.sleep(5)

    if has_cut:  # it takes all that it can get
        ports = [api.judged("POST", "/ports", {"port": {"network_id": network}}, "green") for _ in range(14)]
        taken = {it.body["port"]["fixed_ips"][0]["ip_address"] for it in ports if it.ok} & set(named)
    else:
        asks = {it: {"floatingip": {"floating_network_id": network, "floating_ip_address": it}} for it in named}
        taken = {address for address, ask in asks.items() if api.judged("POST", "/floatingips", ask, "green").ok}
    return taken, f"another project was given {len(taken)} of the {len(named)} addresses that red's subnets name as their DNS servers"


rig.main(case)
