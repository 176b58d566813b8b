#!/usr/bin/env python3
"""A port is deleted while Nova's proxy answers 200 with a status in JSON. In the control that status is in HTML."""

import http.server
import json
import time
import uuid

from rig.tools import CONTROL, WORK, Lab, main, wait_for

from linux import spawn  # isort: skip


class Front(http.server.BaseHTTPRequestHandler):
    is_away, taken = True, []

    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        if Front.is_away:
            body = b"<html>Back soon</html>" if CONTROL else b'{"status": "maintenance"}'
        else:
            Front.taken += [it["tag"] for it in events]
            body = json.dumps({"events": [it | {"code": 200} for it in events]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def case():
    spawn(http.server.ThreadingHTTPServer(("", 8774), Front).serve_forever)
    lab = Lab(hosts=1, flags={"api": f"--nova-url http://10.0.0.254:8774/v2.1 --nova-auth {WORK}/nova.toml"})
    network = lab.network("red", "10.7.1.0/24")
    port = lab.api.create(
        "red", "port", network_id=network.id, device_id=str(uuid.uuid4()), device_owner="compute:nova"
    )
    lab.api.must("DELETE", f"/ports/{port['id']}", who="red")
    time.sleep(3)
    Front.is_away = False
    is_told = wait_for(lambda: port["id"] in Front.taken, 20)
    return not is_told, f"Nova {'got' if is_told else 'never got'} network-vif-deleted"


main(case)
