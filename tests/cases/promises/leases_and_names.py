#!/usr/bin/env python3
"""DHCP, the resolver, metadata and their proxy."""

import concurrent.futures
import random
import socket
import struct
import subprocess
import sys
import time

from rig.episodes import Lab, judge, part, passes, play
from rig.services import IPV6_ON, curl, dig, drain, mac_bytes, now, open_socket, sh, sniffer, spawn, udp, wait_for

from guest_services import RESOLVER
from linux import udp_packet

FORWARDER, SILENT = "10.0.9.9", "10.0.9.10"
ASKED = []
packed = socket.inet_aton


def forwarder():
    """Answers `N.big.example` with N records, and any other name with one."""

    def answer(query):
        end = query.index(0, 12) + 5
        ASKED.append(query)
        count = int(query[13 : 13 + query[12]]) if b"\x03big" in query else 1
        records = b"".join(b"\xc0\x0c" + struct.pack("!HHIH4B", 1, 1, 5, 4, 192, 0, 2, n) for n in range(count))
        return query[:2] + struct.pack("!5H", 0x8180, 1, count, 0, 0) + query[12:end] + records

    def by_udp(sock):
        sock.settimeout(None)
        while True:
            query, peer = sock.recvfrom(4096)
            sock.sendto(answer(query), peer)

    def by_tcp(sock):
        while True:
            with sock.accept()[0] as one:
                reply = answer(one.recv(4096)[2:])
                one.sendall(struct.pack("!H", len(reply)) + reply)

    listener = open_socket("bystander", socket.SOCK_STREAM)
    listener.bind((FORWARDER, 53))
    listener.listen()
    spawn(by_udp, udp("bystander", FORWARDER, 53))
    spawn(by_tcp, listener)


def make():
    lab = Lab(hosts=2, proxy=True)
    forwarder()
    for host in lab.cloud.hosts:
        lab.start_proxy(host, forwarders=FORWARDER)
    return lab


def query(name, kind=1, klass=1, opcode=0, size=None, extra=b""):
    labels = b"".join(bytes([len(it)]) + it.encode() for it in name.split(".") if it)
    edns = struct.pack("!BHHIH", 0, 41, size, 0, len(extra)) + extra if size else b""
    head = struct.pack("!6H", random.randrange(65536), 0x100 | opcode << 11, 1, 0, 0, bool(size))
    return head + labels + struct.pack("!BHH", 0, kind, klass) + edns


def ask(guest, message, tcp=False, seconds=5):
    with open_socket(guest.ns, socket.SOCK_STREAM if tcp else socket.SOCK_DGRAM) as sock:
        sock.settimeout(seconds)
        try:
            sock.connect(RESOLVER)
            sock.sendall(struct.pack("!H", len(message)) * tcp + message)
            if not tcp:
                return sock.recv(65536)
            stream = sock.makefile("rb")
            return stream.read(struct.unpack("!H", stream.read(2))[0])
        except (OSError, struct.error):
            return None


def code(reply):
    return (
        reply and {0: "NOERROR", 1: "FORMERR", 2: "SERVFAIL", 3: "NXDOMAIN", 4: "NOTIMP", 5: "REFUSED"}[reply[3] & 15]
    )


def request(guest, size=None, mac=None, address="0.0.0.0", kind=1):
    body = struct.pack("!4BIHH", 1, 1, 6, 0, random.getrandbits(32), 0, 0) + packed(address) + bytes(12)
    body += mac_bytes(mac or guest.mac) + bytes(202) + b"\x63\x82\x53\x63" + bytes([53, 1, kind])
    body += bytes([55, 11, 1, 3, 6, 26, 121, 15, 119, 42, 66, 67, 12])
    return body + (struct.pack("!BBH", 57, 2, size) if size else b"") + b"\xff"


def lease(guest, **more):
    """The options of the offer, with its IP length as "size", or None."""
    with sniffer(guest.ns, "eth0") as wire:
        packet = udp_packet("0.0.0.0", 68, "255.255.255.255", 67, request(guest, **more))
        wire.send(b"\xff" * 6 + mac_bytes(guest.mac) + b"\x08\0" + packet)
        for _ in range(20):
            time.sleep(0.02)
            for frame, _ in drain(wire):
                if frame[12:14] == b"\x08\0" and frame[34:38] == b"\0C\0D":
                    body, found = frame[42:], {"size": len(frame) - 14}
                    areas = [body[240:]]
                    for area in areas:
                        while area and area[0] != 255:
                            if area[0] == 0:
                                area = area[1:]
                                continue
                            number, value, area = area[0], area[2 : 2 + area[1]], area[2 + area[1] :]
                            found[number] = found.get(number, b"") + value
                            if number == 52:
                                areas += [body[108:236]] * (value[0] & 1) + [body[44:108]] * (value[0] >> 1)
                    return found


