"""Q3: a route leads half a subnet to a middlebox. The outside calls the floating IP of a "virtual" IP or a "balancer" there.

The control has no route.
"""

import sys
import time

from rig.trunks import CALLER, ECHO, Lab, Nic, call, need, rig, say, serve, sh


def case():
    lab = Lab()
    box = Nic(lab, "box", fixed_ips=[{"ip_address": "192.168.0.200"}], security_groups=[], port_security_enabled=False)
    sh("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.eth0.send_redirects=0", "box")
    reserved = lab.api.create("red", "port", network_id=lab.networks[0])
    vip = reserved["fixed_ips"][0]["ip_address"]
    server = Nic(lab, "server", allowed_address_pairs=[{"ip_address": vip}])
    lab.vm("h0", server)
    lab.vm("h1", box)
    if "balancer" in sys.argv:
        made = lab.balancer("red", [server])
        public, port = made["public"], 80
    else:
        sh(f"ip addr add {vip}/24 dev eth0", "server")
        serve("server", "virtual", vip, 6000)
        public, port = lab.floating_ip(reserved["id"])["floating_ip_address"], 6000
    own = lab.floating_ip(server.id)["floating_ip_address"]
    if not rig.CONTROL:
        routes = [{"destination": "192.168.0.0/25", "nexthop": box.ip}]
        lab.api.must("PUT", f"/routers/{lab.router}", {"router": {"routes": routes}}, "red")
    time.sleep(3.2)
    need(call("outside", "tcp", (own, ECHO), (CALLER, 0)), "the VM's own floating IP does not work")
    answers = [call("outside", it, (public, port), (CALLER, 0), 2) for it in ("tcp", "udp") * 2]
    say(lab.drops())
    return not all(answers), f"{sum(map(bool, answers))} of 4 calls from the outside were answered"


rig.main(case)
