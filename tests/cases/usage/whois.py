#!/usr/bin/env python3
"""`meshgate whois` in plain use. Cases: virtual, pair, private, borrowed."""
import time

from rig.services import Lab, main, rig, send, sh


def start(**more):
    lab = Lab(**more)
    return lab, lab.network("red", "172.20.1.0/24", lab.router("red"))


def holders(lab, guest, source="0.0.0.0"):
    """Those of the address and port that the outside sees."""
    time.sleep(2)
    address, port = send(guest, count=5, source=source)[1]
    return lab.whois(f"{address}:{port} --within 1")["holders"]


def virtual():
    """The second of two VMs holds a virtual IP, and sends from its floating IP."""
    lab, network = start()
    vip = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": "172.20.1.100"}])
    _, master = (lab.vm("red", network, host, allowed_address_pairs=[{"ip_address": "172.20.1.100"}]) for host in ("h0", "h1"))
    lab.floating("red", master.port if rig.CONTROL else vip["id"])
    sh("ip addr add 172.20.1.100/32 dev eth0; arping -c 1 -U -I eth0 172.20.1.100", master.ns, check=False)
    found = holders(lab, master, master.ip if rig.CONTROL else "172.20.1.100")
    return master.server not in str(found), f"server {master.server} sent; whois gives (kind, device) {[(it['kind'], it['device_id']) for it in found]}"


def pair():
    """Green has a VM with the pair 0.0.0.0/0 on a private provider network. Red sends from its floating IP."""
    lab, network = start(cable=True)
    lab.vm("green", lab.flat("green", "172.20.9.0/24"), "h1", allowed_address_pairs=[{"ip_address": "172.20.9.0/24" if rig.CONTROL else "0.0.0.0/0"}])
    guest = lab.vm("red", network, "h0")
    lab.floating("red", guest.port)
    found = [(it["project"], it["kind"]) for it in holders(lab, guest)]
    return found != [("red", "floating_ip")], f"for red's floating IP, whois names {found}"


def private():
    """A port has two fixed IPs, and sends from the second through source NAT."""
    lab, network = start()
    guest = lab.vm("red", network, "h0", fixed_ips=[{"ip_address": "172.20.1.50"}, {"ip_address": "172.20.1.51"}])
    sh("ip addr add 172.20.1.51/24 dev eth0", guest.ns)
    source = "172.20.1.50" if rig.CONTROL else "172.20.1.51"
    found = [it["private"] for it in holders(lab, guest, source) if it["private"]]
    return bool(found) and source not in str(found), f"{source} sent; whois gives the private address {found}"


def borrowed():
    """A service's port has borrowed a tenant's virtual IP. In the control that port is the tenant's own."""
    lab, network = start()
    vip = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": "172.20.1.100"}])
    port = lab.api.create("red" if rig.CONTROL else "nova", "port", network_id=network.id, allowed_address_pairs=[{"ip_address": "172.20.1.100"}])
    address = lab.floating("red", vip["id"])["floating_ip_address"]
    time.sleep(2)
    projects = [it["project"] for it in lab.whois(f"{address}:80")["holders"] if it["id"] == port["id"]]
    return projects != [port["project_id"]], f"whois puts a port of {port['project_id']} into {projects}"


main(globals())
