#!/usr/bin/env python3
"""h1 hears no relay, and all other nodes are current. With `previous`, all run MG_LAST.

network:    its VM's network is set down, and the outside calls that VM's floating IP. The control has no cut.
interface:  the same, with the router's interface on that network.
called_off: a move of its VM is prepared and called off. The control has no move.
balanced:   its member's rule is deleted, and a client writes to its open connection. The control has no cut.
forwarding: a port forwarding gets another internal port, and the old port's rule is deleted. The control has no cut.
readdress:  a floating IP goes to its port's other fixed IP, and the old one is removed. The control has no cut.
member_net: the network of a balancer's member is set down, and the outside calls the balancer. The control has no cut.
vip_net:    the same, with the VIP's network.
isolated:   its VM becomes isolated in a private VLAN, and another isolated VM broadcasts. The control has no cut.
"""

import socket
import time

from rig.balancers import Balancer, dial
from rig.firewall import CALLER, SERVER, Lab, bound, calls, listening, main, passing, require, rig, waiting


def deafen(lab):
    lab.cloud.deafen("h1", lab.cloud.relays)


def set_down(edit):
    lab = Lab(hosts=2)
    server, outside = lab.vm(1, 20, "h1"), lab.guests.outside
    to = (lab.floating_ip(server), 5000)
    inbox, _listener = bound(server, server.ip, 5000), listening(server, server.ip, 5000)
    lab.settle()
    require(bound(outside, CALLER), inbox, to=to)
    if not rig.CONTROL:
        deafen(lab)
    edit(lab)
    time.sleep(6)
    caller = bound(outside, CALLER)
    got, back, opened = passing(caller, inbox, to=to), passing(inbox, caller), calls(outside, CALLER, to, 3)
    return (
        got or opened,
        f"6 s later, {got} of a new flow's 20 datagrams came, and {back} answers; {opened} of 3 TCP calls opened",
    )


def network():
    return set_down(lambda lab: lab.edit("network", lab.networks[1], admin_state_up=False))


def interface():
    def edit(lab):
        (port,) = lab.api.must("GET", f"/ports?network_id={lab.networks[1]}&device_id={lab.router}")["ports"]
        lab.edit("port", port["id"], admin_state_up=False)

    return set_down(edit)


def called_off():
    lab = Lab(hosts=3)
    peer, guest = lab.vm(0, 10, "h0"), lab.vm(0, 20, "h1")
    lab.floating_ip(guest)
    lab.settle()
    sender, inboxes = bound(guest, guest.ip), [bound(peer, peer.ip, 5000), bound(lab.guests.outside, SERVER, 5000)]
    for inbox in inboxes:
        require(sender, inbox)
    deafen(lab)
    if not rig.CONTROL:
        lab.guests.prepare(guest, "h2")
        time.sleep(1)
        lab.guests.call_off(guest, "h2")
    time.sleep(4)
    out, back = [passing(sender, it) for it in inboxes], passing(inboxes[0], sender)
    return min(
        *out, back
    ) < 20, f"of 20 each, {out} reached a peer and the outside, and {back} came back; {lab.drops('h1')}"


def balanced():
    lab = Lab(hosts=2)
    group = lab.group()
    rule, client, member = lab.rule(group, "tcp", 8080), lab.vm(0, 10, "h0"), lab.vm(0, 20, "h1", group)
    balancer, listener = Balancer(lab, "red", lab.networks[0]), listening(member, member.ip, 8080)
    balancer.serve(80, [member.ip], 8080)
    lab.settle()
    pairs = [(dial(client, *to), listener.accept()[0]) for to in ((balancer.vip, 80), (member.ip, 8080))]
    if not rig.CONTROL:
        deafen(lab)
    lab.delete("security_group_rule", rule)
    time.sleep(6)
    for near, far in pairs:
        far.setblocking(False)
        near.sendall(bytes(10000))
    time.sleep(2)
    got = [sum(map(len, waiting(far))) for _, far in pairs]
    return any(
        got
    ), f"of 10,000 bytes written 6 s after the deletion, the member read {got[0]} by the VIP, and {got[1]} directly"


def after_edit(lab, caller, inbox, to, edit):
    def fresh():
        sock = bound(caller, caller.calls_from)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        return sock

    lab.settle()
    require(fresh(), inbox, to=to)
    if not rig.CONTROL:
        deafen(lab)
    edit()
    time.sleep(6)
    got = passing(fresh(), inbox, to=to)
    return got, f"6 s later, {got} of a new flow's 20 datagrams came to {inbox.getsockname()}"


def forwarding():
    lab = Lab(hosts=2)
    group = lab.group()
    old, _new = (lab.rule(group, "udp", it) for it in (5000, 5001))
    server = lab.vm(0, 20, "h1", group)
    public = lab.api.create("red", "floatingip", floating_network_id=lab.guests.public)
    path = f"/floatingips/{public['id']}/port_forwardings"
    inside = {"internal_port_id": server.port, "internal_ip_address": server.ip, "internal_port": 5000}
    made = lab.api.must("POST", path, {"port_forwarding": {"protocol": "udp", "external_port": 80, **inside}}, "red")

    def edit():
        lab.api.must(
            "PUT", f"{path}/{made['port_forwarding']['id']}", {"port_forwarding": {"internal_port": 5001}}, "red"
        )
        lab.delete("security_group_rule", old)

    return after_edit(
        lab, lab.guests.outside, bound(server, server.ip, 5000), (public["floating_ip_address"], 80), edit
    )


def readdress():
    lab = Lab(hosts=2)
    server, other = lab.vm(0, 20, "h1"), {"ip_address": "192.168.0.120"}
    lab.edit("port", server.port, fixed_ips=[{"ip_address": server.ip}, other])
    public = lab.floating_ip(server, fixed_ip_address=server.ip)

    def edit():
        lab.edit("floatingip", server.floating_id, port_id=server.port, fixed_ip_address=other["ip_address"])
        lab.edit("port", server.port, fixed_ips=[other])

    return after_edit(lab, lab.guests.outside, bound(server, server.ip, 5000), (public, 5000), edit)


def balancers_network(down):
    lab = Lab(hosts=2)
    member, balancer = lab.vm(1, 20, "h1"), Balancer(lab, "red", lab.networks[0])
    balancer.serve(80, [member.ip], 5000, "UDP")

    def edit():
        lab.edit("network", lab.networks[down], admin_state_up=False)

    return after_edit(lab, lab.guests.outside, bound(member, member.ip, 5000), (balancer.public, 80), edit)


def isolated():
    lab = Lab(hosts=2)
    net = lab.network(pvlan=True)
    sender, guest = lab.vm(net, 10, "h0", pvlan_type="isolated"), lab.vm(net, 20, "h1", pvlan_type="promiscuous")
    inbox = bound(guest, f"192.168.{net}.255", 5000)
    return after_edit(lab, sender, inbox, None, lambda: lab.edit("port", guest.port, pvlan_type="isolated"))


main(
    network=network,
    interface=interface,
    called_off=called_off,
    balanced=balanced,
    forwarding=forwarding,
    readdress=readdress,
    member_net=lambda: balancers_network(1),
    vip_net=lambda: balancers_network(0),
    isolated=isolated,
)
