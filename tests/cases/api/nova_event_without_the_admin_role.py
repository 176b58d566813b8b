#!/usr/bin/env python3
"""DB5: for 5 s the --nova-auth account lacks `admin`, so Nova answers each event with 404. A running VM's port is deleted then.

The listener answers as Nova 34 does. In the control the port gets another address instead, which is a `network-changed`.
"""

import http.server
import json
import threading
import time

from rig import services
from rig.services import WORK, Incomplete, rig, wait_for

taken, refused, blind_until = [], [], [0]


class Nova(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        is_blind = time.monotonic() < blind_until[0]
        (refused if is_blind else taken).extend((it["name"], it["tag"]) for it in events)
        body = json.dumps({"events": [it | {"code": 404 if is_blind else 200} for it in events]}).encode()
        self.send_response(207 if is_blind else 200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def case():
    threading.Thread(target=http.server.ThreadingHTTPServer(("", 8774), Nova).serve_forever, daemon=True).start()
    cloud = services.Lab(flags={"api": f"--nova-url http://{services.SWITCH}:8774/v2.1 --nova-auth {WORK}/nova.toml"})
    network, host = cloud.network("red", "192.168.0.0/24"), cloud.cloud.hosts[0]
    first = cloud.vm("red", network, host, device_owner="compute:nova")
    port = cloud.api.create("red", "port", network_id=network.id, device_id=first.server, device_owner="compute:nova")
    second = cloud.vm("red", network, host, port=port)
    if not wait_for(lambda: ("network-vif-plugged", second.port) in taken, 10):
        raise Incomplete("Nova has heard of no plug")
    blind_until[0] = time.monotonic() + 5
    if rig.CONTROL:
        cloud.edit("port", second.port, "red", fixed_ips=[*port["fixed_ips"], {"subnet_id": network.subnet}])
    else:
        cloud.api.must("DELETE", f"/ports/{second.port}", who="red")
    event = ("network-changed" if rig.CONTROL else "network-vif-deleted", second.port)
    wait_for(lambda: event in taken, 45)
    return (
        event not in taken,
        f"{event[0]} was refused {refused.count(event)} times, and taken {taken.count(event)} times",
    )


rig.main(case)
