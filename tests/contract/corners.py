"""Directed episodes for the rest of the rows that others check in part, and for more of the requests behind known bugs."""

import contextlib
import glob
import json
import os
import signal
import socket
import struct
import time
import uuid

from cloud import FAKETIME, OTHER_SERVER, PASSWORD, WORK, Fault
from linux import Incomplete, checksum, ip_packet, mac_bytes, now, open_socket, sh, sniffer, spawn, wait_for
from run import episode
from traffic import CLOSED_PORT, ECHO_PORT

SECOND_POOL = "198.19.0.0/24"
AUDIT = f"{WORK}/audit.log"


def drain(sock):
    frames = []
    with contextlib.suppress(BlockingIOError):
        while True:
            frames.append(sock.recv(65536))
    return frames


def icmp_answers(guest, send):
    """The (sender, type, code) of the ICMP that reaches the guest, but for the standing load's."""
    heard = sniffer(guest.ns, "eth0")
    for _ in range(3):
        send()
        time.sleep(0.4)
    return sorted({(socket.inet_ntoa(f[26:30]), f[34], f[35]) for f in drain(heard) if f[12:14] == b"\x08\x00" and f[23] == 1 and b"MGR" not in f})


@episode(50)
def removals(run):
    """A member, a route, an address and a port are removed under open flows, also while the receiver's agent is down."""
    api, cloud, traffic, red = run.api, run.cloud, run.traffic, run.red

    def cut(what, series, remove):
        run.require(series)
        run.excuse(*series)
        down = [cloud.kill(name) for name in ("h4", "h5")] if run.random.random() < 0.5 else []
        remove()
        for fault in down:
            fault.end()
        time.sleep(4)
        before = [one.arrivals for one in series]
        time.sleep(2)
        run.fact([12, 71], f"packets of open flows that arrive 4 s after {what}", [one.arrivals - n for one, n in zip(series, before)], [0] * len(series))
        traffic.stop(*series)

    def both(source, target, **where):
        return [traffic.start(source, target, protocol, **where) for protocol in ("udp", "tcp")]

    sender, receiver = run.guest("h4"), run.guest("h5")
    friends, trusting = (api.create("red", "security_group", name=name)["id"] for name in ("friends", "trusting"))
    api.create("red", "security_group_rule", security_group_id=trusting, direction="ingress", remote_group_id=friends)
    for guest, group in ((sender, friends), (receiver, trusting)):
        api.must("PUT", f"/ports/{guest.port}", {"port": {"security_groups": [red.group, group]}}, "red")
    cut("a member left a remote group", both(sender, receiver, port=CLOSED_PORT),
        lambda: api.must("PUT", f"/ports/{sender.port}", {"port": {"security_groups": [red.group]}}, "red"))

    sh("ip addr add 192.168.77.1/32 dev eth0", receiver.ns)
    traffic.serve(receiver, ECHO_PORT, tcp=True, ip="192.168.77.1")
    api.must("PUT", f"/ports/{receiver.port}", {"port": {"allowed_address_pairs": [{"ip_address": "192.168.77.1"}]}}, "red")
    far = run.guests.create(red, 60, "h4", subnet=1)
    api.must("PUT", f"/routers/{red.router}", {"router": {"routes": [{"destination": "192.168.77.0/24", "nexthop": receiver.ip}]}}, "red")
    cut("a route was removed", both(far, receiver, ip="192.168.77.1"), lambda: api.must("PUT", f"/routers/{red.router}", {"router": {"routes": []}}, "red"))

    run.guests.take_over(receiver, "198.18.3.100")
    cut("a floating IP was released", both(run.outside, receiver, ip="198.18.3.100"), lambda: run.guests.release("198.18.3.100"))
    cut("a port was set down", both(sender, receiver), lambda: api.must("PUT", f"/ports/{receiver.port}", {"port": {"admin_state_up": False}}, "red"))
    cut("a port was deleted", both(sender, far) + both(far, sender) + both(sender, run.outside), lambda: api.must("DELETE", f"/ports/{sender.port}", who="red"))


