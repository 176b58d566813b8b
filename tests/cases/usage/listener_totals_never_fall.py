#!/usr/bin/env python3
"""A load balancer's totals are too high, or fall."""

import os

import rig
from rig import balancers as lb
from rig import play

CALLS = 30


class Served:
    """A client on h0, and a member on each of h1 and h2."""

    def __init__(self):
        self.world = world = rig.World(hosts=3, gateways=1, stores=1)
        self.cloud = world.cloud
        lb.allow_all(world, world.red)
        self.client, *self.members = (world.guests.create(world.red, 20 + n, f"h{n}") for n in range(3))
        world.guests.wait_until_active(self.client, *self.members)
        for member in self.members:
            lb.Server(member, 8080)
        self.balancer = lb.Balancer(world, "red", world.red.networks[0])
        self.service = self.balancer.serve(80, [it.ip for it in self.members], 8080)
        lb.settle()
        self.call()

    def call(self, port=80):
        answers = [lb.call(self.client, self.balancer.vip, port) for _ in range(CALLS)]
        lb.need(lambda: all(answers) and len(set(answers)) == 2, "both members answer", 0)

    def read(self, server="a0"):
        path = f"{lb.LBAAS}/loadbalancers/{self.balancer.id}/stats"
        reply = self.world.api.judged("GET", path, who="red", server=server)
        return reply.body["stats"]["total_connections"] if reply.ok else reply.status

    def replace(self, names, programs):
        for name in names:
            self.cloud.nodes[name].bin = programs
            self.cloud.kill(name).end()
        lb.need(lambda: all(map(self.cloud.healthy, names)), "the agents restart", 30)
        lb.settle()


def rolled_back():
    """The members' hosts are rolled back to the last release, and upgraded again. In the control they only restart as often."""
    it = Served()
    shown = [it.read()]
    it.replace(["h1", "h2"], it.cloud.bin if rig.CONTROL else os.environ["MG_LAST"])
    shown.append(it.read())
    it.replace(["h1", "h2"], it.cloud.bin)
    shown.append(it.read())
    return shown != [CALLS] * 3, f"of {CALLS} connections, it shows {shown} before, during and after the rollback"


def deleted_listener():
    """One of a balancer's two listeners is deleted. In the control it is set down."""
    it = Served()
    other = it.balancer.serve(81, [member.ip for member in it.members], 8080)
    lb.settle()
    it.call(81)
    before = it.read()
    if rig.CONTROL:
        other.set_listener(admin_state_up=False)
    else:
        other.request("DELETE", f"listeners/{other.listener}")
    after = it.read()
    return after < before, f"the balancer had {before} connections in all, and now has {after}"


def unread_listener():
    """A listener is deleted before anybody has asked for its statistics. In the control somebody has."""
    it = Served()
    if rig.CONTROL:
        it.read()
    it.service.request("DELETE", f"listeners/{it.service.listener}")
    shown = it.read()
    return shown != CALLS, f"of {CALLS} connections, the balancer shows {shown}"


play(rolled_back, deleted_listener, unread_listener)
