"""A host leaves a trial cloud, is enrolled in a working one, and first starts after a power cut that one member does not survive. All disks are intact.

Control: the host's folders were emptied.
"""

import shutil
import time

import rig
from rig import plain

from linux import wait_for


def case():
    lab = plain.Lab(hosts=2, gateways=1, stores=3, later=["h1"], flags={"store": "--auto-give-up"})
    cloud, api = lab.cloud, lab.api
    network = lab.network("red", "192.168.7.0/24")
    api.create("admin", "port", network_id=network.id, **{"binding:host_id": "h0"})
    for it in range(150):
        api.must("PUT", f"/networks/{network.id}", {"network": {"description": str(it)}})
    lab.applied()
    time.sleep(3)
    for name in cloud.nodes:
        cloud.stop(name)
    for name, node in cloud.nodes.items():
        for folder in [f"{node.home}/keys", node.memory] + [f"{node.disk}/data"] * (name != "h0" or rig.CONTROL):
            shutil.rmtree(folder, ignore_errors=True)
        node.new_boot()
    cloud._write_secrets()
    for name in cloud.control:
        cloud.enrol(name)
        cloud.start(name)
    wait_for(lambda: all(map(cloud.healthy, cloud.control)), 60)
    cloud.command("init")
    cloud.join("h1", "g0")
    cloud.enrol("h0")
    off = {it: cloud.reboot(it) for it in (*cloud.control, "h1", "g0")}
    for name in off.keys() - {"s0"}:
        off[name].end()
    cloud.start("h0")
    has_writes = wait_for(lambda: api.call("POST", "/networks", {"network": {}}, "blue").ok, 35, 0.5)
    return not has_writes, f"writes within 35 s: {bool(has_writes)}; s1 says {cloud.health('s1')}"


rig.main(case)
