#!/usr/bin/env python3
"""Restores, retirements, moves and statuses. The first argument names the case."""

import sys
import time

from rig import tools
from rig.tools import CONTROL, OUTSIDE, Lab, require, send


def handed_over(lab):
    """The backup has blue on a VLAN, which then passes to green on h0. Blue's VM on h1 keeps its device."""
    network = lab.provider("blue", "172.20.9.0/24", vlan=100)
    blues = [lab.vm("blue", network, "h1", fixed_ips=[{"ip_address": f"172.20.9.{it}"}]) for it in (77, 78)]
    lab.cloud.backup()
    for vm in blues:
        lab.api.must("DELETE", f"/ports/{vm.port}")
    lab.api.must("DELETE", f"/networks/{network.id}")
    time.sleep(2 * lab.cloud.hold_down)
    return blues, lab.vm("green", lab.provider("green", "172.20.9.0/24", vlan=100), "h0")


def withheld():
    """h0's agent is down during the restore. In the control it runs."""
    lab = Lab(cable=("h0", "h1"))
    blues, _ = handed_over(lab)
    if not CONTROL:
        lab.cloud.kill("h0")
    lab.restore()
    time.sleep(10)
    arrived, read = len(send(*blues, gap=0.05)), [lab.guests.status(it) for it in blues]
    return "ACTIVE" in read and not arrived, f"the ports read {read}, and {arrived} of 20 datagrams pass between them"


def lent_vlan(lab, guest, first):
    """An admin's VLAN network, which only one project may use."""
    pool = {"start": f"172.20.9.{first}", "end": f"172.20.9.{first + 9}"}
    network = lab.provider("admin", "172.20.9.0/24", vlan=100, allocation_pools=[pool])
    share = {"object_type": "network", "object_id": network.id, "action": "access_as_shared", "target_tenant": guest}
    lab.api.must("POST", "/rbac-policies", {"rbac_policy": share})
    return network


def lent():
    """The admin lends a VLAN to blue, and after the backup to green. h0 misses the restore, except in the control."""
    lab = Lab(cable=("h0", "h1"))
    network = lent_vlan(lab, "blue", 10)
    blue = lab.vm("blue", network, "h1")
    lab.cloud.backup()
    lab.api.must("DELETE", f"/ports/{blue.port}")
    lab.api.must("DELETE", f"/networks/{network.id}")
    time.sleep(2 * lab.cloud.hold_down)
    green = lab.vm("green", lent_vlan(lab, "green", 20), "h0")
    if not CONTROL:
        lab.cloud.cut("h0", lab.cloud.relays)
    lab.restore()
    time.sleep(8)
    arrived = len(send(blue, green, 30, gap=0.05))
    return arrived, f"{arrived} of 30 datagrams of blue's VM reached green's; status says {lab.problems()}"


def trunk():
    """A subport's network is set down. In the control the subport itself is."""
    lab = Lab()
    parent, other = lab.vm("red", lab.network("red", "172.20.1.0/24"), "h0"), lab.network("red", "172.20.2.0/24")
    port = lab.api.create("red", "port", network_id=other.id)["id"]
    tagged = [{"port_id": port, "segmentation_type": "vlan", "segmentation_id": 10}]
    path = "/trunks/" + lab.api.create("red", "trunk", port_id=parent.port, sub_ports=tagged)["id"]
    require(lambda: lab.api.must("GET", path)["trunk"]["status"] == "ACTIVE", "an active trunk")
    lab.edit(*(("port", port) if CONTROL else ("network", other.id)), "red", admin_state_up=False)
    time.sleep(8)
    status = lab.api.must("GET", path)["trunk"]["status"]
    return status == "BUILD", f"8 s later, the trunk reads {status}"


def deaf():
    """The first API server misses the relay of the gateway and the host. In the control it hears all."""
    lab = Lab(hosts=1)
    for name in ("h0", "g0"):
        lab.cloud.nodes[name].relays = lab.cloud.addresses(["r0"], 9697)
    lab.restart("h0", "g0")
    vm = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    require(lambda: send(vm, OUTSIDE), "NAT")
    if not CONTROL:
        lab.cloud.cut("a0", ["r0"])
    time.sleep(8)
    done = lab.run("retire g0")
    time.sleep(4)
    return not done.returncode, f"{len(send(vm, OUTSIDE))} of 20 datagrams get out after retire said {done.said}"


def call_off():
    """A move's new host dies, and the port is bound to the host that it has. A relay is dead, except in the control."""
    lab = Lab()
    if not CONTROL:
        lab.cloud.kill("r2")
    vm = lab.vm("red", lab.network("red", "172.20.1.0/24"), "h0")
    time.sleep(4)
    lab.guests.prepare(vm, "h1")
    time.sleep(2)
    lab.cloud.reboot("h1")
    time.sleep(7)
    lab.guests.bind(vm, "h0")
    time.sleep(4)
    left = lab.api.must("GET", "/meshgate/v1/hosts?prepared=true").get("prepared", [])
    return left, f"the PUT got 200, and {len(left)} move is still prepared"


tools.main(globals()[sys.argv[1]])
