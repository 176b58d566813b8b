"""Hosts leave a trial cloud as `meshgate join` advises (stop the units, empty /etc/meshgate), and are enrolled in a working cloud.

arguments: HOW_MANY, then `busy` if the working cloud has had more writes, `rebooted`, and `control`, which empties the hosts' other folders too.
"""

import shutil
import sys
import time

import rig
from rig import plain

from linux import wait_for


def case():
    count = int(sys.argv[1])
    lab = plain.Lab(hosts=count + 8, gateways=1, later=[f"h{it}" for it in range(count, count + 8)])
    cloud, api = lab.cloud, lab.api
    moved, own = cloud.hosts[:count], cloud.hosts[count:]
    network = lab.network("red", "192.168.7.0/24")
    for host in moved:
        api.create("admin", "port", network_id=network.id, **{"binding:host_id": host})
    for it in range(100):
        api.must("PUT", f"/networks/{network.id}", {"network": {"description": str(it)}})
    lab.applied()
    print("the trial:", cloud.command("status", check=False).stdout.splitlines()[-2:])

    # The same addresses now belong to another cloud, with another secret.
    for name in cloud.nodes:
        cloud.stop(name)
    for name, node in cloud.nodes.items():
        keeps = name in moved and not rig.CONTROL
        for folder in [f"{node.home}/keys"] + [f"{node.disk}/data"] * (not keeps) + [node.memory] * (not keeps or "rebooted" in sys.argv):
            shutil.rmtree(folder, ignore_errors=True)
        if "rebooted" in sys.argv:
            node.new_boot()
    cloud._write_secrets()
    for name in cloud.control:
        cloud.enrol(name)
        cloud.start(name)
    wait_for(lambda: all(map(cloud.healthy, cloud.control)), 60)
    cloud.command("init")
    cloud.join(*own, *cloud.gateways)
    network = lab.network("blue", "192.168.7.0/24")
    for it in range(600 if "busy" in sys.argv else 0):
        api.must("PUT", f"/networks/{network.id}", {"network": {"description": str(it)}})
    time.sleep(5)
    print("the working cloud:", cloud.command("status", check=False).stdout.splitlines()[-2:])

    for name in moved:
        cloud.enrol(name)
    for name in moved:
        cloud.start(name)
    are_served = wait_for(lambda: all(it["connected"] for it in cloud.status()["hosts"]), 30)
    time.sleep(5)
    answers = [api.call("GET", "/networks", who="blue", server=it).status for it in cloud.apis]
    return not are_served or answers != [200, 200], f"the hosts from the trial are served: {bool(are_served)}; the API answers {answers}"


rig.main(case)
