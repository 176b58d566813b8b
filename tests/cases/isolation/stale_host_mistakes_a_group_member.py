#!/usr/bin/env python3
"""A host that is behind takes a guest project's VM for a member of the owner's default group. No version of the config lets that VM in.

cut    the host hears no relay, and the guest is given the address of a deleted member. The control cuts no host off.
plain  nothing fails. A member has a pair for 0.0.0.0/0, and the guest takes and drops a second address 150 times.
       The control takes it once, and sends only when every host has that.
"""
import collections
import socket
import threading
import time

from rig.networks import ARGUMENTS, PORT, Incomplete, Lab, Post, ethernet, frames, open_socket, rig, sh, spawn

from linux import udp_packet


def cut():
    lab = Lab()
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    server, member = (lab.vm("blue", network, host, is_open=False) for host in ("h0", "h1"))
    green = lab.vm("green", network, "h2", is_open=False)
    lab.settle()
    post = Post(server, member, green)
    post.require(member, server.ip, server)
    if post.tally(green, server.ip) != {"nobody": 10}:
        raise Incomplete("the default group admits another project to begin with")
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)
    lab.api.must("DELETE", f"/ports/{member.port}", who="blue")
    # The guest only asks for one more address on the subnet.
    port = lab.edit(green, fixed_ips=[{"subnet_id": lab.subnet}] * 2)
    (second,) = {it["ip_address"] for it in port["fixed_ips"]} - {green.ip}
    sh(f"ip addr add {second}/24 dev eth0", green.ns)
    time.sleep(4)
    tally = post.tally(green, server.ip, 20, source=second)
    return tally != {"nobody": 20}, (f"{green.name} got {second}, and the deleted member had {member.ip}. Its 20 datagrams for {server.name}, "
                                     f"which admits only its own project, reached {tally}")


def plain():
    lab = Lab()
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    server = lab.vm("blue", network, "h0", is_open=False)
    member = lab.vm("blue", network, "h1", is_open=False, allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
    green, stop = lab.vm("green", network, "h2", is_open=False), threading.Event()
    (second,) = {it["ip_address"] for it in lab.edit(green, fixed_ips=[{"subnet_id": lab.subnet}] * 2)["fixed_ips"]} - {green.ip}
    lab.settle()
    post = Post(server, member, green)
    post.require(member, server.ip, server)

    def send():
        with open_socket(green.ns, socket.SOCK_RAW, socket.AF_PACKET) as sock:
            sock.bind(("eth0", 0))
            while not stop.wait(0.0001):
                for source in (green.ip, second):
                    sock.send(ethernet(server.mac, green.mac, 0x0800, udp_packet(source, 4000, server.ip, PORT, b"intruder")))

    spawn(send)
    for _ in range(150):
        for count in (1, 2):
            lab.edit(green, fixed_ips=[{"subnet_id": lab.subnet}] * (2 if rig.CONTROL else count))
            time.sleep(0.1)
    stop.set()
    got = collections.Counter(socket.inet_ntoa(it[26:30]) for it in frames(post.taps[server.name]) if b"intruder" in it)
    return got, f"{server.name} admits only its own project, and got {got.total()} datagrams of {green.name}: {dict(got)}"


rig.main(globals()[ARGUMENTS[0]])
