"""A cloud that real clients can log in to, and Linux guests on any port."""

import contextlib
import fcntl
import itertools
import json
import os
import pathlib
import random
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time  # noqa: F401
import types

import rig

import webs
from cloud import CALLER, PASSWORD, PROJECTS, SERVER, WORK  # noqa: F401
from guests import Guest, Guests
from linux import Incomplete, inside, now, open_socket, sh, spawn, wait_for  # noqa: F401

LBAAS, POOL6, OUTSIDE6 = "/load-balancer/v2/lbaas", "2001:db8:100::/44", "2001:db8:ffff::2"
PROVIDER, OWNER = "terraform-provider-openstack", "spare"
HEAD = f'terraform {{\n required_providers {{\n openstack = {{ source = "{PROVIDER}/openstack" }}\n }}\n}}\nvariable "e" {{ type = number }}\n'


class NoTraffic:
    def join(self, *_, **__):
        return []

    leave = serve = join


class Cloud(rig.Cloud):
    def _write_secrets(self):
        super()._write_secrets()
        clouds = {}
        with open(f"{WORK}/users.toml", "a") as file:
            for name, project, role in [("admin", "admin", "operator")] + [(it, it, "member") for it in PROJECTS]:
                file.write(f'[[user]]\nname = "{name}-client"\nproject = "{project}"\nroles = ["{role}"]\npassword = "{PASSWORD}"\n')
                clouds[name] = {"auth_type": "v3password", "auth": {
                    "auth_url": f"http://{self.nodes['a0'].ip}:9696/identity/v3", "username": f"{name}-client", "password": PASSWORD,
                    "project_name": project, "user_domain_name": "Default", "project_domain_name": "Default"}}
        pathlib.Path(f"{WORK}/clouds.yaml").write_text(json.dumps({"clouds": clouds}))


def ipv6_on(*devices):
    return "; ".join(f"sysctl -qw net.ipv6.conf.{it}.accept_dad=0 net.ipv6.conf.{it}.disable_ipv6=0" for it in devices)


