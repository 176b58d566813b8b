#!/usr/bin/env python3
"""The resolver in plain use. Cases: namesakes, early, lagging, public."""
import subprocess
import threading
import time

from rig.services import Incomplete, Lab, dig, main, now, open_socket, resolve, rig, send, sh, types, wait_for


def namesakes():
    """Production and staging have a router each, and a virtual IP named `db`, made as dns.md shows. A VM in production asks for it."""
    lab = Lab(hosts=2, proxy=True)
    routers, addresses = [lab.router("red") for _ in range(2)], []
    asker = lab.vm("red", lab.network("red", "172.20.9.0/24", routers[0]), "h0")
    for number, router in enumerate(routers, 1):
        network, address = lab.network("red", f"172.20.{number}.0/24", router), f"172.20.{number}.100"
        port = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": address}], dns_name="db", security_groups=[lab.group("red")])
        if rig.CONTROL:  # the name is a VM's own
            holder = lab.vm("red", network, "h1", port)
        else:
            holder = lab.vm("red", network, "h1", allowed_address_pairs=[{"ip_address": address}], security_groups=[lab.group("red")])
            sh(f"ip addr add {address}/32 dev eth0; arping -c 1 -U -I eth0 {address}", holder.ns, check=False)
        addresses.append((holder.ns, address))
    time.sleep(3)
    send(asker, addresses[0], count=5)
    got = dig(asker, "db")
    return got != [addresses[0][1]], f"the asker's router leads to {addresses[0][1]}, and not to {addresses[1][1]}; `dig db` gives {got}"


def early():
    """Twenty ports without a dns_name are bound, one after the other. As each turns ACTIVE, another host is asked for the name in its dns_assignment."""
    lab = Lab(hosts=2, proxy=True)
    network = lab.network("red", "172.20.1.0/24")
    asker, waits = lab.vm("red", network, "h0"), []
    ports = [lab.api.create("red", "port", network_id=network.id, dns_name=f"vm{number}" * rig.CONTROL) for number in range(20)]
    for number, port in enumerate(ports):
        device = f"tap{port['id'][:11]}"
        sh(f"ip link add new{number} up type veth peer {device} netns h1; ip -n h1 link set {device} up", "hubs")
    time.sleep(2)
    for port in ports:
        def ask():
            return resolve(open_socket(asker.ns), port["dns_assignment"][0]["fqdn"].rstrip("."), 2)
        lab.edit("port", port["id"], **{"binding:host_id": "h1"})
        if not wait_for(lambda: lab.api.must("GET", f"/ports/{port['id']}")["port"]["status"] == "ACTIVE", 10, 0.001):
            raise Incomplete("a port did not turn ACTIVE")
        active = now()
        if ask() == "":
            wait_for(ask, 5, 0.01)
            waits.append(round(now() - active, 2))
    return bool(waits), f"{len(waits)} of 20 ACTIVE ports' names got NXDOMAIN, for up to {max(waits, default=0)} s"


def lagging():
    """A host whose guest has just resolved a name hears no relay for a moment. Meanwhile another host's port turns ACTIVE, and the guest asks for its name. The control cuts nothing."""
    lab = Lab(hosts=2, proxy=True)
    network = lab.network("red", "172.20.1.0/24")
    asker, wrong = lab.vm("red", network, "h0", dns_name="asker"), []
    for number in range(5):
        port = lab.api.create("red", "port", network_id=network.id)
        device = f"tap{port['id'][:11]}"
        sh(f"ip link add new{number} up type veth peer {device} netns h1; ip -n h1 link set {device} up", "hubs")
        time.sleep(2)
        if not wait_for(lambda: resolve(open_socket(asker.ns), "asker", 2), 10):
            raise Incomplete("the guest resolves no name")
        began = now()
        heal = (lambda: None) if rig.CONTROL else lab.cloud.cut("h0", lab.cloud.relays).end
        lab.edit("port", port["id"], dns_name=f"vm{number}", **{"binding:host_id": "h1"})
        if not wait_for(lambda: lab.api.must("GET", f"/ports/{port['id']}")["port"]["status"] == "ACTIVE", 10, 0.001):
            raise Incomplete("a port did not turn ACTIVE")
        healer = threading.Timer(0.05, heal)
        healer.start()
        got = resolve(open_socket(asker.ns), f"vm{number}", 3)
        # A host that has heard no relay for longer may answer from what it has.
        if got != port["fixed_ips"][0]["ip_address"] and (now() - began < 0.8 or rig.CONTROL):
            wrong.append(got)
        healer.join()
    began = now()
    missing = resolve(open_socket(asker.ns), "nobody", 3)
    return wrong or missing != "", f"wrong answers for 5 ACTIVE ports: {wrong}; a name that no port has got {missing!r} in {now() - began:.3f} s"


def public():
    """A VM on the public network asks for the name of another project's VM there, which the operator's name server knows."""
    lab = Lab(hosts=1, proxy=True)
    lab.edit("network", lab.public, shared=True)
    address = lab.vm("blue", types.SimpleNamespace(id=lab.public), "h0", dns_name="mail").ip
    lab.name_server.kill()
    lab.name_server.wait()
    subprocess.Popen(lab.name_server.args + [f"--host-record=mail.example,{address}"], stderr=subprocess.DEVNULL)
    asker = lab.vm("green", lab.network("green", "172.20.1.0/24") if rig.CONTROL else types.SimpleNamespace(id=lab.public), "h0")
    time.sleep(3)
    got = dig(asker, f"-x {address}")
    return "openstacklocal" in str(got) or rig.CONTROL and got != ["mail.example."], f"green asks for the name of blue's public address {address}, and gets {got}"


main(globals())
