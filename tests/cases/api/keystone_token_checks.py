#!/usr/bin/env python3
"""Keystone's tokens. Cases: one_stuck_check (E8), access_rules (E10). A small server answers as Keystone 30 does."""
import sys
import threading
import time

from rig import connectors
from rig.connectors import Incomplete, rig

from linux import spawn

FLAGS = {"api": "--keystone-url http://10.0.0.254:5000/v3"}


def token(**more):
    return 200, {"token": {"expires_at": "2099-01-01T00:00:00.000000Z", "project": {"id": "red"}, "roles": [{"name": "member"}], "user": {"name": "u"}, **more}}


def one_stuck_check():
    """One of Keystone's workers hangs in one call, and all others answer at once. That token's holder sends 32 requests."""
    stuck = threading.Event()

    def answer(_method, _path, _body, headers):
        if headers["X-Subject-Token"] == "busy" and not rig.CONTROL and not stuck.is_set():
            stuck.set()
            time.sleep(600)
        return token()

    connectors.serve(5000, answer)
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags=FLAGS)
    done = []
    def ask(who, timeout):
        return world.api.call("GET", "/networks", server="a0", headers={"X-Auth-Token": who}, timeout=timeout).status
    for _ in range(32):
        spawn(lambda: done.append(ask("busy", 600)))
        time.sleep(0.03)
    if "alone" in sys.argv:
        time.sleep(3)
        return len(done) < 31, f"{len(done)} of the 32 were answered"
    began = time.monotonic()
    other = ask("another", 90)
    time.sleep(1)
    return other != 200 or len(done) < 31, f"another token from that address got {other or 'no answer'} in {time.monotonic() - began - 1:.0f} s; {len(done)} of the 32 were answered"


def access_rules():
    """An application credential that is limited to the service `network` uses the load balancers, and one for `load-balancer` cannot."""
    rules = {
        "network": [{"service": "network", "method": "DELETE", "path": "/v2.0/ports/*" if rig.CONTROL else "/v2.0/**"}],
        "balancer": [{"service": "load-balancer", "method": "GET", "path": "/**"}],
    }
    connectors.serve(5000, lambda _method, _path, _body, headers: token(application_credential={"access_rules": rules[headers["X-Subject-Token"]]}))
    world = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags=FLAGS)
    network = world.api.create("red", "network")["id"]
    subnet = world.api.create("red", "subnet", network_id=network, ip_version=4, cidr="192.168.0.0/24")["id"]
    path = "/load-balancer/v2/lbaas/loadbalancers"
    balancer = world.api.must("POST", path, {"loadbalancer": {"vip_subnet_id": subnet}}, "red")["loadbalancer"]["id"]
    def ask(who, method, path):
        return world.api.call(method, path, headers={"X-Auth-Token": who}).status
    if ask("network", "DELETE", f"/ports/{world.api.create('red', 'port', network_id=network)['id']}") != 204:
        raise Incomplete("the credential does not work at its own service")
    listed, deleted = 200 if rig.CONTROL else ask("balancer", "GET", path), ask("network", "DELETE", f"{path}/{balancer}")
    return (listed, deleted) != (200, 401), f"the credential for `network` deletes a load balancer with {deleted}" + f"; that for `load-balancer` lists them with {listed}" * (not rig.CONTROL)


rig.main(connectors.chosen([one_stuck_check, access_rules]))
