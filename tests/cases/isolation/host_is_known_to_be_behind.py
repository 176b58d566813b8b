#!/usr/bin/env python3
"""h1 misses a change, and no peer carries its stream. What the change forbids must end within seconds, whichever way it comes.

wire:      a physical machine and a current VM call h1's VM on a flat network. In the control, h1 is carried.
wakes:     h1 is paused or killed meanwhile, and the caller is a physical machine. The control leaves it running.
evacuated: h1's port is bound to another host, while its VM runs on. The control unbinds it first.
outage:    every relay dies just after the deletion. In the control they die 4 s later.
newcomer:  the relays restart, and another host then gets the tenant's first VM. In the control that is 4 s later.
harmless:  the change is only a new port, and the relays restart. Nothing may end. In the control they keep running.
alone:     two VMs are on h1, which hears nobody who is current. In the control it hears the gateway.
"""

import time

from rig.steady_flows import Guest, Lab, Pump, calls, listening, main, now, restart, rig, sh, wait_for

from guests import Place


def with_wire(lab):
    """Makes a flat network, the lab's third, and returns a physical machine on it."""
    cloud, machine = lab.cloud, Place("machine", "192.168.2.5", "192.168.2.5")
    sh("ip netns add machine")
    sh("ip link add switch up type bridge mcast_snooping 0", "hubs")
    for name in (*cloud.hosts, "machine"):
        sh(f"ip link add to-{name} up master switch type veth peer eth1 netns {name}", "hubs")
        sh("ip link set eth1 up", name)
    sh(f"ip addr add {machine.ip}/24 dev eth1", "machine")
    for host in cloud.hosts:
        cloud.nodes[host].flags = "--physical-network cable=eth1"
        restart(cloud, host)
    flat = {"provider:network_type": "flat", "provider:physical_network": "cable"}
    lab.networks.append(lab.api.create("admin", "network", project_id="red", **flat)["id"])
    lab.api.create("admin", "subnet", project_id="red", network_id=lab.networks[2], cidr="192.168.2.0/24", ip_version=4)
    return machine


def admitted_for(lab, rule, pump, seconds, then=lambda: None):
    """Deletes a rule, and says for how long each flow still passed."""
    lab.delete("security_group_rule", rule)
    deleted = now()
    then()
    time.sleep(seconds)
    return {it.name: round(max(0, it.last() - deleted), 1) for it in pump.flows}


def wire():
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.02)
    cloud, machine, group = lab.cloud, with_wire(lab), lab.group()
    rule = lab.rule(group, "udp")
    peer, server = lab.vm(2, 20, "h0"), lab.vm(2, 21, "h1", group)
    sh("ip route add 239.0.0.0/8 dev eth0", peer.ns)
    sh("ip addr add 239.1.2.3/32 dev eth0 autojoin", server.ns)
    pump.udp("a physical machine", machine, server, 5000, one_way=True)
    pump.udp("a current VM's multicast", peer, server, 5002, at="239.1.2.3", one_way=True)
    pump.require()
    (cloud.cut if rig.CONTROL else cloud.deafen)("h1", cloud.relays)
    late = admitted_for(lab, rule, pump, 8)
    return max(late.values()) > 4, f"the deleted rule admitted for {late} s"


def wakes():
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.02)
    cloud, machine, group = lab.cloud, with_wire(lab), lab.group()
    server, late = lab.vm(2, 21, "h1", group), {}
    sh(f"ip neigh replace {server.ip} lladdr {server.mac} dev eth1 nud permanent", "machine")
    flow = pump.udp("a physical machine", machine, server, 5000, one_way=True)
    for number, strike in enumerate([cloud.pause, cloud.kill] * 2):
        rule, made = lab.rule(group, "udp"), now()
        if not wait_for(lambda made=made: flow.last() > made + 2, 15):
            raise rig.Incomplete("the rule admitted nothing")
        faults = [] if rig.CONTROL else [strike("h1")]
        lab.delete("security_group_rule", rule)
        time.sleep(6)
        woken = now()
        for fault in faults:
            fault.end()
        time.sleep(3)
        late[f"{strike.__name__} {number}"] = sum(flow.since(woken - 3).values())
    return any(late.values()), f"datagrams that passed over 3 s after the deletion: {late}"


