#!/usr/bin/env python3
"""An admin deletes an external network on which another project's load balancer has its VIP.

The control deletes the load balancer first. A refusal of the network's deletion counts as right: the script then does the same.
"""

from rig import clients, web
from rig.web import CONTROL, LBAAS, OWNER, Site, pool

import webs

RANGE, ADDRESS = "198.19.0.0/24", "198.19.0.50"


def get(ns, address, port=80, limit=3):
    """The first line of the answer, or why none came."""
    return webs.Browser(ns, address, port=port, limit=limit).get().body.split("\n")[0]


def external(site):
    network = site.api.create("admin", "network", name="second", **{"router:external": True})["id"]
    return network, site.api.create("admin", "subnet", network_id=network, cidr=RANGE, ip_version=4, enable_dhcp=False)["id"]


def balancer(site, who, subnet):
    """At ADDRESS, with one member, which answers with the project's name."""
    network = site.network(who, "10.7.1.0/24")
    guest = site.vm(who, network, "h0" if who == OWNER else "h1", security_groups=[site.group(who)])
    web.serve(guest.ns, who)
    members = [{"address": guest.ip, "protocol_port": 8080, "subnet_id": network.subnet}]
    listener = {"protocol": "TCP", "protocol_port": 80, "default_pool": pool(protocol="TCP", members=members)}
    return site.lbaas(who, "loadbalancer", vip_subnet_id=subnet, vip_address=ADDRESS, listeners=[listener])


def deleted_network():
    site = Site(hosts=2)
    clients.sh(f"ip route add {RANGE} via {site.cloud.nodes['g0'].ip}")
    clients.sh(f"ip route add {RANGE} dev meshgate0", "g0")
    network, subnet = external(site)
    path = f"{LBAAS}/loadbalancers/{balancer(site, OWNER, subnet)['id']}"
    if not clients.wait_for(lambda: get("outside", ADDRESS).startswith(OWNER), 20):
        raise clients.Incomplete("the public VIP does not answer")
    if CONTROL or (reply := site.api.judged("DELETE", f"/networks/{network}")).status == 409:
        site.api.must("DELETE", f"{path}?cascade=true", who=OWNER)
        reply = site.api.judged("DELETE", f"/networks/{network}")
    print("the network's deletion:", reply.status, flush=True)
    site.applied()
    return site, path


def stuck():
    """Nobody can delete the load balancer afterwards."""
    site, path = deleted_network()
    statuses = [site.api.judged("DELETE", f"{path}?cascade=true", who=who).status for who in (OWNER, "admin")]
    left = site.api.judged("GET", path, who=OWNER)
    site.check("the load balancer goes", left.status == 404, f"its deletion got {statuses} from its owner and an admin, and a GET gets {left.status}")
    return site.verdict("the load balancer can be deleted")


def heir(site):
    """The range comes back as a new network. Red has a VM behind a router there, and is given ADDRESS as a floating IP."""
    network, _ = external(site)
    router = site.api.create("red", "router", external_gateway_info={"network_id": network, "external_fixed_ips": [{"ip_address": "198.19.0.9"}]})["id"]
    guest = site.vm("red", site.network("red", "10.7.9.0/24", router), "h1", security_groups=[site.group("red")])
    web.serve(guest.ns, "red", 80)
    body = {"floatingip": {"floating_network_id": network, "floating_ip_address": ADDRESS}}
    if not (made := clients.until(lambda: site.api.call("POST", "/floatingips", body, "red").body.get("floatingip"), 60)):
        raise clients.Incomplete("red did not get the address")
    return guest, f"/floatingips/{made['id']}"


def leak():
    """Red forwards port 443 of its floating IP to its VM. A client calls port 80 of that address."""
    site, _ = deleted_network()
    guest, path = heir(site)
    forward = {"protocol": "tcp", "external_port": 443, "internal_port": 80, "internal_port_id": guest.port, "internal_ip_address": guest.ip}
    site.api.must("POST", f"{path}/port_forwardings", {"port_forwarding": forward}, "red")
    site.applied()
    is_reds = clients.wait_for(lambda: get("outside", ADDRESS, 443, 1).startswith("red"), 12)
    answers = [get("outside", ADDRESS, limit=1) for _ in range(6)]
    leaked = [it for it in answers if it.startswith(OWNER)]
    site.check(f"calls to port 80 of red's floating IP that a VM of the project {OWNER} answered", not leaked, f"{len(leaked)} of 6")
    site.check("red's forwarded port works", is_reds)
    return site.verdict("red's floating IP leads only to red")


def dead():
    """Red gives the floating IP to its VM."""
    site, _ = deleted_network()
    guest, path = heir(site)
    status = site.api.must("PUT", path, {"floatingip": {"port_id": guest.port}}, "red")["floatingip"]["status"]
    site.applied()
    site.check(f"red's floating IP is {status}, and answers within 20 s", clients.wait_for(lambda: get("outside", ADDRESS, limit=1).startswith("red"), 20))
    return site.verdict("red's floating IP leads to red")


clients.play(stuck, leak, dead)
