#!/usr/bin/env python3
"""`whois` is certain, and leaves out the VM that has an address."""

import time

import rig
from rig import play, services


def begin():
    lab = services.Lab(cable=True)
    network, machine = lab.flat("red", "172.20.1.0/24"), lab.machine("router", "172.20.1.1")
    guest = lab.vm("red", network, "h0")
    time.sleep(1)
    services.send(guest, (machine.ns, machine.ip), count=1)
    return lab, machine, guest


def still_sending(lab, machine, guest):
    time.sleep(12)
    at = int(time.time())
    source = services.send(guest, (machine.ns, machine.ip), count=20)[1][0]
    time.sleep(7)
    whois = lab.whois(f"{source} --at {at}")
    named = [it["project"] for it in whois["holders"]]
    return whois[
        "certain"
    ] and not named, f"red's VM sent from {source}; whois names {named}; certain: {whois['certain']}"


def evacuated():
    """Its host loses the underlay. The port is bound to another, but not in the control, and then deleted."""
    lab, machine, guest = begin()
    lab.cloud.cut("h0")
    time.sleep(5)
    if not rig.CONTROL:
        lab.edit("port", guest.port, **{"binding:host_id": "h1"})
        time.sleep(2)
    lab.api.must("DELETE", f"/ports/{guest.port}")
    return still_sending(lab, machine, guest)


def restarted():
    """Its host loses the underlay. One API server restarts during the deletion, and in the control after it."""
    lab, machine, guest = begin()
    lab.cloud.cut("h0")
    time.sleep(5)
    down = None if rig.CONTROL else lab.cloud.kill("a1")
    lab.api.must("DELETE", f"/ports/{guest.port}", server="a0")
    time.sleep(1)
    (down or lab.cloud.kill("a1")).end()
    lab.well("a1")
    return still_sending(lab, machine, guest)


def virtual():
    """A VM sends from a virtual IP's floating IP, which is deleted while its host and the gateway hear no relay.

    In the control that floating IP leads to its fixed IP.
    """
    lab = services.Lab()
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    reserved = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": "172.20.1.60"}])
    guest = lab.vm("red", network, "h0", allowed_address_pairs=[{"ip_address": "172.20.1.60"}])
    floating = lab.floating("red", guest.port if rig.CONTROL else reserved["id"])
    private, public = floating["fixed_ip_address"], floating["floating_ip_address"]
    services.sh("ip addr add 172.20.1.60/32 dev eth0; arping -q -U -c 2 -I eth0 172.20.1.60 || true", guest.ns)
    lab.applied()
    time.sleep(2)
    for agent in ("h0", "g0"):
        lab.cloud.cut(agent, lab.cloud.relays)
    with lab.cloud.routed_by("g0"):
        lab.api.must("DELETE", f"/floatingips/{floating['id']}")
        time.sleep(20)
        at = int(time.time())
        source = services.send(guest, count=20, source=private)[1][0]
        time.sleep(7)
    whois = lab.whois(f"{public} --at {at}")
    named = [it["project"] for it in whois["holders"]]
    evidence = f"red's VM sent from {source}; for {public} whois names {named}; certain: {whois['certain']}"
    return source == public and whois["certain"] and not named, evidence


def replaced():
    """The VM behind a virtual IP is replaced. In the control its floating IP is associated only after that."""
    lab = services.Lab()
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    reserved = lab.api.create("red", "port", network_id=network.id, fixed_ips=[{"ip_address": "172.20.1.60"}])["id"]
    pair = {"allowed_address_pairs": [{"ip_address": "172.20.1.60"}]}
    old = lab.vm("red", network, "h0", name="deleted", **pair)
    floating = lab.floating("red", None if rig.CONTROL else reserved)
    lab.delete(old)
    new = lab.vm("red", network, "h1", name="sender", **pair)
    if rig.CONTROL:
        lab.edit("floatingip", floating["id"], port_id=reserved)
    services.sh("ip addr add 172.20.1.60/32 dev eth0; arping -q -U -c 2 -I eth0 172.20.1.60 || true", new.ns)
    time.sleep(10)
    source = services.send(new, count=20, source="172.20.1.60")[1][0]
    whois = lab.whois(source)
    named = [it["name"] for it in whois["holders"] if it["device_id"]]
    evidence = f"the VM `sender` sent from {source}; whois names the VMs {named}; certain: {whois['certain']}"
    return named != ["sender"], evidence


play(evacuated, restarted, virtual, replaced)
