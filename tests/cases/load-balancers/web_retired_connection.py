#!/usr/bin/env python3
"""A client of TLS 1.2 ignores HTTP/2's GOAWAY after its listener takes only TLS 1.3. The control speaks HTTP/1.1."""

import contextlib
import ssl
import time

import rig
from rig.balancers import serve_http
from rig.web import CONTROL, Site, https, pool

import webs

HEADERS, SETTINGS, GET = 1, 4, b"\x82\x87\x84\x01\x0cshop.example"


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body


def case():
    site = Site(hosts=2)
    network, shop = site.dual(1), site.barbican.certify("shop.example")
    guest = site.guest(network, "h0")
    requests = serve_http(guest, 8080)
    made = site.tree(network, https(pool(guest), shop))
    context = webs.trusting(shop)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_alpn_protocols(["http/1.1" if CONTROL else "h2"])
    browser = webs.Browser("outside", made["public"], context)
    browser.connect()
    if not CONTROL:
        browser.sock.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + frame(SETTINGS, 1, 0))

    def get(number):
        with contextlib.suppress(OSError):
            if CONTROL:
                browser.get("/", True)
            else:
                browser.sock.sendall(frame(HEADERS, 5, 2 * number + 1, GET))
        time.sleep(1)

    get(0)
    before = len(requests)
    site.edit(made, "PUT", f"listeners/{made['listeners'][0]['id']}", listener={"tls_versions": ["TLSv1.3"]})
    for number in range(1, 11):
        get(number)
    return len(requests) - before > 1, f"{len(requests) - before} of 10 requests after the edit have reached the member"


rig.main(case)