@episode(40)
def routers_and_kernels(run):
    """A router's own ICMP, a loop of routes, IPv6, blind resets, one port for all servers, and the kernels of hosts and gateways."""
    api, cloud, traffic, red = run.api, run.cloud, run.traffic, run.red
    guest, neighbour = run.guest("h4"), run.guest("h5")
    raw = open_socket(guest.ns, socket.SOCK_RAW, protocol=socket.IPPROTO_RAW)

    def ping(to, ttl=64, length=0):
        body = struct.pack("!HH", 77, 1) + bytes(length)
        packet = bytearray(ip_packet(guest.ip, to, 1, b"\x08\x00" + checksum(b"\x08\0\0\0" + body) + body))
        packet[6], packet[8] = 0x40, ttl
        return [list(answer[1:]) for answer in icmp_answers(guest, lambda: raw.sendto(packet, (to, 0)))]

    run.fact([73], "a router's answer to a ping", ping(guest.router_ip), [[0, 0]])
    run.fact([73], "a router's answer to a packet whose time is up", ping("192.168.1.13", ttl=1), [[11, 0]])
    narrow = api.create("red", "network", mtu=1000)["id"]
    subnet = api.create("red", "subnet", network_id=narrow, cidr="192.168.7.0/24", ip_version=4)["id"]
    api.must("PUT", f"/routers/{red.router}/add_router_interface", {"subnet_id": subnet}, "red")
    api.create("admin", "port", network_id=narrow, fixed_ips=[{"ip_address": "192.168.7.7"}], **{"binding:host_id": "h5"})
    inner = api.create("red", "router")["id"]
    leg = api.create("red", "port", network_id=narrow, fixed_ips=[{"ip_address": "192.168.7.254"}])["id"]
    api.must("PUT", f"/routers/{inner}/add_router_interface", {"port_id": leg}, "red")
    api.must("PUT", f"/routers/{inner}", {"router": {"routes": [{"destination": net, "nexthop": "192.168.7.1"} for net in ("10.66.0.0/16", "192.168.0.0/24")]}}, "red")
    api.must("PUT", f"/routers/{red.router}", {"router": {"routes": [{"destination": net, "nexthop": "192.168.7.254"} for net in ("10.66.0.0/16", "10.67.0.0/16")]}}, "red")
    run.applied()
    run.fact([73], "a router's answer to a packet that is too big", ping("192.168.7.7", length=1200), [[3, 4]])
    run.fact([73], "a router's answer to a packet that it has no route for", ping("10.67.0.1"), [[3, 0]])
    before = cloud.ask("h4", "counters")["drops"]["ttl_expired"]
    ping("10.66.0.1", ttl=255)
    run.fact([8, 32], "of three packets sent into a loop of routes, those that end in the sender's host", cloud.ask("h4", "counters")["drops"]["ttl_expired"] - before, 3)

    wire, heard = open_socket(guest.ns, socket.SOCK_RAW, socket.AF_PACKET), sniffer(neighbour.ns, "eth0")
    wire.bind(("eth0", 0))
    for to in ("33:33:00:00:00:01", "ff:ff:ff:ff:ff:ff", neighbour.mac):
        for kind in (b"\x86\xdd\x60\0\0\0\0\x10\x3b\x40", b"\x88\xb5", b"\x81\x00\x00\x05\x08\x00"):
            wire.send(mac_bytes(to) + mac_bytes(guest.mac) + kind + bytes(32) + b"not-ip-version-4")
    time.sleep(1)
    run.fact([72], "frames other than IPv4 that reach a neighbour", sum(b"not-ip-version-4" in frame for frame in drain(heard)), 0)

    servers = [open_socket("outside") for _ in range(4)]
    with open_socket(guest.ns) as caller:
        for number, server in enumerate(servers):
            server.bind(((run.outside.ip, OTHER_SERVER)[number % 2], 7600 + number))
            server.settimeout(3)
            for _ in range(3):
                caller.sendto(b"x", server.getsockname())
                time.sleep(0.1)
        run.fact([75], "public ports that four servers see of one socket", len({server.recvfrom(9)[1] for server in servers}), 1)

    run.require([held := traffic.start(guest, run.outside, "tcp")])
    address, port = held.flows[0].seen_as
    blind = open_socket("outside", socket.SOCK_RAW, protocol=socket.IPPROTO_RAW)
    for _ in range(300):
        head = struct.pack("!HHIIBBH", ECHO_PORT, port, run.random.getrandbits(32), run.random.getrandbits(32), 0x50, run.random.choice((0x04, 0x14, 0x11, 0x02)), 999)
        pseudo = socket.inet_aton(run.outside.ip) + socket.inet_aton(address) + struct.pack("!HH", 6, 20)
        blind.sendto(ip_packet(run.outside.ip, address, 6, head + checksum(pseudo + head + bytes(4)) + bytes(2)), (address, 0))
        time.sleep(0.002)
    run.expect([68], "a stranger sent resets, FINs and SYNs with guessed numbers", [held], hold=3)

    for name in ("h4", *cloud.gateways):
        sh(f"ip link add second type veth peer other; ip link set other up; ip link set second up; ip addr add 192.0.2.{ord(name[1])}/32 dev second", name)
    time.sleep(2)
    for name in ("h4", *cloud.gateways):
        with open_socket(name) as listener, open_socket(guest.ns) as caller:
            listener.bind(("", 7700))
            listener.setblocking(False)
            for to in (cloud.nodes[name].ip, f"192.0.2.{ord(name[1])}", "169.254.169.254"):
                for _ in range(5):
                    caller.sendto(b"x", (to, 7700))
            time.sleep(0.7)
            run.fact([91], f"a guest's datagrams that reach the kernel of {name}", len(drain(listener)), 0)

    sh(f"ip link set {neighbour.legs['h5']} down", "hubs")
    run.fact([48], "a port whose device has no carrier is DOWN within 3 s", wait_for(lambda: run.guests.status(neighbour) == "DOWN", 3), True)
    sh(f"ip link set tap{neighbour.port[:11]} down", "h5")
    run.expect([100], "another tenant's device on that host is down", run.call_out(run.guest("h5", run.green)), within=2, hold=3)
    down = cloud.kill("h4")
    run.fact([48], "a port whose host has left is DOWN within 5 s", wait_for(lambda: run.guests.status(guest) == "DOWN", 5), True)
    down.end()


