"""The cloud of web.py, and members that keep a log and whose health can be set."""

import contextlib
import socket
import ssl

from rig import web

import webs
from linux import now, open_socket, spawn

lab, CONTROL, OWNER, LBAAS = web.clients, web.CONTROL, web.OWNER, web.LBAAS
Site, Crowd, http, https, pool, play = web.Site, web.Crowd, web.http, web.https, web.pool, web.play


class App:
    """Answers with its name and the request. While it is not `well`, every answer is 500. /login sets the cookie `session`."""

    def __init__(self, guest, name, port=8080, certificate=None, takes_preamble=False):
        self.ip, self.name, self.well, self.health, self.log = guest.ip, name, True, None, []
        self.context, self.takes_preamble = None, takes_preamble
        if certificate:
            self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self.context.load_cert_chain(certificate.pem, certificate.key)
        listener = open_socket(guest.ns, socket.SOCK_STREAM, socket.AF_INET6)
        listener.bind(("::", port))
        listener.listen(1024)
        spawn(self.accept, listener)

    def accept(self, listener):
        while True:
            spawn(self.talk, listener.accept()[0])

    def talk(self, connection):
        with contextlib.suppress(OSError), connection:
            if self.context:
                connection = self.context.wrap_socket(connection, server_side=True)
            read = b""
            while more := connection.recv(65536):
                read += more
                if self.takes_preamble and read.startswith(b"PROXY ") and b"\r\n" in read:
                    read = read.partition(b"\r\n")[2]
                if read and not read.startswith((b"GET ", b"PROXY ") if self.takes_preamble else b"GET "):
                    self.log.append((now(), repr(read[:24]), 400))
                    return connection.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")
                if b"\r\n\r\n" not in read:
                    continue
                path = read.split()[1].decode()
                is_well = self.well if self.health is None or path != "/health" else self.health
                self.log.append((now(), path, status := 200 if is_well else 500))
                cookie = b"Set-Cookie: session=alice; Path=/\r\n" * path.endswith("/login")
                body, read = self.name.encode() + b"\n" + read, b""
                connection.sendall(b"HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s" % (status, cookie, len(body), body))
        return None

    def requests(self, since=0):
        return [it for it in self.log if it[0] >= since and it[1] != "/health"]


class Http2:
    """Sends each request as a new stream of one connection, whatever comes back."""

    def __init__(self, made, context):
        context.set_alpn_protocols(["h2"])
        (it := browser(made, context)).connect()
        self.sock, self.stream = it.sock, -1
        self.sock.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + self.frame(4, 0, 0) + self.frame(4, 1, 0))

    @staticmethod
    def frame(kind, flags, stream, body=b""):
        return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body

    def get(self, path, *_):
        self.stream += 2
        with contextlib.suppress(OSError):
            self.sock.sendall(self.frame(1, 5, self.stream, b"\x82\x87\x04%c%s\x01\x0cshop.example" % (len(path), path.encode())))


def monitor(**more):
    return {"type": "HTTP", "url_path": "/health", "delay": 2, "timeout": 2, "max_retries": 2, "max_retries_down": 2} | more


def rule(kind, value, compare="STARTS_WITH", **more):
    return {"type": kind, "compare_type": compare, "value": value} | more


def members(site, made, number=0):
    """Each member by its address and port."""
    listed = site.api.must("GET", f"{LBAAS}/pools/{made['pools'][number]['id']}/members")["members"]
    return {(it["address"], it["protocol_port"]): it for it in listed}


def shown(site, made, number=0):
    return sorted(it["operating_status"] for it in members(site, made, number).values())


def places(site, made):
    return sorted(it["binding:host_id"] for it in site.proxies(made))


def must_see(what, condition, limit=40):
    if not lab.wait_for(condition, limit, 0.2):
        raise lab.Incomplete(f"never saw {what}")


def browser(made, trust=None, **more):
    return webs.Browser("outside", made["public"], trust, **more)
