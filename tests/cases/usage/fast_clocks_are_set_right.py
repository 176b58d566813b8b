#!/usr/bin/env python3
"""The API servers' clocks are 20 s fast, and are set right. In the control they were always right."""

import json
import time

from rig.imports import POOL, rig, wait_for


def case():
    cloud = rig.Cloud(rig.PROJECT, rig.LOGS, rig.Recorder(), hosts=1, gateways=1, stores=1)
    for name in cloud.apis:
        cloud.nodes[name].flags = f"--dir {cloud.nodes[name].disk}/data"
        cloud.nodes[name].clock = None if rig.CONTROL else "+20"
    cloud.build()
    api = rig.Api(cloud)
    public = api.create("admin", "network", **{"router:external": True})["id"]
    api.create("admin", "subnet", network_id=public, cidr=POOL, ip_version=4)
    network = api.create("red", "network")["id"]
    subnet = api.create("red", "subnet", network_id=network, cidr="172.20.1.0/24", ip_version=4)["id"]
    router = api.create("red", "router", external_gateway_info={"network_id": public})["id"]
    api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": subnet}, "red")
    first, second = (api.create("red", "port", network_id=network, name=it)["id"] for it in ("first", "second"))
    floating = api.create("red", "floatingip", floating_network_id=public, port_id=first)
    time.sleep(25)
    for name in cloud.apis:
        cloud.nodes[name].clock = None
        cloud.kill(name).end()
    wait_for(lambda: all(map(cloud.healthy, cloud.apis)), 30)
    time.sleep(2)
    api.must("PUT", f"/floatingips/{floating['id']}", {"floatingip": {"port_id": second}}, "red")
    time.sleep(8)

    def ask(flags=""):
        text = cloud.command(f"whois {floating['floating_ip_address']} --json {flags}", check=False).stdout
        return json.JSONDecoder().raw_decode(text)[0]

    answers = [ask()]
    time.sleep(15)
    answers.append(ask(f"--at {answers[0]['at']}"))
    shown = [(it["certain"], [holder["name"] for holder in it["holders"] if holder["name"]]) for it in answers]
    is_wrong = any(certain and "second" not in names for certain, names in shown)
    return is_wrong, f"of the time 8 s after the move to `second`, whois says (certain, ports) {shown[0]}, and later {shown[1]}"


rig.main(case)
