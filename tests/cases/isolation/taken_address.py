#!/usr/bin/env python3
"""A VM gets the packets for an address of another project, or of a router.

public    on the public network, a VM without port security announces another project's floating IP and router address.
question  on a shared network, such a VM asks an ARP question from the router's address and from a bound port's.
          In these two controls it uses its own address.
leftover  a public virtual IP is released, and becomes another project's floating IP. Its pair is still there. The control removes the pair.
mac       an older port has a pair with the MAC of a firewall VM's port, and gets what is sent through that firewall. The control's pair has its own MAC.
shelved   a guest project's port with a floating IP is unbound. A VM of the owner has an old pair for its private address. The control has no pair.
"""
import time

from rig.networks import ARGUMENTS, Incomplete, Lab, Post, arp_request, emit, frames, rig, wait_for


def public():
    lab = Lab()
    red = lab.vm("red", lab.red.networks[0], "h0")
    behind = lab.vm("red", lab.red.networks[0], "h0")
    floating = lab.api.create("red", "floatingip", floating_network_id=lab.guests.public, port_id=red.port)["floating_ip_address"]
    router = lab.api.must("GET", f"/routers/{lab.red.router}")["router"]["external_gateway_info"]["external_fixed_ips"][0]["ip_address"]
    lab.api.must("PUT", f"/networks/{lab.guests.public}", {"network": {"shared": True}})
    blue = lab.vm("blue", lab.guests.public, "h1")
    green = lab.vm("green", lab.guests.public, "h2", by="admin", port_security_enabled=False)
    lab.settle()
    post = Post(red, behind, blue, green)
    post.require(blue, floating, red)
    post.require(behind, blue.ip, blue)
    _, caller = post.sockets[blue.name].recvfrom(99)
    for address in [green.ip] if rig.CONTROL else [floating, router]:
        emit(green.ns, arp_request(green.mac, address, address))
    time.sleep(0.5)
    tally = post.tally(blue, floating, 50)
    for _ in range(10):
        post.sockets[blue.name].sendto(b"an answer", caller)
    time.sleep(0.5)
    answers = {name: count for name, tap in post.taps.items() if (count := sum(it.endswith(b"an answer") and it[23] == 17 for it in frames(tap)))}
    is_broken = tally != {red.name: 50} or answers != {behind.name: 10}
    return is_broken, f"{blue.name}'s 50 datagrams for {red.name}'s floating IP reached {tally}; its 10 answers to {behind.name}, behind source NAT, reached {answers}"


def question():
    lab = Lab()
    network = lab.blue.networks[0]
    lab.api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    red, green = (lab.vm(project, network, host, by="admin", port_security_enabled=False) for project, host in (("red", "h0"), ("green", "h1")))
    server, outside = lab.vm("red", network, "h2"), lab.guests.outside
    lab.settle()
    post = Post(red, green, server, outside)
    post.require(red, server.ip, server)
    post.require(red, outside.ip, outside)
    time.sleep(1.5)
    for address in [green.ip] if rig.CONTROL else ["192.168.0.1", server.ip]:
        emit(green.ns, arp_request(green.mac, address, "192.168.0.254"))
    time.sleep(0.3)
    tallies = [post.tally(red, it.ip, 30) for it in (server, outside)]
    return tallies != [{server.name: 30}, {"outside": 30}], f"{red.name}'s 30 datagrams for {server.name} reached {tallies[0]}, and its 30 for the outside {tallies[1]}"


def leftover():
    lab = Lab()
    lab.api.must("PUT", f"/networks/{lab.guests.public}", {"network": {"shared": True}})
    red, blue, vip = lab.vm("red", lab.red.networks[0], "h0"), lab.vm("blue", lab.guests.public, "h1"), lab.port("green", lab.guests.public)
    green = lab.vm("green", lab.guests.public, "h2", by="admin", allowed_address_pairs=[{"ip_address": vip.ip}])
    lab.api.must("DELETE", f"/ports/{vip.port}", who="green")
    if rig.CONTROL:
        lab.edit(green, allowed_address_pairs=[])
    wish = {"floatingip": {"project_id": "red", "floating_network_id": lab.guests.public, "floating_ip_address": vip.ip, "port_id": red.port}}
    if not wait_for(lambda: lab.api.insist("POST", "/floatingips", wish).ok, 20, 0.5):
        if rig.CONTROL:
            raise Incomplete("the address never left its quarantine")
        return False, "no other project gets the address while a pair names it"
    lab.settle()
    post = Post(red, blue, green, lab.guests.outside)
    post.require(lab.guests.outside, vip.ip, red)
    tally = post.tally(blue, vip.ip, 50, 0.1)
    return tally != {red.name: 50}, f"the outside reaches {red.name} at its floating IP, and {blue.name}'s 50 datagrams for that reached {tally}"


def mac():
    lab = Lab()
    network = lab.network("red", "10.7.0.0/24")
    older, client = lab.vm("red", network, "h0"), lab.vm("red", network, "h1")
    firewall = lab.vm("red", network, "h2", ip="10.7.0.1", port_security_enabled=False)
    lab.settle()
    post = Post(older, client, firewall)
    post.require(client, "10.99.0.1", firewall)
    pair = {"ip_address": "10.7.0.200", "mac_address": older.mac if rig.CONTROL else firewall.mac}
    lab.api.insist("PUT", f"/ports/{older.port}", {"port": {"allowed_address_pairs": [pair]}}, "red")
    lab.settle()
    tally = post.tally(client, "10.99.0.1", 30)
    return tally != {firewall.name: 30}, f"30 datagrams by way of {firewall.name} reached {tally}"


def shelved():
    lab = Lab()
    network = lab.blue.networks[0]
    lab.api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    vip = lab.port("blue", network)
    blue = lab.vm("blue", network, "h0", allowed_address_pairs=[] if rig.CONTROL else [{"ip_address": vip.ip}])
    lab.api.must("DELETE", f"/ports/{vip.port}", who="blue")
    green = lab.vm("green", network, "h1")
    floating = lab.api.create("green", "floatingip", floating_network_id=lab.guests.public, port_id=green.port)["floating_ip_address"]
    lab.settle()
    post = Post(blue, green, lab.guests.outside)
    post.require(lab.guests.outside, floating, green)
    lab.edit(green, "admin", **{"binding:host_id": ""})
    lab.settle()
    tally = post.tally(lab.guests.outside, floating, 30)
    return blue.name in tally, f"the outside's 30 datagrams for {green.name}'s floating IP reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
