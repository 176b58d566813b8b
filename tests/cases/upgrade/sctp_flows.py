#!/usr/bin/env python3
"""SCTP beside release the last release, whose programs are in MG_LAST. The guests speak it on raw sockets.

lost      the gateways are upgraded, the hosts not yet, and the VM's host loses its table. Control: nothing is upgraded.
early     the same with an upgraded host and old gateways. Control: all are upgraded.
other     as `early`, but the peer first calls a port that no rule opens.
later     all is upgraded under an open association, and then the host loses its table. Control: it began upgraded.
move      the VM migrates to a host of the last release. Control: that host is upgraded.
rollback  its host goes back to the last release. Control: it only restarts.
open      after a whole upgrade, the peer calls a port that no rule opens. Control: it began upgraded.
revoked   a peer's association to the VM, a move to the last release, and the rule's deletion. Control: both hosts run the last release.
"""

import contextlib
import os
import socket
import struct
import sys
import time

from rig.nat import SERVER, Lab, need, open_socket, rig, wait_for

SCTP = 132


class End:
    def __init__(self, ns, own, public):
        self.sock, self.public = open_socket(ns, socket.SOCK_RAW, protocol=SCTP), public
        self.sock.bind((own, 0))
        self.sock.setblocking(False)

    def send(self, to, ports, count=10):
        """How many heartbeats arrive."""
        packet, arrived = struct.pack("!HHIIBBHHH", *ports, 1, 0, 4, 0, 16, 1, 12) + os.urandom(8), 0
        for _ in range(count):
            self.sock.sendto(packet, (to.public, 0))
            time.sleep(0.1)
        with contextlib.suppress(BlockingIOError):
            while True:
                arrived += to.sock.recv(2000).endswith(packet)
        return arrived


def case():
    how, old, new = sys.argv[1], os.environ["MG_LAST"], f"{rig.PROJECT}/bin"
    begins_new = rig.CONTROL and how in ("later", "open") or how == "rollback"
    lab = Lab(programs=new if begins_new else old, stores=1)
    cloud = lab.cloud

    def run(programs, *names):
        for name in names:
            cloud.stop(name)
            cloud.nodes[name].bin = programs
            cloud.start(name)
            need(wait_for(lambda name=name: cloud.healthy(name), 40), f"{name} did not start")
        time.sleep(2)

    first = {
        "lost": (cloud.gateways, []),
        "early": (cloud.hosts, cloud.gateways + cloud.hosts),
        "other": (cloud.hosts, cloud.gateways + cloud.hosts),
        "move": ([*cloud.gateways, "h0"], cloud.gateways + cloud.hosts),
        "revoked": ([*cloud.gateways, "h0"], cloud.gateways),
    }.get(how, ([], []))[rig.CONTROL]
    if first:
        run(new, *cloud.control, *first)
    port = lab.port()
    public = lab.floating_ip(port)["floating_ip_address"]
    vm = lab.vm("h0", port)
    need(vm.seen_as("udp", 15), "the VM has no NAT")
    guest, peer = End(vm.ns, vm.nics[0].ip, public), End("outside", SERVER, SERVER)
    if how == "revoked":
        rule = lab.api.create(
            "red", "security_group_rule", security_group_id=lab.group, direction="ingress", protocol="sctp"
        )
        time.sleep(1)
        need(peer.send(guest, (2905, 4000)), "the rule admits nothing")
    else:
        need(not peer.send(guest, (2905, 4000), 3), "it was open before the call")
    need(
        guest.send(peer, (4000, 2905)) and peer.send(guest, (2905, 4000)) and guest.send(peer, (4000, 2905)),
        "no association",
    )
    if how in ("later", "open"):
        run(new, *cloud.control, *cloud.gateways, *cloud.hosts)
        need(guest.send(peer, (4000, 2905)) and peer.send(guest, (2905, 4000)), "the upgrade ended it")
    if how in ("lost", "early", "other", "later"):
        cloud.lose_state("h0", "empty").end()
        time.sleep(4)
    elif how in ("move", "revoked"):
        vm.migrate("h1")
    elif how == "rollback":
        run(new if rig.CONTROL else old, "h0")
    if how == "revoked":
        need(guest.send(peer, (4000, 2905)) and peer.send(guest, (2905, 4000)), "the move ended it")
        lab.api.must("DELETE", f"/security-group-rules/{rule['id']}", who="red")
        time.sleep(4)
    arrived = peer.send(guest, (3333, 22) if how in ("open", "other") else (2905, 4000), 40)
    broken = arrived if how in ("open", "other", "revoked") else not arrived
    return broken, f"{arrived} of the peer's 40 packets arrived; {vm.host} dropped {lab.drops(vm.host)}"


rig.main(case)
