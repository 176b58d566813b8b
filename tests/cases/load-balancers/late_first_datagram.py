#!/usr/bin/env python3
"""K5: a client's first datagram to a balancer is slow, and meanwhile the client moves and its member is drained.

Its old host's agent dies at the end of the move, so the new host asks the members for its flows.
Once the client has had an answer from one member, its next datagram must reach that member, or be dropped.
With `control`, no link is slow.
"""
import queue
import socket
import time

import rig

from linux import Incomplete, now, open_socket, sniffer, spawn, wait_for

LBAAS, VIP, PORT, SOCKETS, DELAY = "/load-balancer/v2/lbaas", "192.168.0.251", 7000, 10, 1.5


def serve(guest):
    sock = open_socket(guest.ns)
    sock.bind((guest.ip, 8100))
    while True:
        sock.sendto(guest.name.encode(), sock.recvfrom(100)[1])


def answer(sock, limit):
    sock.settimeout(limit)
    try:
        return sock.recv(100).decode()
    except TimeoutError:
        return None


def ask(sock, limit=0.2):
    sock.sendto(b"?", (VIP, PORT))
    return answer(sock, limit)


def slow_down(cloud, sender, receiver):
    """The underlay holds what one host sends to another for DELAY, in order."""
    tap, out, line = sniffer(None, sender), open_socket(None, socket.SOCK_RAW, socket.AF_PACKET), queue.Queue()
    tap.setblocking(True)
    out.bind((receiver, 0))

    def take():
        while frame := tap.recv(65536):
            if frame[12:14] == b"\x08\x00" and frame[23] == 17 and frame[30:34] == socket.inet_aton(cloud.nodes[receiver].ip):
                line.put((now() + DELAY, frame[:40] + bytes(2) + frame[42:]))  # a veth leaves UDP's checksum unfinished

    def give():
        for due, frame in iter(line.get, None):
            time.sleep(max(0, due - now()))
            out.send(frame)

    cloud.cut(sender, [receiver], "out")
    spawn(take)
    spawn(give)


def move_from_a_dying_host(world, client):
    write = world.guests.prepare(client, "h1")
    wait_for(lambda: world.guests.has_applied("h1", write), 5, 0.01)
    time.sleep(0.1)
    world.cloud.kill("h0")
    world.guests.resume_on(client, "h1")
    world.guests.activate(client, "h1")


def case(plug=None, provider="amphora", move=move_from_a_dying_host):
    world = rig.World(hosts=4, gateways=1)
    api, guests = world.api, world.guests
    client = guests.create(world.red, 20, "h0", plug=plug)
    first, second = guests.create(world.red, 21, "h2"), guests.create(world.red, 22, "h3")
    guests.wait_until_active(client, first, second)
    for guest in (first, second):
        spawn(serve, guest)

    def create(kind, **attributes):
        return api.must("POST", f"{LBAAS}/{kind}s", {kind: attributes}, "red")[kind]["id"]

    subnet = api.must("GET", f"/subnets?network_id={world.red.networks[0]}")["subnets"][0]["id"]
    balancer = create("loadbalancer", vip_subnet_id=subnet, vip_address=VIP, provider=provider)
    listener = create("listener", loadbalancer_id=balancer, protocol="UDP", protocol_port=PORT)
    pool = create("pool", listener_id=listener, protocol="UDP", lb_algorithm="ROUND_ROBIN")

    def give_new_flows_to(taker):
        members = [{"address": it.ip, "protocol_port": 8100, "weight": int(it is taker)} for it in (first, second)]
        api.must("PUT", f"{LBAAS}/pools/{pool}/members", {"members": members}, "red")

    give_new_flows_to(first)
    other, *sockets = [open_socket(client.ns) for _ in range(SOCKETS + 1)]
    if not wait_for(lambda: ask(other) == first.name, 10):
        raise Incomplete("the balancer did not answer")
    if not rig.CONTROL:
        slow_down(world.cloud, "h0", "h2")
    began = now()
    for sock in sockets:
        sock.sendto(b"?", (VIP, PORT))
    time.sleep(0.05)
    give_new_flows_to(second)
    move(world, client)
    if not wait_for(lambda: ask(other), 5) or now() > began + DELAY - 0.05:
        raise Incomplete(f"another socket had no answer within {DELAY} s: {now() - began:.2f} s")
    answers = [(answer(sock, 3), ask(sock, 1.5)) for sock in sockets]
    changed = [it for it in answers if None not in it and it[0] != it[1]]
    return changed, f"{len(changed)} of {SOCKETS} sockets were answered by two members: {sorted(set(answers), key=str)}"


if __name__ == "__main__":
    rig.main(case)