def evacuated():
    lab, pump = Lab(hosts=3, stores=1), Pump(tick=0.02)
    server, ghost = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1")
    flows = [pump.udp("an open flow", ghost, server, 5000, one_way=True)]
    pump.require()
    lab.settle()
    lab.cloud.deafen("h1", [*lab.cloud.relays, "h2"])
    heir = Guest(lab.red, 21, 0)
    heir.port = ghost.port
    if rig.CONTROL:
        lab.edit("port", ghost.port, "admin", **{"binding:host_id": ""})
    lab.guests.bind(heir, "h2")
    bound_at = now()
    lab.guests.boot(heir, "h2")
    lab.guests.wait_until_active(heir)
    pump.require(pump.udp("the new VM", heir, server, 5002))
    time.sleep(5)
    flows.append(pump.udp("a new flow", ghost, server, 5003, one_way=True))
    time.sleep(3)
    late = {it.name: round(it.last() - bound_at, 1) for it in flows if it.last() > bound_at + 3}
    return bool(late), f"seconds after the new binding until which the old VM got through: {late}"


def outage():
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.02)
    cloud, group = lab.cloud, lab.group()
    rule = lab.rule(group)
    peer, server = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    public, ear = lab.floating_ip(server), listening(server, server.ip, 22)
    pump.udp("a current VM", peer, server, 5000, one_way=True)
    pump.udp("the outside", lab.guests.outside, server, 5001, to=public, one_way=True)
    pump.require()
    time.sleep(2)
    cloud.deafen("h1", cloud.relays)

    def kill_relays():
        time.sleep(4 if rig.CONTROL else 0.3)
        for name in cloud.relays:
            cloud.kill(name)

    late = admitted_for(lab, rule, pump, 8, kill_relays)
    opened = calls(lab.guests.outside, lab.guests.outside.calls_from, (public, ear.getsockname()[1]))
    return max(late.values()) > 4 or bool(opened), f"the deleted rule admitted for {late} s, and the outside then opened {opened} of 5 connections"


def restart_relays(cloud, meanwhile=lambda: None):
    faults = [cloud.kill(it) for it in cloud.relays]
    meanwhile()
    for fault in faults:
        fault.end()
    wait_for(lambda: all(map(cloud.healthy, cloud.relays)), 20, 0.02)


def newcomer():
    lab, pump = Lab(hosts=3, stores=1), Pump(tick=0.02)
    cloud, group = lab.cloud, lab.group()
    rule, everything = lab.rule(group), lab.group(ingress=True)
    peer, server, late = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group), Guest(lab.red, 22, 0)
    late.port = lab.make("port", network_id=lab.networks[0], mac_address=late.mac, fixed_ips=[{"ip_address": late.ip}], security_groups=[everything])
    probe = pump.udp("h0", peer, server, 5000, one_way=True)
    pump.require(probe)
    # A peer's word would close h1's gate, and hide what the newcomer does.
    cloud.deafen("h1", [*cloud.relays, *cloud.gateways, "h0"])
    lab.delete("security_group_rule", rule)
    lab.guests.boot(late, "h2")
    flow = pump.udp("h2", late, server, 5001, one_way=True)
    time.sleep(5)
    restart_relays(cloud)
    time.sleep(4 * rig.CONTROL)
    lab.guests.bind(late, "h2")
    lab.guests.wait_until_active(late)
    time.sleep(4)
    return bool(flow.got), f"the new VM got {len(flow.got)} datagrams through"


def harmless():
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.02)
    peer, guest = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1")
    pump.udp("with h0", peer, guest, 4000)
    pump.udp("with the outside", guest, lab.guests.outside, 4001)
    pump.require()
    time.sleep(3)
    lab.cloud.deafen("h1", lab.cloud.relays)

    def edit():
        lab.make("port", network_id=lab.networks[0])

    edit() if rig.CONTROL else restart_relays(lab.cloud, edit)
    start = now()
    time.sleep(8)
    gaps = {it.name: it.gap(start, now() - 0.3) for it in pump.flows}
    return max(gaps.values()) > 3, f"the longest gaps were {gaps} s"


def alone():
    lab, pump = Lab(hosts=2, stores=1), Pump(tick=0.02)
    cloud, group = lab.cloud, lab.group()
    rule = lab.rule(group)
    pump.require(pump.udp("a VM beside it", lab.vm(0, 22, "h1"), lab.vm(0, 21, "h1", group), 5000, one_way=True))
    cloud.deafen("h1", cloud.relays + ([] if rig.CONTROL else cloud.gateways))
    late = admitted_for(lab, rule, pump, 8)
    named = cloud.command("wait --timeout 20", check=False).stdout
    return max(late.values()) > 4, f"the deleted rule admitted for {late} s. `wait` said: {named!r}"


main(wire=wire, wakes=wakes, evacuated=evacuated, outage=outage, newcomer=newcomer, harmless=harmless, alone=alone)
