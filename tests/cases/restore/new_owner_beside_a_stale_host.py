#!/usr/bin/env python3
"""A new epoch gives another project what h0, which hears no relay, still uses for green. The controls cut nothing.

vlan     the backup has an earlier network of blue's on that VLAN.
public   the backup has that address in quarantine, after red's use.
revived  the backup has an unbound port of red's with that address.
bound    the backup has that port as bound, and its VM starts again.

forced_whole is a control for V7, with one forced member.
"""

import sys
import time

from rig import tools
from rig.tools import CONTROL, Incomplete, Lab, require, send, sh


def cut(lab):
    lab.run("wait")
    if not CONTROL:
        (lab.cloud.deafen if "uncarried" in sys.argv else lab.cloud.cut)("h0", lab.cloud.relays)


def restore(lab):
    cut(lab)
    lab.restore()
    time.sleep(3 * lab.cloud.hold_down)


def verdict(make_heir, former, sender=None):
    try:
        heir = make_heir()
    except Incomplete as refusal:
        if CONTROL or "409" not in str(refusal):
            raise
        return False, f"refused: {refusal}"
    address = heir.ip if sender else former.ip
    arrived = len(send(sender or heir, former, 30, address=address, gap=0.05))
    ends = f"from {(sender or heir).name} to {address}"
    return arrived, f"{heir.name} got {heir.ip}; {arrived} of 30 datagrams {ends} reached {former.name}"


def vlan():
    lab = Lab(cable=("h0", "h1"))
    network = lab.provider("blue", "172.20.9.0/24", vlan=100)
    lab.cloud.backup()
    lab.api.must("DELETE", f"/networks/{network.id}")
    former = lab.vm("green", lab.provider("green", "172.20.9.0/24", vlan=100), "h0")
    restore(lab)
    # A port on a network that is withheld reads DOWN. Its guest sends all the same.
    addresses = [{"ip_address": "172.20.9.77"}]
    return verdict(lambda: lab.vm("blue", network, "h1", may_stay_down=not CONTROL, fixed_ips=addresses), former)


def public():
    lab = Lab()
    lab.edit("network", lab.public, shared=True)

    def vm(project, host, address=None):
        more = {"fixed_ips": [{"ip_address": address}]} if address else {}
        groups = [lab.group(project)]
        port = lab.api.create(
            "admin", "port", project_id=project, network_id=lab.public, security_groups=groups, **more
        )
        guest = tools.Guest(tools.types.SimpleNamespace(name=project), next(lab.numbers), 0)
        guest.port, guest.mac, guest.ip = port["id"], port["mac_address"], port["fixed_ips"][0]["ip_address"]
        guest.router_ip = "198.18.0.1 dev eth0 onlink"
        lab.guests.bind(guest, host)
        lab.guests.boot(guest, host)
        sh(f"ip addr flush dev eth0; ip addr add {guest.ip}/22 dev eth0", guest.ns)
        lab.guests.wait_until_active(guest)
        return guest

    sender = vm("blue", "h0")
    floating = lab.floating("red", None)
    address = floating["floating_ip_address"]
    lab.api.must("DELETE", f"/floatingips/{floating['id']}", who="red")
    lab.cloud.backup()
    time.sleep(3 * lab.cloud.hold_down)
    former = vm("green", "h0", address)
    require(lambda: send(sender, former), "blue reaches green")
    restore(lab)
    return verdict(lambda: vm("red", "h1", address), former, sender)


def revived(is_bound=False):
    lab = Lab()
    network = lab.network("blue", "172.20.1.0/24")
    lab.edit("network", network.id, shared=True)
    sender = lab.vm("blue", network, "h0")
    port = lab.api.create("red", "port", network_id=network.id, security_groups=[lab.group("red")])
    if is_bound:
        lab.api.must("PUT", f"/ports/{port['id']}", {"port": {"binding:host_id": "h1"}})
    lab.cloud.backup()
    lab.api.must("DELETE", f"/ports/{port['id']}", who="red")
    lab.run("wait")
    time.sleep(1)
    former = lab.vm("green", network, "h0")
    restore(lab)

    def boot():
        guest = tools.Guest(tools.types.SimpleNamespace(name="red"), next(lab.numbers), 0)
        guest.port, guest.mac, guest.ip = port["id"], port["mac_address"], port["fixed_ips"][0]["ip_address"]
        guest.router_ip = "172.20.1.1"
        lab.guests.bind(guest, "h1")
        lab.guests.boot(guest, "h1")
        if "uncarried" in sys.argv:
            # The port stays down for as long as h0 may deliver its address to green.
            time.sleep(10)
            if lab.api.must("GET", f"/ports/{port['id']}")["port"]["status"] != "ACTIVE":
                lab.cloud.heal()
        lab.guests.wait_until_active(guest)
        return guest

    return verdict(boot, former, sender)


def bound():
    return revived(is_bound=True)


def force(lab):
    cloud = lab.cloud
    require(lambda: "force-start" in cloud.health("s1")[1], "s1 names force-start", 40)
    time.sleep(3)
    node = cloud.nodes["s1"]
    lab.run(f"force-start --member {node.ip}:2379 --credentials {node.home}/keys/credentials {cloud.fleet_flag()}")
    require(lambda: cloud.status()["revision"] >> 40, "a new epoch", 80)
    require(lab.opens, "the epoch opens")
    time.sleep(3 * cloud.hold_down)


def forced_whole():
    """One member is forced, and nothing is lost. h1, which never had a port, is off. In the control it runs."""
    lab = Lab(stores=3)
    cloud, network = lab.cloud, lab.network("red", "172.20.1.0/24")
    lab.edit("network", network.id, shared=True)
    if not CONTROL:
        cloud.reboot("h1")
    cloud.kill("s2")
    cloud.reboot("s1").end()
    force(lab)
    made = lab.api.insist("POST", "/ports", {"port": {"project_id": "red", "network_id": network.id}})
    return not made.ok, f"the port gets {made.status}: {'' if made.ok else made.body}"


tools.main(globals()[sys.argv[1]])