class Lab:
    def __init__(self, hosts=2, gateways=1, **layout):
        self.cloud = cloud = Cloud(rig.PROJECT, rig.LOGS, rig.Recorder(), hosts=hosts, gateways=gateways, stores=1, **layout)
        for host in cloud.hosts:
            cloud.nodes[host].flags = f"--proxy-socket {cloud.nodes[host].home}/proxy"
        has_web = "--barbican-url" in cloud.flags.get("api", "")  # every host then takes proxies
        if has_web:
            webs.give_flags(cloud, [])
        cloud.build()
        self.web = has_web and webs.Supervisors(cloud, cloud.hosts)
        for host in cloud.hosts:
            node = cloud.nodes[host]
            line = f"nsenter --net=/run/netns/{host} {node.bin}/meshgate proxy --agent-socket {node.home}/proxy --credentials {node.home}/keys/credentials"
            subprocess.Popen(line.split(), stderr=open(f"{rig.LOGS}/{host}-proxy.log", "a"))
        self.api = rig.Api(cloud)
        self.guests = Guests(cloud, self.api, NoTraffic(), random.Random())
        self.public, self.numbers = self.guests.public, itertools.count(1)

    def applied(self):
        self.api.must("GET", "/meshgate/v1/wait?timeout_ms=5000")

    def wire_ipv6(self):
        hops = " ".join(f"nexthop via 2001:db8:fffe::{n}" for n, _ in enumerate(self.cloud.gateways, 2))
        sh(f"""{ipv6_on("lo", "underlay", "border")}; sysctl -qw net.ipv6.conf.all.forwarding=1
            ip addr add 2001:db8:fffe::1/64 dev underlay; ip addr add 2001:db8:ffff::1/64 dev border; ip route add {POOL6} {hops}""")
        sh(f"{ipv6_on('eth0')}; ip addr add {OUTSIDE6}/64 dev eth0; ip -6 route add default via 2001:db8:ffff::1", "outside")
        for n, name in enumerate(self.cloud.gateways, 2):
            sh(f"""{ipv6_on("lo", "eth0", "meshgate0")}; sysctl -qw net.ipv6.conf.all.forwarding=1
                ip addr add 2001:db8:fffe::{n}/64 dev eth0; ip -6 route add default via 2001:db8:fffe::1""", name)

    # Clients, which come from the PATH

    def run(self, who, line, cwd=None, check=False, **more):
        if not shutil.which(line.split()[0]):
            raise Incomplete(f"{line.split()[0]} is not on the PATH")
        kept = {name: value for name, value in os.environ.items() if not name.startswith("OS_") and not name.lower().endswith("_proxy")}
        environment = kept | {"OS_CLIENT_CONFIG_FILE": f"{WORK}/clouds.yaml", "OS_CLOUD": who} | more
        done = subprocess.run(["bash", "-c", line], cwd=cwd, env=environment, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=400)
        if check and done.returncode:
            raise Incomplete(f"{line}: {done.stdout[-600:]}")
        return done

    def terraform(self, who, text):
        """Returns a function that runs one of Terraform's commands on that text, with `var.e` set."""
        if not shutil.which(PROVIDER):
            raise Incomplete(f"{PROVIDER} is not on the PATH")
        folder = pathlib.Path(tempfile.mkdtemp(dir="/run"))
        (folder / "main.tf").write_text(HEAD + text)
        (folder / "rc").write_text(f'provider_installation {{\n dev_overrides {{ "{PROVIDER}/openstack" = "{os.path.dirname(shutil.which(PROVIDER))}" }}\n}}')

        def run(command, e=1, check=False):
            flag = "-detailed-exitcode" if command == "plan" else "-auto-approve"
            line = f"terraform {command} {flag} -no-color -input=false -compact-warnings -parallelism=40 -var=e={e}"
            return self.run(who, line, folder, check, TF_CLI_CONFIG_FILE=str(folder / "rc"), CHECKPOINT_DISABLE="1")

        run.folder = folder
        return run

    # Resources

    def group(self, project, **more):
        """One that admits everything."""
        group = self.api.create(project, "security_group", **more)["id"]
        for version in ("IPv4", "IPv6"):
            self.api.create(project, "security_group_rule", security_group_id=group, direction="ingress", ethertype=version)
        return group

    def router(self, project, **more):
        return self.api.create(project, "router", external_gateway_info={"network_id": self.public}, **more)["id"]

    def network(self, project, cidr, router=None, network=None, **more):
        network = network or self.api.create(project, "network", name=more.get("name", ""))["id"]
        subnet = self.api.create(project, "subnet", network_id=network, ip_version=6 if ":" in cidr else 4, cidr=cidr, **more)
        if router:
            self.api.must("PUT", f"/routers/{router}/add_router_interface", {"subnet_id": subnet["id"]}, project)
        return types.SimpleNamespace(id=network, subnet=subnet["id"])

    def floating(self, project, port=None, **more):
        return self.api.create(project, "floatingip", floating_network_id=self.public, **({"port_id": port} if port else {}), **more)

    def lbaas(self, project, kind, **attributes):
        return self.api.must("POST", f"{LBAAS}/{kind}s", {kind.rsplit("/", 1)[-1]: attributes}, project)[kind.rsplit("/", 1)[-1]]

    def listen(self, project, balancer, protocol, port, addresses, to=None, **more):
        listener = self.lbaas(project, "listener", loadbalancer_id=balancer["id"], protocol=protocol, protocol_port=port)["id"]
        pool = self.lbaas(project, "pool", listener_id=listener, protocol=protocol, lb_algorithm="ROUND_ROBIN")["id"]
        members = [self.lbaas(project, f"pools/{pool}/member", address=it, protocol_port=to or port, **more)["id"] for it in addresses]
        return types.SimpleNamespace(listener=listener, pool=pool, members=members)

    # Guests

    def vm(self, project, network, host, **more):
        return self.boot(self.api.create(project, "port", network_id=network.id, **more), host)

    def boot(self, port, host):
        """A guest on that port, or the port of that name. It has its IPv4 address, and makes IPv6 ones by SLAAC."""
        port = self.api.must("GET", f"/ports?name={port}")["ports"][0] if isinstance(port, str) else port
        guest = Guest(types.SimpleNamespace(name=port["project_id"]), next(self.numbers), 0)
        guest.port, guest.mac = port["id"], port["mac_address"]
        addresses = [it["ip_address"] for it in port["fixed_ips"]]
        guest.ip, guest.six = next((it for it in addresses if ":" not in it), "192.0.0.2"), next((it for it in addresses if ":" in it), None)
        guest.router_ip = guest.ip.rsplit(".", 1)[0] + ".1"
        self.guests.bind(guest, host)
        self.guests.boot(guest, host)
        self.guests.all.append(guest)
        self.guests.wait_until_active(guest)
        sh(ipv6_on("lo", "eth0"), guest.ns)
        return guest


