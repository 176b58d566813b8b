"""Requests to the API, alone or at once, and VMs that tell a caller their name."""

import socket
import threading
import time

import rig  # noqa: F401

from cloud import CALLER
from guests import Guest
from linux import Incomplete, open_socket, spawn, wait_for  # noqa: F401

LBAAS = "/load-balancer/v2/lbaas"
SERVICE = 8080
SLAAC = {"ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}


def octavia(api, who, kind, **attributes):
    return api.must("POST", f"{LBAAS}/{kind}s", {kind: attributes}, who)[kind]


def share(api, owner, kind, object_id, target):
    body = {"object_type": kind, "object_id": object_id, "action": "access_as_shared", "target_tenant": target}
    return api.must("POST", "/rbac-policies", {"rbac_policy": body}, owner)["rbac_policy"]


def first_subnet(api, network):
    return api.must("GET", f"/networks/{network}")["network"]["subnets"][0]


def server(world, tenant, network, number, host):
    """A VM of `tenant` on any network that it may use. It tells each TCP caller its name."""
    api = world.api
    group = api.create(tenant.name, "security_group")["id"]
    api.create(tenant.name, "security_group_rule", security_group_id=group, direction="ingress", protocol="tcp")
    port = api.create(tenant.name, "port", network_id=network, security_groups=[group])
    guest = Guest(tenant, number, 0)
    guest.port, guest.mac, guest.group = port["id"], port["mac_address"], group
    guest.ip = guest.calls_from = port["fixed_ips"][0]["ip_address"]
    guest.router_ip = guest.ip.rpartition(".")[0] + ".1"
    world.guests.bind(guest, host)
    world.guests.boot(guest, host)
    world.guests.wait_until_active(guest)
    listener = open_socket(guest.ns, socket.SOCK_STREAM)
    listener.bind(("", SERVICE))
    listener.listen(64)

    def serve():
        while True:
            with listener.accept()[0] as connection:
                connection.sendall(guest.name.encode())

    spawn(serve)
    return guest


def who_answers(address, port=SERVICE, ns="outside", source=CALLER):
    """The name of the VM that takes one new connection, or None."""
    with open_socket(ns, socket.SOCK_STREAM) as sock:
        sock.settimeout(0.5)
        try:
            sock.bind((source, 0))
            sock.connect((address, port))
            return sock.recv(64).decode() or None
        except OSError:
            return None


def tree(member):
    """The listeners of a load balancer with that one member."""
    pool = {"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": [{"address": member, "protocol_port": SERVICE}]}
    return [{"protocol": "TCP", "protocol_port": SERVICE, "default_pool": pool}]


def together(*calls, gap=0.0):
    """Starts the calls `gap` seconds apart, each in its own thread. Under `control`, each waits for the one before."""
    if rig.CONTROL:
        return [call() for call in calls]
    replies, ready = [None] * len(calls), threading.Barrier(len(calls))

    def run(at):
        ready.wait()
        time.sleep(at * gap)
        replies[at] = calls[at]()

    threads = [threading.Thread(target=run, args=(at,)) for at in range(len(calls))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return replies
