#!/usr/bin/env python3
"""A caller's packets begin to come by another port, and it connects again from the same source port, as an NFS client does.

route:   the router's route to a remote site is changed from one VPN VM to its standby.
address: the caller's virtual IP goes to its standby.
The control connects from another source port.

gap: the route to the remote site is removed and added again, and a UDP server answers in between. In the control it does not.
"""

import socket
import time

from rig.firewall import Lab, address, bound, listening, main, now, passing, require, rig, sh, wait_for


def pair_of_vms(lab, net, pair, ip):
    first, second = (lab.vm(net, 30 + n, f"h{n}", pairs=[pair]) for n in range(2))
    group = lab.group()
    lab.rule(group, "tcp", 2049)
    server = lab.vm(0, 20, "h2", group)
    sh(f"ip addr add {ip}/32 dev eth0", first.ns)
    return first, second, server, listening(server, server.ip, 2049)


def play(lab, first, second, server, listener, ip, fail_over):
    lab.settle()
    old = bound(first, ip, 871, socket.SOCK_STREAM)
    old.connect((server.ip, 2049))
    accepted, _ = listener.accept()
    old.send(b"x"), accepted.send(accepted.recv(1)), old.recv(1)
    time.sleep(0.5)
    sh(f"ip addr del {ip}/32 dev eth0", first.ns)
    sh(f"ip addr add {ip}/32 dev eth0", second.ns)
    fail_over()
    lab.settle()
    began, tries, source_port = now(), 0, 872 if rig.CONTROL else 871
    while now() - began < 45:
        tries += 1
        with bound(second, ip, source_port, socket.SOCK_STREAM) as new:
            if new.connect_ex((server.ip, 2049)) == 0:
                return False, f"connected after {now() - began:.1f} s"
    with bound(second, ip, 873, socket.SOCK_STREAM) as other:
        other.connect((server.ip, 2049))
    said = lab.trace(f"{second.port} {server.port} --tcp 2049 --source {ip} --source-port 871")
    return True, f"{tries} tries in 45 s got no answer, and another source port connects; drops {lab.drops('h2')}; trace: {said}"


def route():
    lab = Lab()
    first, second, *rest = pair_of_vms(lab, 1, "10.99.0.0/24", "10.99.0.5")
    lab.routes(("10.99.0.0/24", first.ip))
    return play(lab, first, second, *rest, "10.99.0.5", lambda: lab.routes(("10.99.0.0/24", second.ip)))


def virtual_ip():
    lab, ip = Lab(), address(0, 100)
    lab.make("port", network_id=lab.networks[0], fixed_ips=[{"ip_address": ip}])
    first, second, *rest = pair_of_vms(lab, 0, ip, ip)
    announce = lambda vm: sh(f"arping -U -c 1 -I eth0 {ip}", vm.ns, check=False)  # noqa: E731
    announce(first)
    return play(lab, first, second, *rest, ip, lambda: announce(second))


def gap():
    lab, ip = Lab(), "10.99.0.5"
    vpn, server = lab.vm(1, 30, "h0", pairs=["10.99.0.0/24"]), lab.vm(0, 20, "h2")
    sh(f"ip addr add {ip}/32 dev eth0", vpn.ns)
    lab.routes(("10.99.0.0/24", vpn.ip))
    caller, inbox = bound(vpn, ip), bound(server, server.ip, 1194)
    require(caller, inbox), require(inbox, caller)
    lab.routes()
    lab.settle()
    passing(inbox, caller, count=0 if rig.CONTROL else 3)  # the first may wait for a gateway, and then replaces no flow
    lab.routes(("10.99.0.0/24", vpn.ip))
    lab.settle()
    began = now()
    wait_for(lambda: passing(caller, inbox, count=1), 60)
    return now() - began > 3, f"the caller was heard again {now() - began:.1f} s after every host had the route back; drops {lab.drops('h2')}"


main(route=route, address=virtual_ip, gap=gap)
