#!/usr/bin/env python3
"""LM7: a VM that has leaked connections up to its quota stays locked out after a hard reboot.

A client opens idle TCP connections to two VMs of its tenant until it has 262,144 flows. It is then booted afresh, which its
hypervisor reports. The new guest has no socket, and calls a VM and the outside. It takes 3 GB of memory.

    guest_reboots_at_its_quota.py [control]     the control's first guest stops at 240,000
"""
import socket
import time

from rig.crowds import PORT, SERVER, Counters, Crowd, Incomplete, metrics, plain_tcp, rig, serve, wait_for, world

from linux import open_socket

QUOTA = 262144


def answered(ns, kind, ip):
    with open_socket(ns, kind) as sock:
        sock.settimeout(2)
        try:
            sock.connect((ip, PORT))
            sock.send(bytes(32))
            return len(sock.recv(99)) == 32
        except OSError:
            return False


def case():
    it = world(hosts=3, gateways=1)
    client, *servers = (it.guests.create(it.red, 20 + at, name) for at, name in enumerate(it.cloud.hosts))
    it.guests.wait_until_active(client, *servers)
    plain_tcp(client.ns)
    serve("outside")
    goal = 240000 if rig.CONTROL else QUOTA
    for server in servers:
        serve(server.ns, goal // 2 + 1000)
    crowds = [Crowd(client.ns, "tcp", goal // 2 + 1000, 3600000, ip=server.ip, per_s=3000) for server in servers]
    if not wait_for(lambda: sum(crowd.look()["ever"] for crowd in crowds) >= goal - 50, 120, 1):
        raise Incomplete(f"the connections did not open: {[crowd.look() for crowd in crowds]}")
    it.guests.boot(client, "h0")
    for crowd in crowds:
        crowd.stop()
    time.sleep(5)
    counters = Counters(it.cloud, "h0")
    calls = [(kind, ip) for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM) for ip in (servers[0].ip, SERVER)]
    held = [Crowd(client.ns, "tcp", 100, 3600000, ip=servers[1].ip)]
    time.sleep(1)
    passed = held[0].look()["ever"] + sum(answered(client.ns, *call) for call in calls)
    refused, flows = counters.news()["h0"].get("flow_quota", 0), metrics(it.cloud, "h0")["flows"]
    return passed < 104, f"{passed} of the new guest's 104 calls were answered; its host has {flows:.0f} flows, and dropped {refused} packets as flow_quota"


rig.main(case)
