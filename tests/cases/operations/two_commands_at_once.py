#!/usr/bin/env python3
"""Two things at once in the control plane.

restore  a gateway is stopped and retired while `restore --replace --fleet` waits for its minute. The control retires it afterwards.
bind     a port is bound to a host while that is retired. One of the two must be refused. The control sends one after the other.
copy     the only API server dies in the deletion of a guest project's rule. It comes back, shows the rule as gone, and dies again.
         The control repeats the deletion before that.
"""
import concurrent.futures
import random
import sys
import threading
import time
import types
import urllib.parse

import rig
from rig import ops

from cloud import WORK
from linux import Incomplete, wait_for


def restore():
    world = rig.World(hosts=1, gateways=2)
    cloud = world.cloud
    cloud.backup()
    fleet = ops.save_fleet(cloud)
    while time.time() % 60 > 52:
        time.sleep(1)

    def retire():
        cloud.stop("g1")
        cloud.retire("g1")

    command = ops.begin(cloud, f"restore {WORK}/backup --replace --fleet {fleet} {cloud.store_flags()}")
    first = command.stdout.readline()
    if not rig.CONTROL:
        if "Waiting" not in first:
            raise Incomplete(f"the restore did not wait: {first}")
        retire()
    text = " ".join((first + command.stdout.read()).split())
    if rig.CONTROL:
        ops.wait_until_open(world)
        retire()
    time.sleep(25)
    is_enrolled, status = '"g1"' in cloud.command("status --json", check=False).stdout, world.api.call("GET", "/networks").status
    return is_enrolled or status != 200, f"25 s later the retired g1 is enrolled: {is_enrolled}; the API answers {status}; restore said: {text}"


def bind():
    world = rig.World(hosts=1, gateways=1)
    api, both, example = world.api, 0, None
    with concurrent.futures.ThreadPoolExecutor(1 if rig.CONTROL else 2) as pool:
        for n in range(30):
            host = f"spare{n}"
            world.cloud.command(f"enrol {host} --role host --tunnel 10.0.7.{n + 1}:6081 --out {WORK}/{host}")
            port = api.create("red", "port", network_id=world.red.networks[0], device_owner="compute:nova")["id"]
            api.must("PUT", f"/ports/{port}", {"port": {"binding:host_id": "h0"}})
            calls = [("DELETE", f"/meshgate/v1/hosts/{host}"), ("PUT", f"/ports/{port}", {"port": {"binding:host_id": host}})]
            random.shuffle(calls)
            if all(it.ok for it in list(pool.map(lambda it: api.call(*it), calls))):
                shown = api.must("GET", f"/ports/{port}")["port"]
                both, example = both + 1, {it: shown[it] for it in ("binding:host_id", "binding:vif_type", "status")}
    return both, f"in {both} of 30 rounds the move and the retirement both succeeded; such a port shows {example}"


def copy():
    world = rig.World(hosts=2, gateways=1, stores=1)
    api, cloud, guests = world.api, world.cloud, world.guests
    api.must("PUT", f"/networks/{world.blue.networks[0]}", {"network": {"shared": True}})
    world.red.networks = world.blue.networks
    caller, server = guests.create(world.blue, 20, "h0"), guests.create(types.SimpleNamespace(**vars(world.red) | {"name": "admin"}), 21, "h1", project_id="red")
    guests.wait_until_active(caller, server)
    series = world.traffic.start(caller, server, every=0.1)
    rule = {"security_group_id": world.red.group, "direction": "ingress", "protocol": "udp", "port_range_min": 7000, "port_range_max": 7000}
    listing = "/security-group-rules?" + urllib.parse.urlencode(rule)
    cloud.stop("a1")
    cloud.apis.remove("a1")
    delay, end, attempt = 0.003, time.monotonic() + 70, 0
    while time.monotonic() < end:
        attempt += 1
        found = api.must("GET", listing, who="red")["security_group_rules"] or [api.create("red", "security_group_rule", **rule)]
        path = f"/security-group-rules/{found[0]['id']}"
        if not ops.answered(series, 10):
            raise Incomplete("no traffic while the rule exists")
        killer = threading.Timer(delay, cloud.stop, ["a0"])
        killer.start()
        deletion = api.call("DELETE", path, who="red")
        killer.join()
        cloud.start("a0")
        wait_for(lambda: api.call("GET", path, who="red").final, 20, 0.005)
        is_gone = api.call("DELETE" if rig.CONTROL else "GET", path, who="red").status == 404
        delay *= 0.85 if is_gone else 1.3  # The kill must come between the deletion's two writes.
        if deletion.ok or not is_gone:
            continue
        waited = cloud.command("wait", check=False)
        cloud.stop("a0")
        time.sleep(4)
        if ops.answered(series, 1):
            time.sleep(15)
            admits = ops.answered(world.traffic.start(caller, server, every=0.1), 2)
            cloud.start("a0")
            if not wait_for(lambda: not ops.answered(series, 1), 15):
                raise Incomplete("the traffic does not depend on that rule")
            return admits, f"in try {attempt} the rule read 404 and `meshgate wait` gave {ops.said(waited)} 20 s later it admitted a new flow: {admits}"
        cloud.start("a0")
    return False, f"in {attempt} tries no rule that was shown as gone admitted anything 4 s later"


if __name__ == "__main__":
    rig.main(globals()[sys.argv[1]])
