#!/usr/bin/env python3
"""Load balancers.

shut_out   clients fill a listener's limit, `allowed_cidrs` shuts them out, and they close. The control lets them close first.
down       the VIP's port is set down. The control sets the balancer down.
limited    the VIP's port gets a QoS policy. The control gives it to the member's port.
fragments  two members answer one client with long datagrams of one identification, whose fragments interleave.
           In the control the identifications differ.
"""
import socket
import struct
import sys
import time

from rig.balancers import LBAAS, Balancer, Server, allow_all, ask, call, dial, need, open_socket, rig, settle, wait_for


def start():
    world = rig.World(hosts=3, gateways=1, stores=1)
    allow_all(world, world.red)
    guests = [world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3)]
    world.guests.wait_until_active(*guests)
    return world, Balancer(world, "red", world.red.networks[0]), *guests


def shut_out():
    _, balancer, bad, good, member = start()
    Server(member, 8080)
    service = balancer.serve(80, [member.ip], 8080, connection_limit=5)
    settle()
    held = [dial(bad, balancer.vip, 80) for _ in range(5)]
    need(lambda: all(map(ask, held)), "no connections at first", 0)
    steps = [lambda: service.set_listener(allowed_cidrs=[f"{good.ip}/32"]), lambda: [it.close() for it in held]]
    for step in steps[::-1] if rig.CONTROL else steps:
        step()
        settle()
    works = wait_for(lambda: call(good, balancer.vip, 80), 40)
    return not works, f"an allowed client connected within 40 s: {works}; active_connections is {service.stats()['active_connections']} of 5"


def down():
    world, balancer, client, _, member = start()
    Server(member, 8080)
    balancer.serve(80, [member.ip], 8080)
    ways = [(client, balancer.vip, 80), (world.guests.outside, balancer.public, 80)]
    need(lambda: all(call(*it) for it in ways), "no connections at first")
    path, kind = (f"{LBAAS}/loadbalancers/{balancer.id}", "loadbalancer") if rig.CONTROL else (f"/ports/{balancer.made['vip_port_id']}", "port")
    reply = world.api.call("PUT", path, {kind: {"admin_state_up": False}}, "red")
    settle()
    answers = [call(*it) for it in ways]
    return reply.ok and any(answers), f"setting the {kind} down got {reply.status}; new calls from inside and outside were answered by {answers}"


def limited():
    world, balancer, client, _, member = start()
    Server(member, 8080)
    balancer.serve(80, [member.ip], 8080)
    need(lambda: call(client, balancer.vip, 80), "no connections at first")
    policy = world.api.must("POST", "/qos/policies", {"policy": {"name": "slow", "shared": True}})["policy"]["id"]
    for direction in ("ingress", "egress"):
        world.api.must("POST", f"/qos/policies/{policy}/bandwidth_limit_rules", {"bandwidth_limit_rule": {"max_kbps": 1000, "direction": direction}})
    reply = world.api.call("PUT", f"/ports/{member.port if rig.CONTROL else balancer.made['vip_port_id']}", {"port": {"qos_policy_id": policy}})
    settle()
    began = time.monotonic()
    need(lambda: ask(dial(client, balancer.vip, 80, timeout=20), get=1_000_000), "the download failed", 0)
    kbps = 8000 / (time.monotonic() - began)
    return reply.ok and kbps > 3000, f"a limit of 1,000 kbit/s on the port got {reply.status}, and a download ran at {kbps:.0f} kbit/s"


def fragments():
    _, balancer, client, *members = start()
    balancer.serve(80, [it.ip for it in members], 8080, "UDP")
    settle()
    servers, sockets, callers = [open_socket(it.ns) for it in members], [], []
    for server in servers:
        server.bind(("", 8080))
        server.settimeout(3)
    for _ in range(20):
        sockets.append(dial(client, balancer.vip, 80, socket.SOCK_DGRAM, timeout=1))
        sockets[-1].send(bytes([len(sockets) - 1]))
    callers = [server.recvfrom(9) for server in servers]

    def send(n, is_later):
        """Without a checksum, as tunnels over UDP send it."""
        address, port = callers[n][1]
        data = (struct.pack("!HHHH", 8080, port, 800, 0) + b"ab"[n:n + 1] * 792)[400 * is_later:][:400]
        head = struct.pack("!BBHHHBBH", 0x45, 0, 420, 77 + n * rig.CONTROL, 50 if is_later else 0x2000, 64, 17, 0)
        with open_socket(members[n].ns, socket.SOCK_RAW, protocol=socket.IPPROTO_RAW) as raw:
            raw.sendto(head + socket.inet_aton(members[n].ip) + socket.inet_aton(address) + data, (address, 0))
        time.sleep(0.05)

    for step in ((0, False), (1, False), (1, True), (0, True)):
        send(*step)

    def letters(n):
        try:
            return "".join(sorted(set(sockets[callers[n][0][0]].recv(2000).decode())))
        except TimeoutError:
            return None

    got = [letters(0), letters(1)]
    return got != ["a", "b"], f"one member sent only a, and the other only b; the client's two sockets got the letters {got}"


rig.main(globals()[sys.argv[1]])
