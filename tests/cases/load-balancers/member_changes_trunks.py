#!/usr/bin/env python3
"""A subport is a UDP member under ovn. It leaves its trunk for another VM's, on another host. Nothing fails.

Its socket must be able to call a neighbour. In the control the provider is amphora.
"""

import os
import time

from rig.trunks import ECHO, Lab, Nic, call, need, rig


def case():
    lab = Lab(stores=1, gateways=1, programs=os.environ.get("MG_PROGRAMS"))
    peer, pod = Nic(lab, "peer"), Nic(lab, "pod")
    lab.vm("h0", peer)
    first, second = lab.vm("h1", Nic(lab, "first", 1), pod), lab.vm("h2", Nic(lab, "second", 1))
    pool = lab.balancer("red", [], "amphora" if rig.CONTROL else "ovn", ("UDP",))["pools"][0]
    lab.lbaas("red", f"pools/{pool}/members", address=pod.ip, protocol_port=5060)
    time.sleep(3.2)
    lab.api.must("PUT", f"/trunks/{first.trunk}/remove_subports", {"sub_ports": [{"port_id": pod.id}]}, "red")
    first.nics = {0: first.parent}
    time.sleep(3.2)
    second.add(pod)
    second.wait_until_active()
    time.sleep(3.2)
    need(call("pod", "udp", (peer.ip, ECHO), (pod.ip, 5061)), "no call from another port")
    answer = call("pod", "udp", (peer.ip, ECHO), (pod.ip, 5060), 10)
    return not answer, f"another port's call works, and the member's port gets {answer} in 10 s: {lab.drops('h2')}"


rig.main(case)
