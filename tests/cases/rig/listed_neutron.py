"""A stand-in for Neutron that only lists, with a public network and one project that has a router and two ports."""

import collections
import http.server
import json
import socketserver
import uuid

from rig.plain import POOL, SWITCH, Incomplete

from linux import spawn

KEYS = {"qos/policies": "policies", "log/logs": "logs"}
PATHS = "quotas subnetpools networks security-groups rbac-policies subnets security-group-rules routers ports floatingips trunks log/logs qos/policies".split()


class Neutron:
    def __init__(self, lab):
        self.lab, self.lists = lab, collections.defaultdict(list)
        lists = self.lists

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                path = self.path.split("?")[0].removeprefix("/v2.0/")
                body = json.dumps({KEYS.get(path, path.rsplit("/", 1)[-1].replace("-", "_")): lists[path]}).encode()
                self.send_response_only(200 if path in PATHS or lists[path] else 404)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        spawn(socketserver.ThreadingTCPServer((SWITCH, 19696), Handler).serve_forever)
        lab.remove_public_network()
        self.public = self.add("networks", "admin", **{"router:external": True})
        self.add("rbac-policies", "admin", object_type="network", object_id=self.public["id"], action="access_as_external", target_tenant="*")
        pool = self.add("subnets", "admin", network_id=self.public["id"], cidr=POOL, ip_version=4, enable_dhcp=False)
        self.network = self.add("networks", "shop", name="web")
        self.subnet = self.add("subnets", "shop", network_id=self.network["id"], cidr="172.20.1.0/24", ip_version=4, gateway_ip="172.20.1.1")
        self.group = self.add("security-groups", "shop", name="default")
        for direction in ("ingress", "egress"):
            self.add("security-group-rules", "shop", security_group_id=self.group["id"], direction=direction, ethertype="IPv4")
        gateway = {"network_id": self.public["id"], "enable_snat": True, "external_fixed_ips": [{"subnet_id": pool["id"], "ip_address": "198.18.0.5"}]}
        self.router = self.add("routers", "shop", name="edge", external_gateway_info=gateway, routes=[])
        self.port(1, device_owner="network:router_interface", device_id=self.router["id"], security_groups=[], port_security_enabled=False)
        self.ports = [self.port(number, **{"binding:host_id": "h0"}) for number in (10, 11)]

    def add(self, path, project, **attributes):
        self.lists[path].append(row := {"id": str(uuid.uuid4()), "project_id": project} | attributes)
        return row

    def address(self, number):
        return {"subnet_id": self.subnet["id"], "ip_address": f"172.20.1.{number}"}

    def port(self, number, project="shop", **more):
        usual = {"mac_address": f"fa:16:3e:77:00:{number:02x}", "fixed_ips": [self.address(number)], "security_groups": [self.group["id"]]}
        return self.add("ports", project, network_id=self.network["id"], **usual | more)

    def run(self, flags="", must=False):
        done = self.lab.cloud.command(f"import {flags}" + f" --from http://{SWITCH}:19696 --from-token any" * ("undo" not in flags), check=False)
        if must and done.returncode:
            raise Incomplete(done.stdout + done.stderr)
        return done