def options(lab, guest, **values):
    old = {it["opt_name"]: None for it in lab.show("port", guest.port)["extra_dhcp_opts"]}
    listed = [{"opt_name": name, "opt_value": value} for name, value in (old | values).items()]
    reply = lab.api.judged("PUT", f"/ports/{guest.port}", {"port": {"extra_dhcp_opts": listed}}, "red")
    lab.applied()
    return reply.ok


@part(250, 251, 252)
def leases(lab):
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    guest = lab.open_vm("red", network, "h0")
    got = lease(guest)
    wanted = [packed("172.20.1.1"), packed(RESOLVER[0]), b"openstacklocal", struct.pack("!H", 1370)]
    judge(250, "the defaults", [got.get(it) for it in (3, 6, 15, 26, 51)], wanted + [struct.pack("!I", 86400)])
    lab.edit("subnet", network.subnet, "red", dns_nameservers=["192.0.2.53"])
    lab.edit("network", network.id, "red", dns_domain="corp.example.", mtu=1300)
    lab.applied()
    got = lease(guest)
    judge(250, "the subnet's", [got[6], got[15], got[26]], [packed("192.0.2.53"), b"corp.example", b"\x05\x14"])
    options(lab, guest, **{"dns-server": "192.0.2.9", "router": "172.20.1.9", "domain-name": "own.example"})
    lab.restart("h0")
    wait_for(lambda: lease(guest), 3)
    got = lease(guest)
    judge(
        250,
        "the port's, after a restart",
        [got[6], got[3], got[15]],
        [packed("192.0.2.9"), packed("172.20.1.9"), b"own.example"],
    )
    for name, value, number in (
        ("router", "", 3),
        ("router", "0.0.0.0", 3),
        ("dns-server", "0.0.0.0", 6),
        ("domain-name", "", 15),
        ("classless-static-route", "", 121),
    ):
        options(lab, guest, **{name: value})
        judge(250, f"{name} withheld by {value!r}", lease(guest).get(number), None)
    options(lab, guest, dhcp_disabled="true")
    judge(250, "a lease with dhcp_disabled", lease(guest), None)
    options(lab, guest)
    lab.edit("subnet", network.subnet, "red", dns_nameservers=["0.0.0.0"])
    lab.applied()
    judge(250, "name servers withheld by the subnet", lease(guest).get(6), None)
    lab.edit("subnet", network.subnet, "red", dns_nameservers=[])
    lab.cloud.nodes["h0"].flags += " --dns-servers 192.0.2.77"
    lab.restart("h0")
    time.sleep(0.5)
    judge(250, "the operator's name servers", lease(guest).get(6), packed("192.0.2.77"))
    lab.cloud.nodes["h0"].flags = lab.cloud.nodes["h0"].flags.replace(" --dns-servers 192.0.2.77", "")
    lab.restart("h0")

    wrong, played = [], 0
    for _ in range(60):
        mtu = random.choice([576, 600, 800, 1370])
        routes = [{"destination": f"10.{n}.0.1/32", "nexthop": "172.20.1.9"} for n in range(random.randrange(21))]
        lab.edit("network", network.id, "red", mtu=mtu)
        lab.edit("subnet", network.subnet, "red", host_routes=routes, dns_nameservers=["192.0.2.53"])
        texts = {name: "a" * random.randrange(1, top) for name, top in (("bootfile-name", 255), ("tftp-server", 200))}
        texts |= {"ntp-server": ",".join(["192.0.2.1"] * random.randrange(1, 12)), "hostname": "h" * 60}
        if not options(lab, guest, **texts):
            continue
        whole = {67: len(texts["bootfile-name"]), 66: len(texts["tftp-server"]), 12: 60}
        for size in (None, 300, 576, 600, 700, 1500, 65535):
            got, played = lease(guest, size=size), played + 1
            if (
                got["size"] > min(mtu, max(size or 0, 576))
                or not {1, 3, 6, 26} <= set(got)
                or any(len(got[it].rstrip(b"\0")) != length for it, length in whole.items() if it in got)
                or 121 in got
                and not all(packed(it["destination"][:-3]) in got[121] for it in routes)
            ):
                wrong.append((mtu, size, len(routes), {key: len(it) for key, it in got.items() if key != "size"}))
    judge(251, f"wrong replies among {played} to random options, sizes and MTUs", wrong[:3] or played < 50, False)

    for number, more in enumerate(({}, {"gateway_ip": None}, {"gateway_ip": "172.21.2.200"}, {})):
        net = lab.network("red", f"172.21.{number}.0/24", lab.router("red") if number == 3 else None, **more)
        one = lab.open_vm("red", net, "h1")
        server = socket.inet_ntoa(lease(one)[54])
        with udp(one.ns, one.ip, 68) as sock:
            sock.sendto(request(one, address=one.ip, kind=3), (server, 67))
            time.sleep(0.4)
            judge(252, f"a renewal on subnet {number}", [b"\x35\x01\x05" in it for it, _ in drain(sock)], [True])
    own = lab.vm("red", net, "h0", port_security_enabled=False)
    lab.applied()
    with udp(own.ns, "0.0.0.0", 67) as sock:
        judge(252, "who gets an answered request", [bool(lease(one)), len(drain(sock))], [True, 0])
        lab.edit("subnet", net.subnet, "red", enable_dhcp=False)
        lab.applied()
        judge(252, "who gets one with DHCP off", [bool(lease(one)), len(drain(sock))], [False, 1])