@episode(45)
def second_pool(run):
    """A second public subnet is added, and then each gateway's TUN device goes down. No packet may go round at the border."""
    api, cloud, guest = run.api, run.cloud, run.guest("h4")

    def goes_round(why):
        heard = sniffer(None, "underlay")
        for address in ("198.19.0.9", "198.19.0.77", "198.18.3.10", "198.18.3.77") * 6:
            with open_socket("outside") as sock:
                sock.sendto(b"goes-round", (address, 9))
        time.sleep(0.5)
        run.fact([8], f"packets that a gateway sends back to the border, {why}", sum(f.endswith(b"goes-round") and f[23] == 17 for f in drain(heard)), 0)

    blackhole = f"blackhole {SECOND_POOL} metric 8192"  # as the guide says, since no gateway knows the subnet yet
    for name in cloud.gateways:
        sh(f"ip route add {blackhole}", name)
    api.create("admin", "subnet", network_id=run.guests.public, cidr=SECOND_POOL, ip_version=4, enable_dhcp=False)
    sh(f"ip route add {SECOND_POOL} " + " ".join(f"nexthop via {cloud.nodes[name].ip}" for name in cloud.gateways))
    run.guests.take_over(guest, "198.19.0.9")
    calls = [run.traffic.start(run.outside, guest, ip="198.19.0.9", short=True)]
    run.expect([17, 74], "a floating IP of a second subnet", calls)
    run.traffic.stop(*calls)
    for name in cloud.gateways:
        sh(f"ip route delete {blackhole}", name)  # the rest is up to the agents' own routes
    goes_round("with two public subnets")
    for name in cloud.gateways:
        fault = Fault(cloud, "tun_down", name, lambda: sh("ip link set meshgate0 up", name))
        sh("ip link set meshgate0 down", name)
        time.sleep(1)
        goes_round("with its TUN device down")
        run.fact([90], "a gateway whose TUN device is down is healthy", cloud.healthy(name), False)
        run.expect([61, 90], f"the TUN device of {name} is down", hold=1)
        fault.end()
        run.fact([90], f"{name} returns by itself within 20 s", wait_for(lambda: cloud.healthy(name), 20), True)


