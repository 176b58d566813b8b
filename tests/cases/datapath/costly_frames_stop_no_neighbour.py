#!/usr/bin/env python3
"""T1: one tenant's few small frames stop every tenant on the host.

Red stays within the default quotas, and makes everything as a member. Only its one VM's binding is an admin's, as Nova's is.

    broadcast   red's VM sends one multicast datagram a second, which no port admits
    unicast     red's VM sends 200 datagrams a second to a closed port of its neighbour. It has no trunk, and one worker
    control     the same config, and red sends nothing
"""
import itertools
import sys

from rig.bystander import Bystander, bulk, log_applies, metrics, python_in, rig, sh, time_rules, usage, world

UNICAST = "unicast" in sys.argv
SEND = """
import socket, sys, time
s = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
while True:
    s.sendto(b"hello", (sys.argv[1], 5000, 0, socket.if_nametoindex("eth0")))
    time.sleep(float(sys.argv[2]))
"""


def case():
    it = world(hosts=2, gateways=1, stores=1, flags={"host": f"--workers {1 if UNICAST else 2}"})
    api, red = it.api, it.red
    log_applies(it, "h0")
    sender, neighbour = (it.guests.create(red, number, "h0") for number in (20, 21))
    near, far = it.guests.create(it.green, 20, "h0"), it.guests.create(it.green, 21, "h1")
    it.guests.wait_until_active(sender, neighbour, near, far)

    # Each address group has prefixes of 108 lengths, and none has the sender.
    prefixes = [f"{0x2000 + length:x}::/{length}" for length in range(20, 128)]
    lists = [api.create("red", "address_group", addresses=prefixes)["id"] for _ in range(64)]  # the most for one group
    groups = [api.create("red", "security_group")["id"] for _ in range(66)]
    bulk(api, "red", "security_group_rule", [
        {"security_group_id": group, "direction": "ingress", "ethertype": "IPv6", "remote_address_group_id": addresses}
        for group in groups for addresses in lists])
    api.create("red", "security_group_rule", security_group_id=red.group, direction="egress", ethertype="IPv6")
    if UNICAST:
        api.must("PUT", f"/ports/{neighbour.port}", {"port": {"security_groups": groups[:64]}}, "red")
    else:
        choices = itertools.islice(itertools.combinations(groups, 64), 240)
        ports = bulk(api, "red", "port", [{"network_id": red.networks[0], "security_groups": list(own)} for own in choices], 60)
        api.create("red", "trunk", port_id=sender.port, sub_ports=[
            {"port_id": port, "segmentation_type": "vlan", "segmentation_id": vlan} for vlan, port in enumerate(ports, 1)])
    it.cloud.command("wait")
    sh("""sysctl -qw net.ipv6.conf.eth0.accept_dad=0 net.ipv6.conf.eth0.router_solicitations=0 net.ipv6.conf.eth0.disable_ipv6=0
        ip neigh replace fe80::f816:3eff:fe00:15 lladdr fa:16:3e:00:00:15 dev eth0""", sender.ns)
    green = Bystander(near, far)

    if not rig.CONTROL:
        python_in(sender.ns, SEND, *(("fe80::f816:3eff:fe00:15", 0.005) if UNICAST else ("ff02::1234", 1)))
    before, result = usage(it.cloud, "h0")[0], green.start(15)
    applied, seen = time_rules(it, "h0", 15), result()
    print(f"h0 used {usage(it.cloud, 'h0')[0] - before:.1f} s of CPU; drops {metrics(it.cloud, 'h0')}")
    broken = seen["lost"] > seen["sent"] / 20 or seen["median_ms"] > 20 or applied > 3
    return broken, f"green's flow: {seen}; its slowest rule took {applied:.1f} s to h0"


rig.main(case)
