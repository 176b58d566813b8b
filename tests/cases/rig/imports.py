"""A small cloud, guests on any port, and a stand-in for Neutron's lists."""

import collections
import contextlib
import fcntl
import http.server
import itertools
import json
import os
import pathlib
import re
import socketserver
import struct
import subprocess
import sys
import types
import uuid

import rig

from cloud import NO_IPV6, POOL, SERVER, WORK  # noqa: F401
from guest_services import SECRET, play_nova, require_sandbox
from linux import Incomplete, inside, now, open_socket, sh, spawn, wait_for  # noqa: F401

SWITCH = "10.0.0.254"
TUNSETIFF, PLAIN_TAP = 0x400454CA, 0x1002


def serve(port, answer):
    """`answer(path, body)` gives a status and a JSON value."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body = answer(self.path, json.loads(sent) if sent else None)
            text = json.dumps(body).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_POST = do_GET

    spawn(socketserver.ThreadingTCPServer((SWITCH, port), Handler).serve_forever)


def join_taps(*ends):
    """Makes a TAP for each namespace and name, and copies frames between the two, as QEMU does."""

    def copy(source, sink):
        while True:
            with contextlib.suppress(OSError):
                os.write(sink, os.read(source, 65536))

    files = []
    for ns, name in ends:
        with inside(ns):
            files.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(files[-1], TUNSETIFF, struct.pack("16sH22x", name.encode(), PLAIN_TAP))
    spawn(copy, *files)
    spawn(copy, *reversed(files))


class Lab:
    """With `proxy`, hosts serve metadata and names."""

    def __init__(self, hosts=2, proxy=False, nova=play_nova, **layout):
        layout = {"hosts": hosts, "gateways": 1, "stores": 1} | layout
        self.cloud = cloud = rig.Cloud(rig.PROJECT, rig.LOGS, rig.Recorder(), **layout)
        pathlib.Path(f"{WORK}/metadata-secret").write_text(SECRET)
        for node in cloud.nodes.values():
            if node.role == "api" and proxy:
                node.flags = f"--metadata-listen {node.ip}:9698 --nova-metadata-url http://{SWITCH}:8775"
                node.flags += f" --nova-metadata-secret {WORK}/metadata-secret"
            if node.role == "host":
                node.flags = proxy * f"--proxy-socket {node.home}/proxy"
        cloud.build()
        require_sandbox()
        self.api, self.numbers = rig.Api(cloud), itertools.count(1)
        if proxy:
            nova((SWITCH, 8775))
            for host in cloud.hosts:
                self.start_proxy(cloud.nodes[host])

    def start_proxy(self, node):
        line = f"""nsenter --net=/run/netns/{node.name} {node.bin}/meshgate proxy --agent-socket {node.home}/proxy
            --credentials {node.home}/keys/credentials --dns-forwarders {SWITCH} --metrics-listen {node.ip}:9706
            --metadata-servers {self.cloud.addresses(self.cloud.apis, 9698)}"""
        subprocess.Popen(line.split(), stderr=open(f"{rig.LOGS}/{node.name}-proxy.log", "a"))

    def applied(self):
        self.api.must("GET", "/meshgate/v1/wait?timeout_ms=5000")

    def show(self, kind, id):
        return self.api.must("GET", f"/{kind}s/{id}")[kind]

    def edit(self, kind, id, who="admin", **to):
        return self.api.must("PUT", f"/{kind}s/{id}", {kind: to}, who)[kind]

    def network(self, project, cidr, **more):
        network = self.api.create(project, "network", **more)["id"]
        return self.api.create(project, "subnet", network_id=network, ip_version=4, cidr=cidr)

    def guest(self, port, host, bridge="", is_tap=False):
        """A namespace on a port that is bound to that host. With a `bridge`, it is still on Neutron."""
        ip = next(it["ip_address"] for it in port["fixed_ips"] if ":" not in it["ip_address"])
        made = types.SimpleNamespace(ns=f"vm{next(self.numbers)}", ip=ip, port=port["id"], host=host)
        made.device = f"tap{port['id'][:11]}"
        sh(f"ip netns add {made.ns}")
        peer = f"peer eth0 netns {made.ns} address {port['mac_address']} mtu 1370"
        if is_tap:
            join_taps((host, made.device), (made.ns, "eth0"))
            sh(f"ip link set {made.device} mtu 1370", host)
            sh(f"ip link set eth0 address {port['mac_address']} mtu 1370", made.ns)
        else:
            sh(f"ip link add {made.device} {bridge and 'master ' + bridge} type veth {peer}", host)
        sh(f"ip link set {made.device} up", host)
        sh(f"{NO_IPV6}; ip link set lo up; ip link set eth0 up; ip addr add {ip}/24 dev eth0", made.ns)
        sh(f"ip route add default via {ip.rsplit('.', 1)[0]}.1", made.ns)
        if not bridge:
            self.await_active(made)
        return made

    def vm(self, project, subnet, host, **more):
        port = self.api.create(project, "port", network_id=subnet["network_id"], **more)
        return self.guest(self.edit("port", port["id"], **{"binding:host_id": host}), host)

    def switch_over(self, guest):
        sh(f"ip link set {guest.device} nomaster", guest.host)
        self.await_active(guest)

    def await_active(self, guest):
        if not wait_for(lambda: self.show("port", guest.port)["status"] == "ACTIVE", 20):
            raise Incomplete("a guest did not turn ACTIVE")


class Neutron:
    """Only lists, for Octavia too. It begins with a public network."""

    def __init__(self, lab):
        self.lab, self.lists, self.macs = lab, collections.defaultdict(list), itertools.count(1)
        serve(19696, self._answer)
        self.public = self.add("networks", "admin", **{"router:external": True})
        self.share(self.public, "*", "access_as_external")
        self.pool = self.add("subnets", "admin", network_id=self.public["id"], cidr=POOL, ip_version=4)

    def _answer(self, path, _body):
        path = path.split("?")[0].removeprefix("/v2.0/")
        return 200, {path.rsplit("/", 1)[-1].replace("-", "_"): self.lists[path]}

    def add(self, path, project, **attributes):
        self.lists[path].append(row := {"id": str(uuid.uuid4()), "project_id": project} | attributes)
        return row

    def share(self, network, target, action="access_as_shared"):
        policy = {"object_type": "network", "object_id": network["id"], "action": action, "target_tenant": target}
        return self.add("rbac-policies", network["project_id"], **policy)

    def group(self, project, name="default", **ingress):
        group = self.add("security-groups", project, name=name)["id"]
        for rule in ({"direction": "egress"}, {"direction": "ingress"} | ingress):
            self.add("security-group-rules", project, security_group_id=group, ethertype="IPv4", **rule)
        return group

    def router(self, project, address):
        addresses = [{"subnet_id": self.pool["id"], "ip_address": address}]
        gateway = {"network_id": self.public["id"], "enable_snat": True, "external_fixed_ips": addresses}
        return self.add("routers", project, external_gateway_info=gateway, routes=[])

    def subnet(self, project, prefix, router=None, **of_network):
        """`prefix` is the first three numbers of a /24."""
        network = self.add("networks", project, **of_network)["id"]
        ranges = {"cidr": f"{prefix}.0/24", "ip_version": 4, "gateway_ip": f"{prefix}.1"}
        subnet = self.add("subnets", project, network_id=network, **ranges)
        if router:
            owner = {"device_owner": "network:router_interface", "device_id": router["id"]}
            self.port(subnet, 1, port_security_enabled=False, **owner)
        return subnet

    def port(self, subnet, number, group=None, host="", **more):
        usual = {
            "network_id": subnet["network_id"],
            "mac_address": f"fa:16:3e:77:00:{next(self.macs):02x}",
            "fixed_ips": [{"subnet_id": subnet["id"], "ip_address": subnet["cidr"].replace("0/24", str(number))}],
            "security_groups": [group] if group else [],
        }
        if host:
            usual |= {"binding:host_id": host, "device_owner": "compute:nova", "device_id": str(uuid.uuid4())}
        return self.add("ports", subnet["project_id"], **usual | more)

    def floating(self, port, address):
        target = {"port_id": port["id"], "fixed_ip_address": port["fixed_ips"][0]["ip_address"]}
        public = {"floating_network_id": self.public["id"], "floating_ip_address": address}
        return self.add("floatingips", port["project_id"], **public, **target)

    def run(self, flags="", must=True):
        source = f" --from http://{SWITCH}:19696 --octavia http://{SWITCH}:19696 --from-token any"
        done = self.lab.cloud.command(f"import {flags}" + source * ("--undo" not in flags), check=False)
        print(f"meshgate import {flags}: exit {done.returncode}\n{done.stdout}{done.stderr}", flush=True)
        if must and done.returncode:
            raise Incomplete("the import failed")
        return done


def answered(guest, address, count=20):
    """How many of so many pings get an answer."""
    text = sh(f"ping -nq -c {count} -i 0.1 -W 1 {address}", guest.ns, check=False)
    return int(re.search(r"(\d+) received", text)[1])


def dig(guest, words):
    """The records of the answer, or else its status."""
    text = sh(f"dig +tries=1 +time=2 +noall +comments +answer @169.254.169.253 {words}", guest.ns, check=False)
    status = (re.findall(r"status: (\w+)", text) or ["no answer"])[0]
    return sorted(line.split()[-1] for line in text.splitlines() if line and line[0] != ";") or status


def play(*cases):
    """Plays the case that the first argument names."""
    rig.main({it.__name__: it for it in cases}[sys.argv[1]])