@part(253, 254, 115)
def names(lab):
    router = lab.router("red")
    near, routed, far = (lab.network("red", f"172.22.{n}.0/24", router if n < 2 else None) for n in range(3))
    lab.edit("network", routed.id, "red", dns_domain="corp.example.")
    six = lab.network("red", "fd00:22::/64", network=routed.id)
    guest = lab.open_vm("red", near, "h0")
    fixed = [{"ip_address": it} for it in ("172.22.1.50", "172.22.1.51", "fd00:22::50")]
    ports = [lab.api.create("red", "port", network_id=far.id, dns_name="db", fixed_ips=[{"ip_address": "172.22.2.50"}])]
    lab.applied()
    judge(253, "only a far port has the name", dig(guest, "db"), ["172.22.2.50"])
    lab.api.create("red", "port", network_id=six.id, dns_name="db", fixed_ips=fixed)
    lab.applied()
    for name in ("db", "DB.openstacklocal", "db.corp.example"):
        judge(
            253,
            f"{name}, routed",
            [dig(guest, name), dig(guest, f"{name} AAAA")],
            [["172.22.1.50", "172.22.1.51"], ["fd00:22::50"]],
        )
    judge(253, "PTR records", [len(dig(guest, f"-x {it['ip_address']}")) for it in fixed], [1, 1, 1])
    fixed = [{"ip_address": "172.22.0.50"}]
    ports.append(lab.api.create("red", "port", network_id=near.id, dns_name="db", fixed_ips=fixed))
    lab.applied()
    judge(253, "the nearest", dig(guest, "db"), ["172.22.0.50"])
    judge(253, "its PTR", dig(guest, "-x 172.22.0.50"), [ports[1]["dns_assignment"][0]["fqdn"]])
    judge(253, "host-…", dig(guest, "host-" + guest.ip.replace(".", "-")), [guest.ip])
    many = [{"network_id": near.id, "dns_name": "many"}] * 64
    lab.api.must("POST", "/ports", {"ports": many}, "red")
    lab.applied()
    judge(253, "64 namesakes by TCP", len(dig(guest, "+tcp many")), 64)
    faults = [lab.cloud.kill(it) for it in lab.cloud.relays]
    lab.cloud.kill("h0").end()
    judge(253, "after a restart without relays", wait_for(lambda: dig(guest, "db") == ["172.22.0.50"], 6), True)
    for fault in faults:
        fault.end()
    lab.well(*lab.cloud.relays, "h0")

    lonely = lab.vm("red", far, "h1", security_groups=[])
    six = ".".join("1" + "0" * 29 + "df") + ".ip6.arpa"
    link = ".".join("1" + "0" * 27 + "08ef") + ".ip6.arpa"
    table = [
        (254, query("nobody.openstacklocal"), "NXDOMAIN"),
        (254, query("nobody"), "NXDOMAIN"),
        (254, query("nobody", 28), "NXDOMAIN"),
        (254, query("a.example", klass=3), "REFUSED"),
        (115, query("example", 252), "REFUSED"),
        (115, query("example", 251), "REFUSED"),
        (115, query("example", 6, opcode=5), "NOTIMP"),
        (115, query("example", 6, opcode=4), "NOTIMP"),
    ]
    for name in ("9.9.0.10", "1.0.16.172", "1.0.168.192", "1.1.254.169", "200.2.22.172"):
        table += [
            (115, query(f"{name}.{end}", kind), "NXDOMAIN")
            for end, kind in (("in-addr.arpa", 12), ("IN-ADDR.ARPA", 12), ("in-addr.arpa", 255))
        ]
    table += [(115, query(it, 12), "NXDOMAIN") for it in (six, link)]
    for tcp in (False, True):
        for row in (115, 254):
            ASKED.clear()
            wrong = [
                (it[12:], got) for r, it, wanted in table if r == row and (got := code(ask(lonely, it, tcp))) != wanted
            ]
            judge(row, f"wrong answers and forwarded queries, TCP {tcp}", wrong + ASKED, [])
        judge(254, "another name, without router or rule", code(ask(lonely, query("a.example"), tcp)), "NOERROR")
    long = []
    for name in ("many", "20.big.example", "40.big.example", "74.big.example", "75.big.example", "200.big.example"):
        for size in (None, 100, 512, 800, 1232, 4096):
            reply = ask(guest, query(name, size=size))
            count = 64 if name == "many" else int(name.split(".")[0])
            is_whole = reply and (reply[2] & 2 or struct.unpack_from("!H", reply, 6)[0] == count)
            if not is_whole or len(reply) > min(1232, max(size or 0, 512)):
                long.append((name, size, reply and (len(reply), code(reply))))
    judge(254, "UDP answers that are too long, or cut without saying so", long, [])
    judge(254, "200 records by TCP", len(dig(guest, "+tcp 200.big.example")), 200)
    lab.start_proxy("h1", forwarders=SILENT)
    wait_for(lambda: dig(lonely, "db") == ["172.22.2.50"], 5)
    began = now()
    judge(
        254,
        "a silent forwarder",
        [code(ask(lonely, query("a.example"), seconds=6)), now() - began < 4.5],
        ["SERVFAIL", True],
    )
    judge(256, "status names it", wait_for(lambda: "name server" in lab.run("status").stdout, 15, 0.5), True)
    lab.start_proxy("h1", forwarders=FORWARDER)


