"""More of the requests behind known bugs: forwarded ports, a second router, odd ICMP, and callers who would take an API server for themselves."""

import concurrent.futures
import contextlib
import pathlib
import socket
import struct
import time

from corners import drain
from guests import make_router
from linux import checksum, ip_packet, now, open_socket, sniffer
from restores import ADDRESS
from run import episode
from traffic import ECHO_PORT


@episode(45)
def forwarded_ports(run):
    """A forwarded port's guest moves, its agent restarts, and the forward goes to another guest. NAT by a second router, and ICMP on a ping's flow."""
    api, cloud, guests, traffic = run.api, run.cloud, run.guests, run.traffic
    first, second = run.guest("h4"), run.guest("h5")
    floating = api.create("red", "floatingip", floating_network_id=guests.public, floating_ip_address=ADDRESS)["id"]

    def forward_to(guest):
        path = f"/floatingips/{floating}/port_forwardings"
        for old in api.must("GET", path, who="red")["port_forwardings"]:
            api.must("DELETE", f"{path}/{old['id']}", who="red")
        for protocol in ("udp", "tcp"):
            forward = {"protocol": protocol, "external_port": ECHO_PORT, "internal_port": ECHO_PORT, "internal_port_id": guest.port, "internal_ip_address": guest.ip}
            api.must("POST", path, {"port_forwarding": forward}, "red")
        run.applied()
        return [traffic.start(run.outside, guest, protocol, ip=ADDRESS, short=short) for protocol in ("udp", "tcp") for short in (False, True)]

    run.require(calls := forward_to(first))
    for how in ("prepared", "bound first", "resumed first"):
        guests.move(first, "h4" if first.host == "h5" else "h5", how)
        cloud.kill(first.host).end()
        run.expect([5, 21, 80, 82], f"a forwarded port's guest moved ({how}), and its agent restarted", calls, within=6)
    traffic.stop(*calls)
    time.sleep(1)
    run.expect([17, 71], "a forward was given to another guest", forward_to(second), within=4 + cloud.hold_down, hold=2)

    green = run.green
    green.routers.append(edge := make_router(api, "green", guests.public))
    inner, transit, back = api.create("green", "router")["id"], *(api.create("green", "network")["id"] for _ in range(2))
    between, behind = (api.create("green", "subnet", network_id=n, cidr=f"192.168.{i}.0/24", ip_version=4)["id"] for n, i in ((transit, 3), (back, 2)))
    leg = api.create("green", "port", network_id=transit, fixed_ips=[{"ip_address": "192.168.3.2"}])["id"]
    for router, interface in ((edge, {"subnet_id": between}), (inner, {"subnet_id": behind}), (inner, {"port_id": leg})):
        api.must("PUT", f"/routers/{router}/add_router_interface", interface, "green")
    for router, net, hop in ((inner, "0.0.0.0/0", "192.168.3.1"), (edge, "192.168.2.0/24", "192.168.3.2")):
        api.must("PUT", f"/routers/{router}", {"router": {"routes": [{"destination": net, "nexthop": hop}]}}, "green")
    green.networks.append(back)
    far = guests.create(green, 50, "h4", subnet=2)
    run.expect([12, 74], "a guest calls out through two routers", [traffic.start(far, run.outside, protocol) for protocol in ("udp", "tcp", "icmp")], within=6)

    pinger = run.guest("h4")
    run.require([ping := traffic.start(pinger, run.outside, "icmp")])
    address, ident = ping.flows[0].seen_as
    raw, heard = open_socket("outside", socket.SOCK_RAW, protocol=socket.IPPROTO_RAW), sniffer(pinger.ns, "eth0")
    for kind in (5, 8, 9, 13, 14, 17, 42):
        body = struct.pack("!HH", ident, 1) + b"no-echo-reply..."
        raw.sendto(ip_packet(run.outside.ip, address, 1, bytes([kind, 0]) + checksum(bytes([kind, 0, 0, 0]) + body) + body), (address, 0))
    time.sleep(1)
    run.fact([12], "other kinds of ICMP that a ping's flow admits", [frame[34] for frame in drain(heard) if b"no-echo-reply" in frame], [])


@episode(45, hosts=5)
def greedy_callers(run):
    """A stranger holds unfinished requests and idle connections, and one project lists without end. The others' calls go on."""
    api, cloud = run.api, run.cloud
    network = api.create("spare", "network")["id"]
    api.must("POST", "/ports?fields=id", {"ports": [{"network_id": network, "description": "x" * 200}] * 3000}, "spare")

    def others_go_on(what, promises, seconds):
        end = now() + seconds
        while now() < end:
            run.fact(promises, f"another project's write, while {what}", api.call("POST", "/networks", {"network": {}}, "blue", "a0").status, 201)
            time.sleep(0.5)

    def resident_mib(name):
        return int(pathlib.Path(f"/proc/{cloud.nodes[name].process.pid}/statm").read_text().split()[1]) // 256

    before = resident_mib("a0")
    with contextlib.ExitStack() as held:
        for _ in range(400):
            with contextlib.suppress(OSError):
                sock = held.enter_context(socket.create_connection((cloud.nodes["a0"].ip, 9696), 0.05))
                sock.sendall(b"POST /identity/v3/auth/tokens HTTP/1.1\r\nHost: a\r\nContent-Length: 8000000\r\n\r\n" + b" " * 2_000_000)
        for relay in cloud.relays * 300:
            with contextlib.suppress(OSError):
                held.enter_context(socket.create_connection((cloud.nodes[relay].ip, 9697), 0.2))
        cloud.kill("h0").end()
        others_go_on("a stranger holds 400 unfinished logins", [35, 98], 5)
        run.fact([66, 98], "a stranger's 800 MB of unfinished bodies take over 256 MiB of a server", resident_mib("a0") - before > 256, False)

    def list_on(_):
        while now() < end:
            api.call("GET", "/ports?sort_key=name&sort_dir=desc&limit=1&tags-any=none", who="spare", server="a0", timeout=30)

    end = now() + 8
    with concurrent.futures.ThreadPoolExecutor(24) as pool:
        pool.map(list_on, range(24))
        others_go_on("one project lists without end", [35, 98], 8)
