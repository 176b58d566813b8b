#!/usr/bin/env python3
"""A failed member's health page hangs for two requests of three, and answers the third. The timeout is over the delay.

It never passes max_retries checks in a row, so it must stay out. In the control the timeout is the delay.
"""
import contextlib
import itertools
import socket
import time

from rig.balancers import Balancer, Server, add_proxy, allow_all, call, need, now, open_socket, rig, serve_http, spawn


def case():
    world = rig.World(hosts=2, gateways=1)
    add_proxy(world, "h1")
    allow_all(world, world.red)
    client, sick, healthy = (world.guests.create(world.red, 20 + n, f"h{min(n, 1)}") for n in range(3))
    world.guests.wait_until_active(client, sick, healthy)
    page, flaps, results, held = open_socket(sick.ns, socket.SOCK_STREAM), [], [], []
    page.bind(("0.0.0.0", 9000))
    page.listen(64)

    def answer():
        for number in itertools.count():
            held.append(sock := page.accept()[0])
            results.append("+" if flaps and number % 3 == 0 else "-")
            if results[-1] == "+":
                with sock, contextlib.suppress(OSError):
                    sock.recv(4096)
                    sock.sendall(b"HTTP/1.0 200 OK\r\n\r\n")

    spawn(answer)
    serve_http(healthy, 9000)
    balancer = Balancer(world, "red", world.red.networks[0], floating=False)
    service = balancer.serve(80, [], 8080)
    for guest, name in ((sick, "sick"), (healthy, "healthy")):
        Server(guest, 8080, name=name)
        service.members.append(service.add(guest.ip, 8080, monitor_port=9000))
    time.sleep(2)
    service.monitor("HTTP", delay=1, timeout=1 if rig.CONTROL else 3, max_retries=3, max_retries_down=3)
    need(lambda: (service.status(0), service.status(1)) == ("ERROR", "ONLINE"), "wrong verdicts at the start")
    flaps.append(True)
    since, answers = now(), []
    while now() < since + 20:
        answers.append(call(client, balancer.vip, 80))
        time.sleep(0.05)
    return "sick" in answers, f"after the checks {''.join(results)} the member is {service.status(0)}, and got {answers.count('sick')} of {len(answers)} connections"


rig.main(case)
