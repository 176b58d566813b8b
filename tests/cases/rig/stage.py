"""A project with a load balancer that has proxies, its members, and a small web server."""

import contextlib
import http.server
import socket
import ssl

import rig
from rig import clients as lab

import webs

TENANT = "spare"


def play(cases):
    rig.play(*cases)


class Stage:
    """Each host takes proxies."""

    def __init__(self, hosts=2, members=2):
        self.lab = lab.Lab(hosts=hosts, flags={"api": f"--barbican-url {webs.BARBICAN}"})
        self.api, self.barbican = self.lab.api, webs.Barbican()
        self.network, self.group = self.lab.network(TENANT, "10.7.1.0/24", self.lab.router(TENANT)), self.lab.group(TENANT)
        self.vms = [self.lab.vm(TENANT, self.network, f"h{n % hosts}", security_groups=[self.group]) for n in range(members)]
        self.balancer = self.lab.lbaas(TENANT, "loadbalancer", vip_subnet_id=self.network.subnet)
        self.public = self.lab.floating(TENANT, self.balancer["vip_port_id"])["floating_ip_address"]

    def write(self, method, path, body=None, wait=True):
        reply = self.api.must(method, f"{lab.LBAAS}/{path}", body, TENANT)
        if wait:
            webs.await_active(self.api, self.balancer["id"])
        return reply

    def make(self, path, kind, wait=True, **attributes):
        return self.write("POST", path, {kind: attributes}, wait)[kind]["id"]

    def pool(self, vms, protocol="HTTP", port=8080, member=None, **more):
        pool = self.make("pools", "pool", loadbalancer_id=self.balancer["id"], protocol=protocol, **{"lb_algorithm": "ROUND_ROBIN"} | more)
        for vm in vms:
            self.make(f"pools/{pool}/members", "member", address=vm.ip, protocol_port=port, subnet_id=self.network.subnet, **member or {})
        return pool

    def listener(self, protocol, port, pool=None, wait=True, **more):
        more |= {"default_pool_id": pool} if pool else {}
        return self.make("listeners", "listener", wait, loadbalancer_id=self.balancer["id"], protocol=protocol, protocol_port=port, **more)

    def monitor(self, pool, kind="HTTP", **more):
        return self.make("healthmonitors", "healthmonitor", pool_id=pool, type=kind, **{"delay": 1, "timeout": 1, "max_retries": 1, "max_retries_down": 1} | more)

    def policy(self, listener, value, kind="PATH", compare="STARTS_WITH", **action):
        policy = self.make("l7policies", "l7policy", listener_id=listener, **action)
        self.make(f"l7policies/{policy}/rules", "rule", type=kind, compare_type=compare, value=value)
        return policy

    def members(self, pool):
        return self.api.must("GET", f"{lab.LBAAS}/pools/{pool}/members", who=TENANT)["members"]

    def states(self, pool):
        return [it["operating_status"] for it in self.members(pool)]

    def status(self):
        return webs.status(self.api, self.balancer["id"])

    def browser(self, port=80, trust=None, limit=5, **more):
        return webs.Browser("outside", self.public, trust, port, limit=limit, **more)


def website(vm, answer, port=8080, tls=None):
    """`answer(request)` returns a status, a body and headers."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            status, body, headers = answer(self)
            self.send_response(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *_):
            pass

    def talk(connection, peer):
        with connection, contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            Handler(tls.wrap_socket(connection, server_side=True) if tls else connection, peer, None)

    return accept(vm, port, talk)


def accept(vm, port, talk):
    listener = lab.open_socket(vm.ns, socket.SOCK_STREAM)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("", port))
    listener.listen(1024)

    def loop():
        with contextlib.suppress(OSError):
            while True:
                lab.spawn(talk, *listener.accept())

    lab.spawn(loop)
    return listener


def serving(certificate):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate.pem, certificate.key)
    return context


class Visitor:
    """A browser that keeps the site's cookies, all of which have the path /."""

    def __init__(self, stage):
        self.stage, self.jar = stage, {}

    def get(self, path):
        browser = self.stage.browser()
        browser.request("GET", path, headers={"Cookie": "; ".join(f"{name}={value}" for name, value in self.jar.items())} if self.jar else {})
        reply = browser.getresponse()
        self.jar.update(it.split(";")[0].split("=", 1) for it in reply.headers.get_all("Set-Cookie", []))
        with contextlib.closing(browser):
            return reply.read().decode() if reply.status == 200 else f"status {reply.status}"
