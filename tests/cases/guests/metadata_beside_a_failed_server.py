#!/usr/bin/env python3
"""One of two API servers fails, and guests get errors. Cases: nova, store, twice."""
import contextlib
import http.server
import time

from rig.services import Incomplete, Lab, curl, main, now, rig, sh, spawn, take_lease, wait_for


def start(**more):
    lab = Lab(hosts=1, proxy=True, **more)
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    guest = lab.vm("red", network, "h0")
    right = f"{guest.server} red 200"
    fault = lab.cloud.kill("a1")  # so that the proxy uses a0, as half of all hosts do
    if not wait_for(lambda: curl(guest) == right, 10):
        raise Incomplete("no metadata before the fault")
    fault.end()
    lab.well("a1")
    time.sleep(1)
    return lab, network, guest, right


def watch(lab, guest, right, seconds=30):
    answers, end = [], now() + seconds
    while now() < end:
        answers.append(curl(guest, seconds=15))
        time.sleep(0.3)
    wrong = [it for it in answers[1:] if it != right]
    return bool(wrong), f"{len(wrong)} of {len(answers) - 1} requests after the first failed in {seconds} s, while a1 was well {sorted(set(wrong)) or ''}"


def nova():
    """a0 cannot reach Nova."""
    lab, _, guest, right = start()
    if not rig.CONTROL:
        sh("nft add table ip cut; nft add chain ip cut out '{ type filter hook output priority 0; }'; nft add rule ip cut out tcp dport 8775 drop", "a0")
    broken, text = watch(lab, guest, right, 75)
    return broken, f"{text}; `meshgate status` exits with {lab.cloud.command('status', check=False).returncode}"


def store():
    """a0 cannot reach the store. The port gets another address, and its guest takes that by DHCP."""
    lab, network, guest, right = start()
    if not rig.CONTROL:
        lab.cloud.cut("a0", lab.cloud.stores)
    time.sleep(5)
    lab.edit("port", guest.port, "red", "a1", fixed_ips=[{"subnet_id": network.subnet, "ip_address": "172.20.1.77"}])
    time.sleep(3)
    if "172.20.1.77" not in take_lease(guest):
        raise Incomplete("no new lease")
    return watch(lab, guest, right)


def twice():
    """a0 is killed while Nova saves a guest's password. Like Nova, the stand-in takes only the first, and answers a second with 409."""
    saved = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self, status=200):
            self.send_response_only(status)
            self.end_headers()
            self.wfile.write(f"{self.headers['X-Instance-ID']} red".encode())

        def do_POST(self):
            saved.append(self.rfile.read(int(self.headers["Content-Length"])))
            status = 200 if len(saved) == 1 else 409
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                self.do_GET(status)

    class Server(http.server.ThreadingHTTPServer):
        def server_bind(self):
            self.socket.bind(self.server_address)

    lab, _, guest, _ = start(nova=lambda address: spawn(Server(address, Handler).serve_forever))
    spawn(lambda: wait_for(lambda: saved, 5) and not rig.CONTROL and lab.cloud.kill("a0"))
    status = curl(guest, "-d secret", path="/openstack/latest/password")[-3:]
    return len(saved) != 1, f"the guest sent one POST; Nova got {len(saved)}, and the guest the status {status}"


main(globals())
