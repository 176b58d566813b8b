#!/usr/bin/env python3
"""Events for Nova. Cases: maintenance, network_up, other_owner. A listener answers in Nova's place."""

import http.server
import json
import time
import uuid

from rig.clients import OWNER, WORK, Incomplete, Lab, play, rig, spawn, wait_for

FLAGS = {"api": f"--nova-url http://10.0.0.254:8774/v2.1 --nova-auth {WORK}/nova.toml"}


class Front(http.server.BaseHTTPRequestHandler):
    """Nova behind a proxy. While Nova is away, the proxy sends callers to a status page, as HAProxy's `errorloc` does."""

    is_away, is_hiding, taken, tokens_at_page = False, False, [], []

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
        if Front.is_away:
            return (
                self.reply(503) if rig.CONTROL else self.reply(302, Location="http://10.0.0.254:8080/maintenance.html")
            )
        if Front.is_hiding:
            return self.reply(
                207, json.dumps({"events": [it | {"code": 404, "status": "failed"} for it in events]}).encode()
            )
        Front.taken += [(it["name"], it["tag"]) for it in events]
        self.reply(200, json.dumps({"events": [it | {"code": 200} for it in events]}).encode())

    def do_GET(self):
        Front.tokens_at_page += [self.headers["X-Auth-Token"]] if self.headers["X-Auth-Token"] else []
        self.reply(200, b"<html>Back soon</html>")

    def log_message(self, *_):
        pass


def begin():
    for port in (8774, 8080):
        spawn(http.server.ThreadingHTTPServer(("", port), Front).serve_forever)
    lab = Lab(hosts=1, flags=FLAGS)
    network = lab.network(OWNER, "10.7.1.0/24", lab.router(OWNER))

    def port():
        return lab.api.create(
            OWNER, "port", network_id=network.id, device_id=str(uuid.uuid4()), device_owner="compute:nova"
        )

    return lab, network, port


def maintenance():
    """While Nova restarts, a port is deleted, one gets a floating IP, and a VM starts. In the control the proxy answers 503."""
    lab, _, port = begin()
    deleted, changed, started = port(), port(), port()
    Front.is_away = True
    lab.api.must("DELETE", f"/ports/{deleted['id']}", who=OWNER)
    lab.floating(OWNER, changed["id"])
    lab.boot(started, "h0")
    time.sleep(3)
    Front.is_away = False
    due = {
        ("network-vif-deleted", deleted["id"]),
        ("network-changed", changed["id"]),
        ("network-vif-plugged", started["id"]),
    }
    wait_for(lambda: due <= set(Front.taken), 40)
    lost = sorted(name for name, _ in due - set(Front.taken))
    lines = [line for it in lab.cloud.apis for line in lab.cloud.health(it, path="/metrics")[1].splitlines()]
    counted = [
        it.split("{")[1] for it in lines if it.startswith("meshgate_api_nova_events_total") and not it.endswith(" 0")
    ]
    return (
        lost,
        f"Nova never got {lost}; counted: {counted}; the page got Meshgate's token {len(Front.tokens_at_page)} times",
    )


def network_up():
    """A running VM's network is set down and up again. In the control its port is."""
    lab, network, port = begin()
    guest = lab.boot(port(), "h0")
    kind, path = ("port", f"/ports/{guest.port}") if rig.CONTROL else ("network", f"/networks/{network.id}")
    for is_up, status in ((False, "DOWN"), (True, "ACTIVE")):
        time.sleep(2)
        Front.taken.clear()
        lab.api.must("PUT", path, {kind: {"admin_state_up": is_up}}, OWNER)
        if not wait_for(lambda: lab.guests.status(guest) == status, 10):
            raise Incomplete(f"the port did not turn {status}")
    is_told = wait_for(lambda: ("network-vif-plugged", guest.port) in Front.taken, 15)
    return not is_told, f"the port turned ACTIVE, and Nova got {sorted({name for name, _ in Front.taken})}"


def other_owner():
    """For 3 s Nova hides servers from the account. A running server loses one port, and keeps one on a shared network.

    In the control the one that it keeps is on its own project's network.
    """
    lab, network, port = begin()
    shared = lab.network("admin", "10.7.2.0/24")
    lab.api.must("PUT", f"/networks/{shared.id}", {"network": {"shared": True}})
    deleted = port()
    lab.boot(deleted, "h0")
    lab.vm(OWNER, network if rig.CONTROL else shared, "h0", device_id=deleted["device_id"], device_owner="compute:nova")
    time.sleep(1)
    Front.is_hiding = True
    lab.api.must("DELETE", f"/ports/{deleted['id']}", who=OWNER)
    time.sleep(3)
    Front.is_hiding = False
    is_told = wait_for(lambda: ("network-vif-deleted", deleted["id"]) in Front.taken, 25)
    return not is_told, f"Nova {'got' if is_told else 'never got'} network-vif-deleted"


play(maintenance, network_up, other_owner)
