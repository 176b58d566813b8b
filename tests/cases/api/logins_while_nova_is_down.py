#!/usr/bin/env python3
"""Nova answers 503 while 300 servers have events. In the control it is well.

Keystone has 4 workers, and takes 300 ms for a password and 10 ms for a token. A user lists networks meanwhile.
"""

import pathlib
import socketserver
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from rig import connectors
from rig.connectors import rig

socketserver.TCPServer.request_queue_size = 512
KEYSTONE = "http://10.0.0.254:5000/v3"
TOKEN = {"expires_at": "2099-01-01T00:00:00Z", "project": {"id": "blue"}, "roles": [{"name": "member"}]}
SECONDS = 20


def case():
    logins, workers = [], ThreadPoolExecutor(4)

    def keystone(method, *_):
        logins.extend([1] * (method == "POST"))
        workers.submit(time.sleep, 0.3 if method == "POST" else 0.01).result()
        return 200, {"token": TOKEN}

    connectors.serve(5000, keystone)
    connectors.serve(8774, lambda *_: (200 if rig.CONTROL else 503, {}))
    account = pathlib.Path("/run/account.toml")
    account.touch(0o600)
    account.write_text(f'auth_url = "{KEYSTONE}"\nname = "meshgate"\npassword = "made-up"\nproject = "service"\n')
    flags = f"--keystone-url {KEYSTONE} --nova-url http://10.0.0.254:8774/v2.1 --nova-auth {account}"
    api = rig.World(tenants=False, stores=1, hosts=1, gateways=1, flags={"api": flags}).api

    def ask():
        began = time.monotonic()
        if not api.call("GET", "/networks", server="a0", headers={"X-Auth-Token": "user"}, timeout=60).ok:
            raise connectors.Incomplete("the user's token does not work")
        return time.monotonic() - began

    ask()
    network = api.create("red", "network")["id"]
    ports = [
        {"network_id": network, "device_id": str(uuid.uuid4()), "device_owner": "compute:nova"} for _ in range(300)
    ]
    api.must("POST", "/ports", {"ports": ports}, "red")
    api.create("red", "subnet", network_id=network, ip_version=6, cidr="fd00::/64", ipv6_address_mode="slaac")
    end, times = time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        times.append(ask())
        time.sleep(1)
    return max(times) > 1, f"{len(logins)} logins in {SECONDS} s; the user's slowest read took {max(times):.2f} s"


rig.main(case)