@episode(50, flags={"api": f"--audit-log {AUDIT}"})
def odd_callers(run):
    """A member with an external network, a relay's certificate, padded paths, a rotated log, a stale replay, SIGTERM and a token's age."""
    api, cloud = run.api, run.cloud
    own = api.create("admin", "network", project_id="spare", **{"router:external": True})["id"]
    theft = {"subnet": {"network_id": own, "cidr": "203.0.113.0/24", "ip_version": 4, "enable_dhcp": False}}
    run.fact([4, 43], "a member adds a subnet to its project's external network", api.call("POST", "/subnets", theft, "spare").status, 403)

    cloud.backup()
    as_relay = f"--store {cloud.addresses(cloud.stores, 2379)} --store-credentials {WORK}/r0/keys/store-credentials"
    for command in (f"restore {WORK}/backup --replace --epoch 1000", "new-epoch --epoch 1000"):
        run.fact([57], f"{command.split()[0]} succeeds with a relay's certificate", cloud.command(f"{command} {as_relay}", check=False).returncode == 0, False)

    made = []
    for number in range(60):
        made.append(api.create("spare", "network")["id"])
        if number % 10 == 5:
            with contextlib.suppress(FileNotFoundError):
                os.rename(AUDIT, f"{AUDIT}.{number}")
        time.sleep(0.05)
    padded = api.call("DELETE", f"/{'/' * 300}networks/{made[0]}", who="spare")
    time.sleep(2)
    entries = [json.loads(line) for path in glob.glob(f"{AUDIT}*") for line in open(path) if line.endswith("\n")]
    run.fact([46], "writes that a rotated audit log lacks", len(set(made) - {entry.get("created") for entry in entries}), 0)
    run.fact([46], "a deletion by a padded path is audited with its target, if it is saved",
             any(entry.get("method") == "DELETE" and made[0] in entry["path"] for entry in entries) or not padded.ok, True)

    call = ("POST", "/networks", {"network": {"name": "first"}}, "spare", "a0", {"Idempotency-Key": str(uuid.uuid4())})
    network = api.call(*call).body["network"]["id"]
    cut = cloud.cut("a0", cloud.stores)
    if not api.call("PUT", f"/networks/{network}", {"network": {"name": "second"}}, "spare", "a1").ok:
        raise Incomplete("the other server took no write")
    replay = api.call(*call)
    run.fact([15, 33, 38], "the name in an answer that a server replays without the store", replay.ok and replay.body["network"]["name"], False, "second")
    cut.end()
    run.store_recovers([17], "After a server was cut off")

    for _ in range(4):
        replies = []
        threads = [spawn(lambda: replies.append(api.call("POST", "/networks", {"network": {"name": (name := str(uuid.uuid4()))}}, "spare", "a0", name=name)))
                   for _ in range(8)]
        wait_for(lambda: replies, 5, 0.001)
        with cloud.lock:
            process, cloud.nodes["a0"].process = cloud.nodes["a0"].process, None
        fault = Fault(cloud, "kill", "a0", lambda: cloud.start("a0"))
        process.send_signal(signal.SIGTERM)
        run.fact([53], "the exit status after SIGTERM", process.wait(10), 0)
        for thread in threads:
            thread.join()
        fault.end()
        run.store_recovers([17], "After SIGTERM")
        names = {network["name"] for network in api.must("GET", "/networks", who="spare")["networks"]}
        run.fact([53], "writes that were saved around SIGTERM, and not answered", sum(not r.ok and r.event["name"] in names for r in replies), 0)

    user = {"name": "ann", "domain": {"id": "default"}, "password": PASSWORD}
    key = api.call("POST", "/identity/v3/auth/tokens", {"auth": {"identity": {"methods": ["password"], "password": {"user": user}}}}).headers["X-Subject-Token"]
    for offset, wanted in (("+11h", 200), ("+13h", 401)) if FAKETIME else ():
        cloud.nodes["a0"].clock = offset
        cloud.kill("a0").end()
        wait_for(lambda: cloud.healthy("a0"), 20)
        api.must("GET", "/networks", server="a0")
        run.fact([45], f"a token, {offset} later", api.call("GET", "/networks", server="a0", headers={"X-Auth-Token": key}).status, wanted)


