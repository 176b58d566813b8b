#!/usr/bin/env python3
"""An open UDP flow gets a second translation when its public end is led to another socket of the same port.

    forward    a port forwarding's internal_port is edited
    floating   a floating IP goes to the port's other fixed address

A client and the VM exchange ten datagrams a second. The flow should be cut. In the control the client sends no more
after the change.
"""
import contextlib
import sys
import time

from rig.nat import CALLER, Lab, Talk, need, rig


def case():
    lab = Lab(hosts=1)
    port = lab.port(fixed_ips=[{"ip_address": "192.168.0.20"}, {"ip_address": "192.168.0.21"}])
    floating = lab.floating_ip()
    path, public = f"/floatingips/{floating['id']}", (floating["floating_ip_address"], 6000)
    if "floating" in sys.argv:
        first, change = ({"floatingip": {"port_id": port["id"], "fixed_ip_address": f"192.168.0.{it}"}} for it in (20, 21))
        lab.api.must("PUT", path, first, "red")
    else:
        first = dict(protocol="udp", external_port=6000, internal_port=6000, internal_port_id=port["id"], internal_ip_address="192.168.0.20")
        made = lab.api.must("POST", f"{path}/port_forwardings", {"port_forwarding": first}, "red")["port_forwarding"]
        path, change = f"{path}/port_forwardings/{made['id']}", {"port_forwarding": {"internal_port": 6001}}
    vm = lab.vm("h0", port)
    client, server = Talk("outside", "udp", source=(CALLER, 4000)).sock, Talk(vm.ns, "udp", source=("192.168.0.20", 6000)).sock

    def exchange(seconds, client_sends=True):
        sources = {}
        for _ in range(seconds * 10):
            if client_sends:
                client.sendto(b"request", public)
            time.sleep(0.05)
            server.sendto(b"stream", (CALLER, 4000))
            time.sleep(0.05)
            with contextlib.suppress(BlockingIOError):
                while source := client.recvfrom(100)[1]:
                    sources[source] = sources.get(source, 0) + 1
        return sources

    need(set(exchange(3)) == {public}, "the flow did not work before the change")
    lab.api.must("PUT", path, change, "red")
    others = {source: count for source, count in exchange(6, not rig.CONTROL).items() if source != public}
    return others, f"the flow had {public}; in the 6 s after the change its datagrams also came from {others}; h0 dropped {lab.drops('h0')}"


rig.main(case)
