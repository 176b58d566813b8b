#!/usr/bin/env python3
"""An import is interrupted, an admin then deletes an imported rule and moves a port, and the import is run again without --overwrite.

The command reaches the API through a proxy, and is killed once its first write has been answered. The control lets it finish.
"""
import contextlib
import http.server
import json
import socketserver
import subprocess

from rig.listed_neutron import Neutron
from rig.plain import SWITCH, Incomplete, Lab, rig

from linux import spawn


def sharing_project():
    """The project lodger has a port on another's network, and so takes several transactions."""
    lab = Lab()
    neutron = Neutron(lab)
    neutron.add("rbac-policies", "shop", object_type="network", object_id=neutron.network["id"], action="access_as_shared", target_tenant="lodger")
    group = neutron.add("security-groups", "lodger", name="default")["id"]
    neutron.add("security-group-rules", "lodger", security_group_id=group, direction="ingress", ethertype="IPv4")
    neutron.port(20, "lodger", security_groups=[group], **{"binding:host_id": "h0"})
    neutron.run(must=True)
    return lab, neutron


def watched_import(lab, after_write, flags=f"--from http://{SWITCH}:19696 --from-token any"):
    """Calls `after_write` with the command's process whenever a write of its has been saved."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            reply = lab.api.call(self.command, self.path, body, server="a0")
            if self.command == "POST" and self.path.endswith("/import"):
                after_write(process)
            content = reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
            with contextlib.suppress(OSError):
                self.send_response_only(reply.status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        do_GET = do_POST = forward

    server = socketserver.ThreadingTCPServer((SWITCH, 0), Proxy)
    spawn(server.serve_forever)
    environment = lab.cloud.environment | {"MESHGATE_API": f"http://{SWITCH}:{server.server_address[1]}"}
    process = subprocess.Popen([f"{lab.cloud.bin}/meshgate", "import", *flags.split()], env=environment)
    return process.wait()


def is_unfinished(lab):
    return lab.api.must("GET", "/meshgate/v1/import")["lodger"]["standing"] == "unfinished"


def case():
    lab, neutron = sharing_project()
    rule, port = neutron.lists["security-group-rules"][-1]["id"], neutron.lists["ports"][-1]["id"]
    neutron.lists["ports"][-1]["name"] = "renamed"
    status = watched_import(lab, lambda process: not rig.CONTROL and is_unfinished(lab) and process.kill())
    if bool(status) == rig.CONTROL:
        raise Incomplete(f"the import ended with {status}")
    edits = [lab.api.insist("DELETE", f"/security-group-rules/{rule}"), lab.api.insist("PUT", f"/ports/{port}", {"port": {"binding:host_id": "h1"}}, "nova")]
    again = neutron.run()
    is_back, host = lab.api.insist("GET", f"/security-group-rules/{rule}").ok, lab.api.must("GET", f"/ports/{port}")["port"]["binding:host_id"]
    evidence = f"the rule's deletion and the move to h1 got {[it.status for it in edits]}; the next import exited with {again.returncode}"
    return edits[0].ok and is_back or edits[1].ok and host != "h1", f"{evidence}; the rule is back: {is_back}; the port is on {host}"


if __name__ == "__main__":
    rig.main(case)
