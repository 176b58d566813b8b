#!/usr/bin/env python3
"""Requests that nothing stands against."""
import time

from rig.networks import ARGUMENTS, Lab, now, rig, wait_for


def ask(lab, project, network, **more):
    since = now()
    made = lab.api.insist("POST", "/ports", {"port": {"project_id": project, "network_id": network, **more}})
    return not made.ok, f"after {now() - since:.1f} s the port gets {made.status}: {'' if made.ok else made.body}"


def route():
    """The owner adds a route, and an admin then gives the next hop to an appliance's project. The control has no route."""
    lab = Lab(hosts=1)
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    lab.api.must("PUT", f"/routers/{lab.blue.router}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    if not rig.CONTROL:
        lab.api.must("PUT", f"/routers/{lab.blue.router}", {"router": {"routes": [{"destination": "10.99.0.0/16", "nexthop": "10.7.0.9"}]}}, "blue")
    return ask(lab, "green", network, fixed_ips=[{"ip_address": "10.7.0.9"}])


def pair():
    """A service's VM has a pair for the owner's virtual IP, whose port is deleted and made again. The control has no pair."""
    lab = Lab(hosts=1)
    network = lab.network("blue", "10.7.0.0/24")
    virtual = lab.port("blue", network)
    lab.port("green", network, by="admin", allowed_address_pairs=[] if rig.CONTROL else [{"ip_address": virtual.ip}])
    lab.api.must("DELETE", f"/ports/{virtual.port}", who="blue")
    return ask(lab, "blue", network, fixed_ips=[{"ip_address": virtual.ip}])


def forced():
    """A host that never had a port is switched off. The store is forced to start, and loses nothing. In the control that host runs."""
    lab = Lab(hosts=2)
    cloud, network = lab.cloud, lab.network("blue", "10.7.0.0/24", shared=True)
    if not rig.CONTROL:
        cloud.reboot("h1")
    cloud.kill("s2")
    for fault in [cloud.reboot(name) for name in ("s1", "s0")]:
        fault.end()
    time.sleep(2)
    for name in ("s0", "s1", "s0"):
        node = cloud.nodes[name]
        if "force-start" in cloud.health(name)[1]:
            cloud.command(f"force-start --member {node.ip}:2379 --credentials {node.home}/keys/credentials {cloud.fleet_flag()}", check=False)
    wait_for(lambda: cloud.status()["revision"] >> 40, 70, 0.5)
    time.sleep(4 * cloud.hold_down)
    print(cloud.command("status", check=False).stdout)
    return ask(lab, "blue", network)


def emptied():
    """A VM leaves h0, which confirms that and is switched off. Its port is deleted later. In the control h0 runs."""
    lab = Lab(hosts=2)
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    red = lab.vm("red", network, "h0")
    lab.guests.move(red, "h1", "prepared")
    lab.settle()
    if not rig.CONTROL:
        lab.cloud.reboot("h0")
    time.sleep(2)
    lab.api.must("DELETE", f"/ports/{red.port}", who="red")
    time.sleep(4)
    return ask(lab, "green", network, fixed_ips=[{"ip_address": red.ip}])


rig.main(globals()[ARGUMENTS[0]])