@episode(70, hosts=4, key_lifetime=4)
def wrong_clocks(run):
    """Relays, API servers and agents restart with their time of day up to years off, while guests move.

    An agent's is only set back: libfaketime leaves the kernel's timestamps alone, so every packet would look overdue.
    It has no effect on an agent that is linked statically, as those of `make build` are.
    """
    cloud = run.cloud
    if not FAKETIME:
        raise Incomplete("libfaketime is not installed")
    run.load.begin_moves()
    for name in run.random.sample(cloud.relays + cloud.apis + cloud.agents, 12) + cloud.agents[:4]:
        cloud.nodes[name].clock = offset = run.random.choice(("-2y", "-1d", "-15m") + ("+1h", "+2y") * (name not in cloud.agents))
        cloud.kill(name).end()
        run.fact([64], f"{name} is healthy within 20 s, with its clock at {offset}", wait_for(lambda: cloud.healthy(name), 20), True)
        run.expect([5, 64], f"{name} restarted with its clock at {offset}", within=6, hold=2)


@episode(50, hosts=4)
def failing_disks(run):
    """Config disks turn read-only, and then the runtime folders fill up. Agents go on, and `status` names them."""
    cloud, victims = run.cloud, ("h0", "g0")
    run.load.end("pass_address_round")

    def named():
        problems = str(cloud.status()["problems"])
        return [name for name in victims if name in problems]

    def judge(why, faults, restart):
        run.expect([22, 87], why, hold=5)
        run.fact([87], f"the agents that `status` names when {why}", wait_for(lambda: len(named()) == 2, 10, 1) and list(victims) or named(), list(victims))
        for name in victims * restart:
            cloud.kill(name).end()
        run.expect([22, 87], f"{why}, some time later", within=5, hold=3)
        for fault in faults:
            fault.end()
        run.fact([87], f"`status` is clean within 15 s after {why}", wait_for(lambda: not named(), 15, 1), True)

    def mend(node):  # the agent has a copy of the mount
        sh(f"mount -o remount,rw {node.disk}; nsenter --mount --target {node.process.pid} mount -o remount,bind,rw {node.disk}")

    faults = []
    for name in victims:
        down, disk = cloud.kill(name), cloud.nodes[name].disk
        faults.append(Fault(cloud, "read_only_disk", name, lambda node=cloud.nodes[name]: mend(node)))
        sh(f"mount -o remount,ro {disk}")
        down.end()
    judge("config disks are read-only", faults, restart=True)

    victims = ("h1", "g1")
    for name in victims:  # a reboot, to give each a file system of its own for what it keeps in memory
        down, memory = cloud.reboot(name), cloud.nodes[name].memory
        sh(f"mkdir {memory}; mount -t tmpfs -o size=160m none {memory}")
        down.end()
    run.expect([62], "a host and a gateway rebooted", within=10)
    faults = []
    for name in victims:
        filler = f"{cloud.nodes[name].memory}/filler"
        faults.append(Fault(cloud, "fill_run", name, lambda filler=filler: os.remove(filler)))
        sh(f"cat /dev/zero > {filler}", check=False)
    for guest in run.guests.all:
        run.traffic.start(guest, run.outside, short=True, every=0.2, optional=True).until = now() + 8
    run.api.must("POST", "/ports?fields=id", {"ports": [{"network_id": run.red.networks[1], "description": "x" * 200}] * 100}, "red")
    judge("runtime folders are full", faults, restart=False)
    for name in victims:
        cloud.kill(name).end()
    run.expect([5, 77, 87], "agents restarted after their runtime folders had room again", within=5)