def family(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def serve(ns, name, port):
    """Over TCP and UDP and both IP versions, answers anything with its name and the caller's address."""

    def talk(connection, peer):
        with connection, contextlib.suppress(OSError):
            while data := connection.recv(65536):
                if data.startswith(b"GET"):
                    return connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n")
                connection.sendall(bytes(int(data[5:])) if data.startswith(b"send ") else f"{name} {peer[0].removeprefix('::ffff:')}".encode())

    def accept(sock):
        while True:
            spawn(talk, *sock.accept())

    def answer(sock):
        while True:
            with contextlib.suppress(OSError):
                data, peer = sock.recvfrom(65536)
                sock.sendto(f"{name} {peer[0].removeprefix('::ffff:')}".encode().ljust(len(data)), peer)

    for kind, work in ((socket.SOCK_STREAM, accept), (socket.SOCK_DGRAM, answer)):
        sock = open_socket(ns, kind, socket.AF_INET6)
        sock.bind(("::", port))
        if kind == socket.SOCK_STREAM:
            sock.listen(128)
        spawn(work, sock)


def connect(ns, address, port, udp=False, source=None, limit=1.5):
    sock = open_socket(ns, socket.SOCK_DGRAM if udp else socket.SOCK_STREAM, family(address))
    sock.settimeout(limit)
    if source:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(source)
    with contextlib.suppress(OSError):
        sock.connect((address, port))
    return sock


def ask(sock, size=1):
    """The answer, or None."""
    with contextlib.suppress(OSError):
        sock.getpeername()
        sock.send(b"?" * size)
        return sock.recv(65536).decode().strip() or None


def call(ns, address, port, size=1, **more):
    with connect(ns, address, port, **more) as sock:
        return ask(sock, size)


def until(answer, limit):
    """The first answer within that time, or None."""
    got = []
    wait_for(lambda: got.append(answer()) or got[-1], limit)
    return got[-1]


def vlan(parent, number, port):
    """A namespace that uses the port in that VLAN of the guest. The kernel may have no VLAN devices."""
    name, address = f"{parent.ns}-{number}", port["fixed_ips"][0]["ip_address"]
    sh(f"ip netns add {name}")
    cable = open_socket(parent.ns, socket.SOCK_RAW, socket.AF_PACKET)
    for option in (8, 23):  # PACKET_AUXDATA, PACKET_IGNORE_OUTGOING
        cable.setsockopt(263, option, 1)
    cable.bind(("eth0", 3))
    with inside(name):
        tap = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH22x", b"eth0", 0x1002))

    def add_tags():
        while frame := os.read(tap, 2048):
            cable.send(frame[:12] + struct.pack("!HH", 0x8100, number) + frame[12:])

    def take_tagged():
        while True:
            frame, [(_, _, about)], *_ = cable.recvmsg(2048, 64)
            if struct.unpack_from("H", about, 16)[0] & 0xFFF == number:
                with contextlib.suppress(OSError):
                    os.write(tap, frame)

    sh(f"""ip link set eth0 address {port["mac_address"]} mtu 1370 up
        ip addr add {address}/24 dev eth0; ip route add default via {address.rsplit(".", 1)[0]}.1""", name)
    spawn(add_tags)
    spawn(take_tagged)
    return name


class Site(Lab):
    """A project with a router, an open group, and a default pool of public IPv6."""

    def __init__(self, **layout):
        super().__init__(**layout)
        self.wire_ipv6()
        self.api.create("admin", "subnetpool", name="public6", prefixes=[POOL6], shared=True, is_default=True, max_prefixlen=64)
        self.edge, self.open = self.router(OWNER), self.group(OWNER)

    def dual(self, number, **more):
        made = self.network(OWNER, f"10.7.{number}.0/24", self.edge, self.api.create(OWNER, "network", **more)["id"])
        six = self.api.create(OWNER, "subnet", network_id=made.id, ip_version=6, use_default_subnetpool=True, ipv6_ra_mode="slaac", ipv6_address_mode="slaac")
        self.api.must("PUT", f"/routers/{self.edge}/add_router_interface", {"subnet_id": six["id"]}, OWNER)
        made.six, made.prefix = six["id"], six["cidr"].removesuffix("/64")
        return made

    def guest(self, network, host, **more):
        guest = self.vm(OWNER, network, host, **{"security_groups": [self.open]} | more)
        if hasattr(network, "six") and not wait_for(lambda: guest.six in sh("ip -6 addr", guest.ns), 15, 0.2):
            raise Incomplete("a guest made no IPv6 address")
        return guest

    def balancer(self, network, **more):
        """With `vip`, `public` and, on a dual-stack network, `six`."""
        more |= {"additional_vips": [{"subnet_id": network.six}]} if hasattr(network, "six") else {}
        made = self.lbaas(OWNER, "loadbalancer", vip_subnet_id=network.subnet, **more)
        public = self.floating(OWNER, made["vip_port_id"])["floating_ip_address"]
        return made | {"vip": made["vip_address"], "public": public, "six": next((it["ip_address"] for it in made["additional_vips"]), None)}

    def policy(self, kind, **rule):
        policy = self.api.must("POST", "/qos/policies", {"policy": {"name": "limit", "shared": True}})["policy"]["id"]
        self.api.must("POST", f"/qos/policies/{policy}/{kind}_rules", {f"{kind}_rule": rule})
        return policy

    def subport(self, network, host, is_late):
        """A VM with a trunk, and a namespace on its subport. That joins the trunk before the boot, or after."""
        parent, port = (self.api.create(OWNER, "port", network_id=network.id, security_groups=[self.open]) for _ in range(2))
        entries = [{"port_id": port["id"], "segmentation_type": "vlan", "segmentation_id": 100}]
        trunk = self.api.create(OWNER, "trunk", port_id=parent["id"], sub_ports=[] if is_late else entries)["id"]

        def change(action):
            self.api.must("PUT", f"/trunks/{trunk}/{action}_subports", {"sub_ports": entries}, OWNER)

        guest = self.boot(parent, host)
        sh(f"ping -c 2 -w 10 {SERVER}", guest.ns)
        if is_late:
            change("add")
        made = types.SimpleNamespace(ns=vlan(guest, 100, port), name="the subport", port=port["id"], ip=port["fixed_ips"][0]["ip_address"], change=change)
        self.guests.wait_until_active(made)
        return made


def download(ns, address, port, size, seconds):
    """How many of that many bytes have come in that time."""
    got, end = 0, now() + seconds
    with connect(ns, address, port, limit=seconds) as sock, contextlib.suppress(OSError):
        sock.send(b"send %d" % size)
        while got < size and now() < end:
            got += len(sock.recv(1 << 20))
    return got


def play(*cases):
    """Plays the case that the first argument names."""
    rig.main(lambda: {it.__name__: it for it in cases}[sys.argv[1]]())
