#!/usr/bin/env python3
"""What a new epoch does while one host lacks it."""

import pathlib
import sys
import time

from rig import tools


def begin():
    lab = tools.Lab(hosts=3, cable=("h0", "h1"))
    network, machine = lab.provider("red", "172.20.1.0/24"), lab.machine("router", "172.20.1.1")
    guest = lab.vm("red", network, "h0")
    tools.require(lambda: tools.send(guest, machine), "a datagram to the physical router")
    return lab, network, machine, guest


def new_epoch(lab):
    lab.cloud.kill("h2")
    time.sleep(1)
    lab.begin_epoch("new-epoch")
    time.sleep(3)


def restarted():
    """A host without VMs is down. Red goes on editing, and the agent of its VM on a provider network then restarts.

    In the control that agent restarts before the edits.
    """
    lab, _, machine, guest = begin()
    log = pathlib.Path(lab.cloud.nodes["h0"].memory, "runtime/config.log")
    new_epoch(lab)
    if tools.CONTROL:
        lab.restart("h0")
    edits, size = 0, 0
    while size <= (size := log.stat().st_size):
        options = [{"opt_name": "bootfile-name", "opt_value": str(edits % 2) * 200}]
        lab.edit("port", guest.port, extra_dhcp_opts=options)
        edits += 1
    time.sleep(2)
    before = len(tools.send(guest, machine))
    if not tools.CONTROL:
        lab.restart("h0")
    time.sleep(10)
    after, status = len(tools.send(guest, machine)), lab.api.must("GET", f"/ports/{guest.port}")["port"]["status"]
    return after < before, (
        f"after {edits} edits the agent has rewritten its log, and {before} of 20 datagrams reach the physical router; "
        f"10 s after its restart {after} do; the port is {status}"
    )


def revived_vip():
    """The backup has an unbound port of red's, whose address green has had since on h0. Red makes it a VIP's.

    h0 hears no relay, except in the control.
    """
    lab = tools.Lab()
    network = lab.network("blue", "172.20.1.0/24")
    lab.edit("network", network.id, shared=True)
    port = lab.api.create("red", "port", network_id=network.id)
    client, member = (lab.vm("red", network, it) for it in ("h0", "h1"))
    lab.cloud.backup()
    lab.api.must("DELETE", f"/ports/{port['id']}", who="red")
    lab.run("wait")
    time.sleep(1)
    former = lab.vm("green", network, "h0")
    lab.run("wait")
    if not tools.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.restore()
    time.sleep(5)
    bound = (
        lab.api.call("PUT", f"/ports/{port['id']}", {"port": {"binding:host_id": "h1"}}) if not tools.CONTROL else None
    )
    pool = {"protocol": "UDP", "lb_algorithm": "ROUND_ROBIN", "members": [{"address": member.ip, "protocol_port": 53}]}
    tree = {"vip_port_id": port["id"], "listeners": [{"protocol": "UDP", "protocol_port": 53, "default_pool": pool}]}
    made = lab.api.call("POST", f"{tools.LBAAS}/loadbalancers", {"loadbalancer": tree}, "red")
    time.sleep(4)
    leaked = len(tools.send(client, former, port=53))
    return made.ok and leaked, (
        f"a binding of that port gets {bound and bound.status}, and a load balancer on it {made.status}; "
        f"green's VM gets {leaked} of the 20 datagrams that red sends to its VIP"
    )


tools.main(globals()[sys.argv[1]])
