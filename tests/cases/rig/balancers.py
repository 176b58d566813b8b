"""Load balancers: servers that say who they are, clients, and the API's calls."""

import contextlib
import socket
import subprocess
import time

import rig

from guest_services import require_sandbox
from linux import Incomplete, now, open_socket, sh, spawn, wait_for  # noqa: F401

LBAAS = "/load-balancer/v2/lbaas"


def family(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def allow_all(world, tenant):
    for version in ("IPv4", "IPv6"):
        for direction in ("ingress", "egress"):
            world.api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction=direction, ethertype=version)


class Server:
    """Answers each line or datagram with `name source-address source-port length`."""

    def __init__(self, guest, port, address="0.0.0.0", name=None):
        self.name, self.accepted, self.open = name or guest.name, [], set()
        self.tcp, self.udp = (open_socket(guest.ns, kind, family(address)) for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM))
        for sock in (self.tcp, self.udp):
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sock.bind((address, port))
        self.tcp.listen(1024)
        spawn(self._accept)
        spawn(self._datagrams)

    def _say(self, peer, data):
        return f"{self.name} {peer[0]} {peer[1]} {len(data)}".encode().ljust(int(data.split()[0])) + b"\n"

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                sock, peer = self.tcp.accept()
                self.accepted.append((now(), peer))
                self.open.add(sock)
                spawn(self._serve, sock, peer)

    def _serve(self, sock, peer):
        with sock, contextlib.suppress(OSError), sock.makefile("rb") as lines:
            for line in lines:
                sock.sendall(self._say(peer, line))
        self.open.discard(sock)

    def _datagrams(self):
        with contextlib.suppress(OSError, TypeError):
            while True:
                data, peer = self.udp.recvfrom(65536)
                if data or peer is None:
                    self.udp.sendto(self._say(peer, data), peer)

    def stop(self):
        """Open connections go on."""
        for sock in (self.tcp, self.udp):
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)
            sock.close()


def dial(client, address, port, kind=socket.SOCK_STREAM, timeout=2.5, source=None):
    """A connected socket, or None."""
    sock = open_socket(client.ns, kind, family(address))
    sock.settimeout(timeout)
    if source:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(source)
    try:
        sock.connect((address, port))
        return sock
    except OSError:
        sock.close()
        return None


def ask(sock, send=0, get=0):
    """The name of the server that answers, or None."""
    with contextlib.suppress(OSError, AttributeError, IndexError):
        sock.sendall(str(get).encode().ljust(send) + b"\n")
        answer = sock.recv(1 << 20)
        while answer and not answer.endswith(b"\n") and (more := sock.recv(1 << 20)):
            answer += more
        return answer.split()[0].decode()
    return None


def call(client, address, port, **how):
    """One connection, one question."""
    sock = dial(client, address, port, **how)
    with sock or contextlib.nullcontext():
        return ask(sock)


class Balancer:
    def __init__(self, world, project, network, provider="amphora", floating=True, **more):
        self.api, self.project = world.api, project
        subnet = self.api.must("GET", f"/subnets?network_id={network}&ip_version=4")["subnets"][0]["id"]
        self.made = self.create("loadbalancer", vip_subnet_id=subnet, provider=provider, **more)
        self.id, self.vip = self.made["id"], self.made["vip_address"]
        if floating:
            made = self.api.create(project, "floatingip", floating_network_id=world.guests.public, port_id=self.made["vip_port_id"])
            self.floating, self.public = made["id"], made["floating_ip_address"]

    def create(self, kind, **attributes):
        return self.api.must("POST", f"{LBAAS}/{kind}s", {kind: attributes}, self.project)[kind]

    def serve(self, port, addresses, member_port, protocol="TCP", algorithm="ROUND_ROBIN", **listener):
        """A listener with a pool and members."""
        return Service(self, port, addresses, member_port, protocol, algorithm, listener)


class Service:
    def __init__(self, balancer, port, addresses, member_port, protocol, algorithm, listener):
        self.balancer, self.api, self.project = balancer, balancer.api, balancer.project
        self.listener = balancer.create("listener", loadbalancer_id=balancer.id, protocol=protocol, protocol_port=port, **listener)["id"]
        self.pool = balancer.create("pool", listener_id=self.listener, protocol=protocol, lb_algorithm=algorithm)["id"]
        self.members = [self.add(it, member_port) for it in addresses]

    def request(self, method, path, body=None):
        return self.api.must(method, f"{LBAAS}/{path}", body, self.project)

    def add(self, address, port, **more):
        return self.request("POST", f"pools/{self.pool}/members", {"member": {"address": address, "protocol_port": port, **more}})["member"]["id"]

    def set_member(self, number, **attributes):
        self.request("PUT", f"pools/{self.pool}/members/{self.members[number]}", {"member": attributes})

    def set_listener(self, **attributes):
        self.request("PUT", f"listeners/{self.listener}", {"listener": attributes})

    def monitor(self, kind="TCP", delay=1, timeout=1, max_retries=1, max_retries_down=1, **more):
        return self.balancer.create("healthmonitor", pool_id=self.pool, type=kind, delay=delay, timeout=timeout,
                                    max_retries=max_retries, max_retries_down=max_retries_down, **more)["id"]

    def status(self, number):
        return self.request("GET", f"pools/{self.pool}/members/{self.members[number]}")["member"]["operating_status"]

    def stats(self):
        return self.request("GET", f"listeners/{self.listener}/stats")["stats"]


def need(condition, what, limit=15):
    if not wait_for(condition, limit, 0.2):
        raise Incomplete(what)


def settle():
    """Longer than a change may take to reach every host."""
    time.sleep(3.2)


def add_proxy(world, host):
    """Restarts a host's agent with a socket for its proxy, and starts that. HTTP monitors need it."""
    cloud, node = world.cloud, world.cloud.nodes[host]
    require_sandbox()
    node.flags = f"--proxy-socket {node.home}/proxy"
    cloud.kill(host).end()
    need(lambda: cloud.healthy(host), f"{host} did not restart")
    command = f"nsenter --net=/run/netns/{host} {cloud.bin}/meshgate proxy --agent-socket {node.home}/proxy --credentials {node.home}/keys/credentials"
    with open(f"{rig.LOGS}/{host}-proxy.log", "a") as log:
        return subprocess.Popen(command.split(), stdout=log, stderr=log)


def serve_http(guest, port, takes=0.0, address="0.0.0.0"):
    """Answers every request with 200 after that many seconds. Returns the list of the requests' times."""
    listener, times = open_socket(guest.ns, socket.SOCK_STREAM, family(address)), []
    listener.bind((address, port))
    listener.listen(1024)

    def answer(sock):
        with sock, contextlib.suppress(OSError):
            if sock.recv(4096):
                times.append(now())
                time.sleep(takes)
                sock.sendall(b"HTTP/1.0 200 OK\r\n\r\n")

    def accept():
        while True:
            spawn(answer, listener.accept()[0])

    spawn(accept)
    return times
