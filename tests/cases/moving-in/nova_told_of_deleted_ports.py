#!/usr/bin/env python3
"""E1: `meshgate import` tells Nova that ports are deleted which Neutron still has. Cases: undo, again."""
import time

from rig import connectors
from rig.connectors import Incomplete, rig, wait_for

SERVERS = [f"0b1f4f4e-5d0c-4a57-9c5e-3f1f6a8f2d1{n}" for n in range(4)]


def fill(neutron):
    network = neutron.make("red", "network")["id"]
    neutron.make("red", "subnet", network_id=network, ip_version=4, cidr="192.168.0.0/24")
    def device(n):
        return {"device_id": SERVERS[n], "device_owner": "compute:nova", "binding:host_id": f"h{n % 2}"}
    return [neutron.make("red", "port", network_id=network, fixed_ips=[{"ip_address": f"192.168.0.{20 + n}"}], **device(n)) for n in range(4)]


def begin(name):
    nova, source = connectors.Nova(), connectors.Source(name)
    world = rig.World(tenants=False, stores=1, hosts=2, gateways=1, flags=connectors.NOVA_FLAGS)
    ports = source.change(fill)
    source.must_import(world.cloud)
    return nova, source, world, ports


def verdict(nova, world, ports):
    """A port of Meshgate's own is deleted last, which shows that events do arrive."""
    network = world.api.create("green", "network")["id"]
    own = world.api.create("green", "port", network_id=network, device_id=SERVERS[0], device_owner="compute:nova")["id"]
    world.api.must("DELETE", f"/ports/{own}")
    if not wait_for(lambda: own in nova.ports_with("network-vif-deleted"), 15):
        raise Incomplete("no event reaches Nova")
    time.sleep(4)
    told = nova.ports_with("network-vif-deleted") & {it["id"] for it in ports}
    return told, f"Nova got network-vif-deleted for {len(told)} of the {len(ports)} ports that its VMs still have in Neutron"


def undo():
    nova, _, world, ports = begin("nics-undo")
    print(world.cloud.command("import --undo" + " --dry-run" * rig.CONTROL).stdout, end="")
    return verdict(nova, world, ports)


def again():
    nova, source, world, ports = begin("nics-again")
    second_address = {"fixed_ips": ports[0]["fixed_ips"] + [{"ip_address": "192.168.0.99"}]}
    source.change(lambda neutron: neutron.edit("port", ports[0]["id"], **({"name": "renamed"} if rig.CONTROL else second_address)))
    source.must_import(world.cloud)
    return verdict(nova, world, ports)


rig.main(connectors.chosen([undo, again]))
