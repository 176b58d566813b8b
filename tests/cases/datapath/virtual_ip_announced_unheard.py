#!/usr/bin/env python3
"""keepalived fails over while the new master's announcements cannot pass. Once they could, the address must go to it.

    network    the network is set down for 12 s, and up again
    pair       the new master's address pair is added 12 s late

The control fails over after the network is up, or the pair is there.
"""
import os
import subprocess
import sys
import time

from rig.balancers import Server, allow_all, call, need, now, rig, settle, sh, wait_for

VIP = "192.168.0.100"
PAIRS = [{"ip_address": VIP}]


def keepalived(guest, priority):
    folder = f"/run/keepalived-{guest.name}"
    os.makedirs(folder)
    with open(f"{folder}/conf", "w") as file:
        file.write(f"vrrp_instance v {{\nstate BACKUP\ninterface eth0\nvirtual_router_id 51\npriority {priority}\nvirtual_ipaddress {{\n{VIP}/24\n}}\n}}\n")
    command = f"nsenter --net=/run/netns/{guest.ns} keepalived -n -l -G -P -f {folder}/conf -p {folder}/p -r {folder}/r"
    return subprocess.Popen(command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def case():
    world, by_pair = rig.World(hosts=3, gateways=2), "pair" in sys.argv
    api, guests, red = world.api, world.guests, world.red
    allow_all(world, red)
    reserved = api.create("red", "port", network_id=red.networks[0], fixed_ips=[{"ip_address": VIP}])
    public = api.create("red", "floatingip", floating_network_id=guests.public, port_id=reserved["id"])["floating_ip_address"]
    client, old = guests.create(red, 20, "h0"), guests.create(red, 21, "h1", allowed_address_pairs=PAIRS)
    new = guests.create(red, 22, "h2", allowed_address_pairs=[] if by_pair else PAIRS)
    guests.wait_until_active(client, old, new)
    Server(old, 80)
    Server(new, 80)
    first = keepalived(old, 150)

    def answers():
        return [call(client, VIP, 80, timeout=1), call(guests.outside, public, 80, timeout=1)]

    def fail_over():
        first.terminate()
        need(lambda: VIP in sh("ip addr", new.ns) and VIP not in sh("ip addr", old.ns), "keepalived did not fail over")

    def set_network(up):
        api.must("PUT", f"/networks/{red.networks[0]}", {"network": {"admin_state_up": up}}, "red")

    need(lambda: answers() == [old.name] * 2, "the first master is not reached")
    keepalived(new, 100)
    for _ in range(3):  # the second guest is at work
        time.sleep(1.5)
        need(lambda: call(client, new.ip, 80), "the second guest is not reached")
    if not by_pair:
        set_network(False)
        time.sleep(1)
    if not rig.CONTROL:
        fail_over()
    time.sleep(12)
    if by_pair:
        api.must("PUT", f"/ports/{new.port}", {"port": {"allowed_address_pairs": PAIRS}}, "red")
    else:
        set_network(True)
    settle()
    if rig.CONTROL:
        fail_over()
    since = now()
    follows = wait_for(lambda: answers() == [new.name] * 2, 30)
    return not follows, f"only {new.name} has the address; after {now() - since:.0f} s, it and its floating IP are answered by {answers()}"


rig.main(case)