@part(255, 256, 257)
def metadata(lab):
    network = lab.network("red", "172.23.0.0/24")
    guest = lab.open_vm("red", network, "h0", allowed_address_pairs=[{"ip_address": "172.23.0.99"}])
    other, right = lab.open_vm("red", network, "h0"), f"{guest.server} red 200"
    wait_for(lambda: curl(guest) == right, 5)
    forged = f"-H 'X-Instance-ID: {other.server}' -H 'X-Forwarded-For: {other.ip}' -H 'X-Tenant-ID: green'"
    judge(255, "forged headers", curl(guest, forged), right)
    sh("ip addr add 172.23.0.99/24 dev eth0", guest.ns)
    for words, status in (
        ("--interface 172.23.0.99", "404"),
        ("-X DELETE", "405"),
        ("-d " + "x" * 4200, "413"),
        ("-H 'X: " + "x" * 8300 + "'", "431"),
    ):
        judge(255, words[:25], curl(guest, words)[-3:], status)
    lab.edit("port", other.port, device_id="")
    lab.applied()
    judge(255, "a port without a server", curl(other)[-3:], "404")

    def timed(call):
        began = now()
        return call(), round(now() - began, 2)

    for server in lab.cloud.apis * 2:
        fault = lab.cloud.pause(server)
        judge(256, f"{server} is paused", timed(lambda: curl(guest)), lambda it: it[0] == right and it[1] < 3)
        fault.end()
        time.sleep(1)
    for order in (f"{SILENT},{FORWARDER}", f"{FORWARDER},{SILENT}"):
        lab.start_proxy("h0", forwarders=order)
        judge(256, "a restarted proxy serves", wait_for(lambda: curl(guest, seconds=1) == right, 5), True)
        answers = [timed(lambda: code(ask(guest, query("a.example")))) for _ in range(4)]
        judge(256, "one silent name server", answers, lambda all_: all(a == "NOERROR" and t < 0.5 for a, t in all_))
    lab.proxies["h0"].kill()
    judge(256, "status names a dead proxy", wait_for(lambda: "proxy down" in lab.run("status").stdout, 9, 0.5), True)
    lab.start_proxy("h0", forwarders=FORWARDER)

    six = lab.network("red", "fd00:23::/64")
    pair = [{"ip_address": "fd00:23::100"}]
    cast = [lab.open_vm("red", six, f"h{n % 2}", dns_name=f"six{n}", allowed_address_pairs=pair) for n in range(3)]
    for one in cast:
        sh(f"{IPV6_ON}; ip addr add {one.addresses[0]}/64 dev eth0 nodad", one.ns)
    time.sleep(1)
    judge(257, "metadata", curl(cast[0], host="[fe80::a9fe:a9fe%25eth0]"), f"{cast[0].server} red 200")
    judge(257, "a name", dig(cast[0], "six1 AAAA", "fe80::a9fe:a9fd%eth0"), cast[1].addresses)
    for holder in cast[1], cast[0], cast[1]:
        sh("ip addr add fd00:23::100/64 dev eth0 nodad", holder.ns)
        with open_socket(holder.ns, socket.SOCK_RAW, socket.AF_INET6, 58) as sock:
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
            body = b"\x88\0\0\0\x20\0\0\0" + socket.inet_pton(socket.AF_INET6, "fd00:23::100")
            sock.sendto(
                body + b"\x02\x01" + mac_bytes(holder.mac),
                ("ff02::1", 0, 0, int(sh("ip -o link show eth0", holder.ns).split(":")[0])),
            )
        time.sleep(0.3)
        judge(257, "a virtual IP follows", len(passes(cast[2], holder, "fd00:23::100")), 3)
        sh("ip addr del fd00:23::100/64 dev eth0", holder.ns)


