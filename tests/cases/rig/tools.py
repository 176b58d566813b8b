"""A small cloud with ledgers, guests without background traffic, and the operator's steps."""

import contextlib
import itertools
import json
import pathlib
import random
import socket
import sys
import time
import types
import uuid

import rig

from cloud import NO_IPV6, OTHER_SERVER, WORK
from guests import Guest, Guests
from linux import SO_RCVBUFFORCE, Incomplete, now, open_socket, sh, wait_for

CONTROL, main = rig.CONTROL, rig.main
OUTSIDE = types.SimpleNamespace(ns="outside", ip=OTHER_SERVER)
LBAAS = "/load-balancer/v2/lbaas"


class NoTraffic:
    def join(self, *_, **__):
        return []

    leave = serve = join


class Lab:
    """The hosts in `cable` are on a physical network of that name."""

    def __init__(self, hosts=2, gateways=1, stores=1, cable=(), **layout):
        layout |= {"hosts": hosts, "gateways": gateways, "stores": stores}
        self.cloud = cloud = rig.Cloud(rig.PROJECT, rig.LOGS, rig.Recorder(), **layout)
        for name in cloud.apis:
            cloud.nodes[name].flags = f"--dir {cloud.nodes[name].disk}/data"
        for name in cable:
            cloud.nodes[name].flags = "--physical-network cable=eth1"
        cloud.build()
        self.api = rig.Api(cloud)
        self.guests = Guests(cloud, self.api, NoTraffic(), random.Random())
        self.public, self.numbers, self.epochs = self.guests.public, itertools.count(1), itertools.count(1000)
        self.groups = {}
        sh("ip link add switch up type bridge mcast_snooping 0", "hubs")
        for host in cable:
            sh(f"ip link add to-{host} up master switch type veth peer eth1 netns {host}", "hubs")
            sh("ip link set eth1 up", host)

    def run(self, arguments):
        """An operator's command, which may fail."""
        done = self.cloud.command(arguments, check=False)
        done.said = f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}"
        print(f"{now():7.2f} $ meshgate {arguments.split(' --store ')[0]}\n        {done.said[:600]}", flush=True)
        return done

    def opens(self, limit=30):
        servers = self.cloud.apis
        return wait_for(lambda: all(self.api.call("GET", "/routers", server=it).ok for it in servers), limit, 0.3)

    def begin_epoch(self, command):
        self.run(f"{command} --epoch {next(self.epochs)} {self.cloud.rebuild_flags()}")
        if not self.opens():
            raise Incomplete(f"the epoch did not open: {self.problems()}")

    def restore(self, file="backup"):
        self.begin_epoch(f"restore {WORK}/{file} --replace")

    def lose_store_disks(self):
        for fault in [self.cloud.reboot(name, "empty") for name in self.cloud.stores]:
            fault.end()
        self.well(*self.cloud.stores)

    def problems(self):
        return self.cloud.status()["problems"]

    def edit(self, kind, id, who="admin", **to):
        return self.api.must("PUT", f"/{kind}s/{id}", {kind: to}, who)[kind]

    def restart(self, *names):
        for name in names:
            self.cloud.kill(name).end()
        self.well(*names)

    def well(self, *names):
        if not wait_for(lambda: all(map(self.cloud.healthy, names)), 60):
            raise Incomplete(f"not healthy: {[(name, self.cloud.health(name)) for name in names]}")

    def group(self, project):
        """One that admits everything."""
        if project not in self.groups:
            self.groups[project] = group = self.api.create(project, "security_group", name="open")["id"]
            self.api.create(project, "security_group_rule", security_group_id=group, direction="ingress")
        return self.groups[project]

    def router(self, project):
        return self.api.create(project, "router", external_gateway_info={"network_id": self.public})

    def network(self, project, cidr, router=None, network=None, **more):
        network = network or self.api.create(project, "network")["id"]
        subnet = self.api.create(project, "subnet", network_id=network, ip_version=4, cidr=cidr, **more)
        if router:
            self.api.must("PUT", f"/routers/{router['id']}/add_router_interface", {"subnet_id": subnet["id"]}, project)
        return types.SimpleNamespace(id=network, subnet=subnet["id"])

    def provider(self, project, cidr, vlan=None, **more):
        kind = {"provider:network_type": "vlan" if vlan else "flat", "provider:physical_network": "cable"}
        kind |= {"provider:segmentation_id": vlan} if vlan else {}
        network = self.api.create("admin", "network", project_id=project, **kind)["id"]
        return self.network(project, cidr, network=network, **more)

    def machine(self, name, ip):
        """A physical machine on the cable."""
        sh(f"ip netns add {name}")
        sh(f"ip link add to-{name} up master switch type veth peer eth0 netns {name}", "hubs")
        sh(f"{NO_IPV6}; ip link set lo up; ip link set eth0 mtu 1370 up; ip addr add {ip}/24 dev eth0", name)
        return types.SimpleNamespace(ns=name, ip=ip)

    def vm(self, project, network, host, may_stay_down=False, **more):
        more = {"device_id": str(uuid.uuid4()), "security_groups": [self.group(project)]} | more
        port = self.api.create(project, "port", network_id=network.id, **more)
        guest = Guest(types.SimpleNamespace(name=project), next(self.numbers), 0)
        guest.port, guest.mac, guest.server = port["id"], port["mac_address"], port["device_id"]
        guest.ip = port["fixed_ips"][0]["ip_address"]
        guest.router_ip = guest.ip.rsplit(".", 1)[0] + ".1"
        self.guests.bind(guest, host)
        self.guests.boot(guest, host)
        self.guests.all.append(guest)
        if may_stay_down:
            wait_for(lambda: self.guests.status(guest) == "ACTIVE", 10)
        else:
            self.guests.wait_until_active(guest)
        return guest

    def floating(self, project, port):
        return self.api.create(project, "floatingip", floating_network_id=self.public, port_id=port)

    def balancer(self, project, network, members, protocol="TCP", port=80, **listener):
        members = [{"address": it.ip, "protocol_port": port} for it in members]
        pool = {"protocol": protocol, "lb_algorithm": "ROUND_ROBIN", "members": members}
        listener |= {"protocol": protocol, "protocol_port": port, "default_pool": pool}
        tree = {"vip_subnet_id": network.subnet, "listeners": [listener]}
        return self.api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": tree}, project)["loadbalancer"]

    def ask(self, words):
        return json.loads(self.cloud.command(f"{words} --json", check=False).stdout)


