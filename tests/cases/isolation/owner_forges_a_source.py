#!/usr/bin/env python3
"""A VM of a shared network's owner has no port security, and is no next hop. It sends from 10.99.0.7, which a guest project's rule admits.

broadcast: it sends to the subnet's broadcast address, and to a multicast group. In the control, to the guest's own address.
no_router: the subnet has no router, so nobody has its gateway_ip. In the control it has one.
balancer:  it sends to the guest's load balancer, whose allowed_cidrs name that prefix. In the control, to the member itself.
pair:      it has port security, and a pair for just that address. In the control, for the whole prefix.
With `previous`, all run MG_LAST.
"""

import os
import socket
import sys
import time

import rig
from rig.plain import LBAAS, Incomplete, Lab, drain, sh, udp

FORGED, PREFIX, PORT, GROUP = "10.99.0.7", "10.99.0.0/24", 5000, "239.1.2.3"


class Scene:
    def __init__(self, has_router=True, admits=(PREFIX,)):
        self.lab = lab = Lab(**{"programs": os.environ["MG_LAST"]} if "previous" in sys.argv else {})
        self.network = lab.network("red", "10.1.0.0/24", has_router and lab.router("red"))
        policy = {"object_type": "network", "object_id": self.network.id, "action": "access_as_shared", "target_tenant": "green"}
        lab.api.must("POST", "/rbac-policies", {"rbac_policy": policy}, "red")
        self.group = lab.api.create("green", "security_group", name="office")["id"]
        for prefix in admits:
            self.admit(prefix)
        self.guest = lab.vm("green", self.network, "h0", security_groups=[self.group])
        self.forger = lab.vm("red", self.network, "h1", port_security_enabled=False, security_groups=[])
        sh(f"ip addr add {FORGED}/32 dev eth0; ip addr add 10.98.0.7/32 dev eth0", self.forger.ns)
        self.inbox = udp(self.guest.ns, port=PORT)
        self.inbox.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(GROUP) + socket.inet_aton(self.guest.ip))

    def admit(self, prefix):
        self.lab.api.create("green", "security_group_rule", security_group_id=self.group, direction="ingress", protocol="udp",
                            port_range_min=PORT, port_range_max=PORT, remote_ip_prefix=prefix)

    def passing(self, to, source=FORGED):
        self.lab.applied()
        time.sleep(1)
        with udp(self.forger.ns, source) as sock:
            for _ in range(20):
                sock.sendto(b"forged", (to, PORT))
                time.sleep(0.03)
        time.sleep(0.5)
        return len(drain(self.inbox))

    def verdict(self, *targets):
        if self.passing(targets[0], "10.98.0.7"):
            raise Incomplete("a source that no rule names got in")
        got = {to: self.passing(to) for to in targets}
        return any(got.values()), f"of 20 datagrams from {FORGED} to each address, the guest got {got}"


def broadcast():
    scene = Scene()
    return scene.verdict(*[scene.guest.ip] if rig.CONTROL else ["10.1.0.255", GROUP])


def no_router():
    scene = Scene(has_router=rig.CONTROL)
    return scene.verdict(scene.guest.ip)


def balancer():
    scene = Scene()
    made = scene.lab.balancer("green", scene.network, [scene.guest], PORT, **{"provider": "ovn"} if "ovn" in sys.argv else {})
    if "ovn" not in sys.argv:
        scene.admit(f"{made['vip_address']}/32")
        scene.lab.api.must("PUT", f"{LBAAS}/listeners/{made['listener']}", {"listener": {"allowed_cidrs": [PREFIX]}}, "green")
    return scene.verdict(scene.guest.ip if rig.CONTROL else made["vip_address"])


def pair():
    scene = Scene()
    port = {"port_security_enabled": True, "allowed_address_pairs": [{"ip_address": PREFIX if rig.CONTROL else FORGED}]}
    scene.lab.api.must("PUT", f"/ports/{scene.forger.port}", {"port": port | {"security_groups": [scene.lab.group("red")]}}, "red")
    return scene.verdict(scene.guest.ip)


rig.play(broadcast, no_router, balancer, pair)
