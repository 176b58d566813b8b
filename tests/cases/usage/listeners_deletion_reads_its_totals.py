#!/usr/bin/env python3
"""A listener's deletion first asks the hosts for its totals."""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig.tools import CONTROL, LBAAS, Connection, Lab, main

LISTENERS, CALLS = 6, 5


def begin(**layout):
    lab = Lab(**layout)
    network = lab.network("red", "172.20.1.0/24")
    client, member = lab.vm("red", network, "h0"), lab.vm("red", network, "h0")
    lab.vm("red", network, "h1")
    pool = {"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"}
    pools = {port: pool | {"members": [{"address": member.ip, "protocol_port": port}]} for port in range(81, 81 + LISTENERS)}
    tree = {"vip_subnet_id": network.subnet}
    tree["listeners"] = [{"protocol": "TCP", "protocol_port": port, "default_pool": it} for port, it in pools.items()]
    balancer = lab.api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": tree}, "red")["loadbalancer"]
    lab.run("wait")
    time.sleep(2)
    for port in list(pools) * CALLS:
        Connection(client, member, balancer["vip_address"], port).near.shutdown(socket.SHUT_WR)
    return lab, balancer, [f"{LBAAS}/listeners/{it['id']}" for it in balancer["listeners"]]


def timed(lab, path):
    began = time.monotonic()
    status = lab.api.call("DELETE", path, who="red", server="a0", timeout=20).status
    return status, round(time.monotonic() - began, 1)


def slow():
    """All listeners are deleted at once while a host without members hangs. The store then freezes, but not in the control."""
    lab, _, listeners = begin(stores=3)
    lab.cloud.pause("h1")
    with ThreadPoolExecutor(LISTENERS) as pool:
        answers = pool.map(lambda it: timed(lab, it), listeners)
        time.sleep(1.85)
        for name in [] if CONTROL else lab.cloud.stores:
            lab.cloud.pause(name)
        answers = list(answers)
    return any(took > 5 for _, took in answers), f"statuses and seconds: {answers}"


def together():
    """All listeners are deleted at once, as by Terraform, while a host without members hangs. In the control they go one by one."""
    lab, balancer, listeners = begin()
    fault = lab.cloud.pause("h1")
    time.sleep(5)
    with ThreadPoolExecutor(1 if CONTROL else LISTENERS) as pool:
        answers = list(pool.map(lambda it: timed(lab, it), listeners))
    fault.end()
    shown = lab.api.must("GET", f"{LBAAS}/loadbalancers/{balancer['id']}/stats", who="red")["stats"]["total_connections"]
    return shown != LISTENERS * CALLS, f"of {LISTENERS * CALLS} connections on a sound host, the balancer shows {shown}; deletions: {answers}"


main({it.__name__: it for it in (slow, together)}[sys.argv[1]])