@part(271)
def shared_names(lab):
    shared, private = lab.network("green", "172.24.0.0/24"), lab.network("green", "172.24.1.0/24")
    second, own = lab.network("green", "172.24.2.0/24"), lab.network("blue", "172.24.3.0/24")
    for network, guest in ((shared, "blue"), (shared, "spare"), (second, "blue")):
        lab.share("green", network, guest)
    cast = {
        name: lab.vm(project, network, "h0", dns_name=name)
        for name, project, network in (
            ("owner", "green", shared),
            ("hidden", "green", private),
            ("guest", "blue", shared),
            ("second", "blue", second),
            ("home", "blue", own),
            ("third", "spare", shared),
        )
    }
    lab.applied()
    wanted = {
        "owner": "owner hidden",
        "guest": "owner guest second",
        "second": "guest second",
        "home": "home",
        "third": "owner third",
    }
    for when in ("", ", after a restart"):
        for asker, names in wanted.items():
            found = [name for name, it in cast.items() if dig(cast[asker], name) == [it.ip]]
            back = [name for name, it in cast.items() if name in str(dig(cast[asker], f"-x {it.ip}"))]
            judge(271, f"names and addresses that {asker} resolves{when}", [found, back], [names.split()] * 2)
        lab.restart("h0")
        wait_for(lambda: dig(cast["home"], "home") == [cast["home"].ip], 5)


FLOOD = """
import socket, sys, time
end, kept = time.time() + 6, []
sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
for _ in range(500):
    kept.append(socket.socket()); kept[-1].setblocking(False); kept[-1].connect_ex(("169.254.169.254", 80))
while time.time() < end:
    sock.sendto(bytes.fromhex(sys.argv[1]), ("169.254.169.253", 53))
    sock.sendto(b"x", ("255.255.255.255", 9))
"""


@part(116)
def floods(lab):
    network = lab.network("green", "172.25.0.0/24")
    flooders = [lab.open_vm("green", network, it) for it in ("h0", "h0", "h1", "h1")]
    guest = lab.open_vm("red", lab.network("red", "172.25.0.0/24"), "h0", dns_name="quiet")
    wait_for(lambda: curl(guest).endswith("200"), 5)
    line = [sys.executable, "-c", FLOOD, query("nobody").hex()]
    floods = [subprocess.Popen(["nsenter", f"--net=/run/netns/{it.ns}", *line]) for it in flooders[:2]]
    time.sleep(1)
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        names = pool.submit(
            lambda: [time.sleep(0.03) or code(ask(guest, query("quiet"), seconds=1)) for _ in range(100)]
        )
        pages = pool.submit(lambda: [time.sleep(0.1) or curl(guest, seconds=2)[-3:] for _ in range(20)])
    for it in floods:
        it.wait()
    judge(
        116,
        "answers beside floods of queries, connections and broadcasts",
        [names.result().count("NOERROR"), pages.result().count("200")],
        [100, 20],
    )


play(make)
