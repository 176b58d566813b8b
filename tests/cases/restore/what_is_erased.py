#!/usr/bin/env python3
"""What a restore erases, and who goes on believing it. Cases: vlan, address, wait."""

import sys
import time

from rig import tools
from rig.tools import CONTROL, Lab, require, send


def restore_beside(lab, host):
    """The host hears no relay, except in the control. Returns the exit status of the guide's `meshgate wait`."""
    if not CONTROL:
        lab.cloud.deafen(host, lab.cloud.relays)
    lab.restore()
    waited = lab.run("wait").returncode
    time.sleep(2 * lab.cloud.hold_down)
    return waited


def vlan():
    """Green gets a VLAN after the backup. After the restore, that VLAN is free, and blue gets it."""
    lab = Lab(cable=("h0", "h1"))
    lab.cloud.backup()
    former = lab.vm("green", lab.provider("green", "172.20.9.0/24", vlan=100), "h0")
    waited = restore_beside(lab, "h0")
    kind = {"provider:network_type": "vlan", "provider:physical_network": "cable", "provider:segmentation_id": 100}
    made = lab.api.insist("POST", "/networks", {"network": {"project_id": "blue", **kind}})
    if made.status == 409:
        return False, "the VLAN is not given out while a host may still bridge it"
    network = lab.network("blue", "172.20.9.0/24", network=made.body["network"]["id"])
    heir = lab.vm("blue", network, "h1", fixed_ips=[{"ip_address": "172.20.9.77"}])
    arrived = len(send(heir, former, 30, gap=0.05))
    return arrived, f"{arrived} of 30 datagrams of blue's VM reached green's; `meshgate wait` exited with {waited}"


def address():
    """On red's shared network, green gets an address after the backup, and blue the same one after the restore."""
    lab = Lab()
    network = lab.network("red", "172.20.1.0/24")
    lab.edit("network", network.id, shared=True)
    sender = lab.vm("red", network, "h0")
    lab.cloud.backup()
    former = lab.vm("green", network, "h0")
    waited = restore_beside(lab, "h0")
    try:
        heir = lab.vm("blue", network, "h1")
    except tools.Incomplete as refusal:
        if CONTROL or "The cloud was restored" not in str(refusal):
            raise
        return False, "no address is given out while a host may still have the erased port"
    arrived = len(send(sender, former, 30, address=heir.ip, gap=0.05))
    return arrived, (
        f"{arrived} of 30 datagrams for blue's {heir.ip} reached green's VM; `meshgate wait` exited with {waited}"
    )


def wait():
    """A rule is deleted, and a restore brings it back. In the control the backup is from after the deletion."""
    lab = Lab()
    network = lab.network("red", "172.20.1.0/24")
    near, far = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    query = f"/security-group-rules?security_group_id={lab.group('red')}&direction=ingress"
    (rule,) = lab.api.must("GET", query)["security_group_rules"]
    lab.cloud.backup()
    revision = lab.api.insist("DELETE", f"/security-group-rules/{rule['id']}").headers["X-Meshgate-Revision"]
    require(lambda: not send(near, far), "the rule's end")
    if CONTROL:
        lab.cloud.backup()
    lab.restore()
    done = lab.run(f"wait --revision {revision} --timeout 3")
    time.sleep(1)
    arrived = len(send(near, far))
    return done.returncode == 0 and arrived, f"the deleted rule admits {arrived} of 20; wait says {done.said}"


tools.main(globals()[sys.argv[1]])