def udp(ns, address="0.0.0.0", port=0):
    sock = open_socket(ns)
    sock.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    sock.bind((address, port))
    sock.settimeout(0.3)
    return sock


def drain(sock):
    got = []
    with contextlib.suppress(OSError):
        while True:
            got.append(sock.recvfrom(70000))
    return got


def send(source, target, count=20, address=None, port=0, gap=0.002):
    """Sends datagrams of 1,000 IP bytes, and returns the sources of those that arrive."""
    with udp(target.ns, target.ip, port) as sink, udp(source.ns) as sock:
        for _ in range(count):
            sock.sendto(bytes(972), (address or target.ip, sink.getsockname()[1]))
            time.sleep(gap)
        return [sender for _, sender in drain(sink)]


def require(condition, what, limit=15):
    if not wait_for(condition, limit, 0.2):
        raise Incomplete(f"this did not happen: {what}")


class Connection:
    """One TCP connection, with both its ends."""

    def __init__(self, source, target, address=None, port=0):
        with open_socket(target.ns, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((target.ip, port))
            listener.listen()
            listener.settimeout(4)
            self.near = open_socket(source.ns, socket.SOCK_STREAM)
            self.near.settimeout(4)
            self.near.connect((address or target.ip, listener.getsockname()[1]))
            self.far, self.seen_as = listener.accept()

    def works(self, within=4):
        try:
            for sender, receiver in ((self.near, self.far), (self.far, self.near)):
                receiver.settimeout(within)
                sender.send(b"x")
                if not receiver.recv(1000):
                    return False
        except OSError:
            return False
        return True


def save_fleet(lab):
    """Returns the flags with which a command reaches the store and reads that file."""
    pathlib.Path(f"{WORK}/saved.json").write_text(lab.cloud.command("fleet").stdout)
    return f"{lab.cloud.store_flags()} --fleet {WORK}/saved.json"


def restore(lab, flags):
    if lab.run(f"restore {WORK}/backup --epoch {next(lab.epochs)} {flags}").returncode or not lab.opens():
        raise Incomplete("the restore failed")


def play(*cases):
    """Plays the case that the first argument names."""
    main({it.__name__: it for it in cases}[sys.argv[1]])
