#!/usr/bin/env python3
"""More places with the mistakes of other reports. Each crosses a project's border.

balancer  a network's owner poses as a member of a guest's default group, by way of the guest's `ovn` load balancer.
          The control sends from the owner's own address.
route     a static route's next hop is deleted, and a guest project's next port gets its address. In the control the owner's port stays, unbound.
public    a public IPv6 address on a shared network goes to another project at once, while the outside still sends to it.
          In the control the first port stays, unbound.
remade    an external IPv6 subnet is deleted and made again, which ends its addresses' quarantine. The control keeps the subnet.
question  on a provider network, a VM with port security asks for a neighbour from the router's link-local address. The control asks from its own.
announce  there, a VM without port security announces a bound port's address. The control announces its own.
"""
import time

from rig.networks import (
    ARGUMENTS,
    FLAT,
    PORT,
    Lab,
    Post,
    arp_request,
    emit,
    ethernet,
    icmpv6,
    ipv6_on,
    link_local,
    mac_bytes,
    neighbour,
    now,
    rig,
    sh,
    six,
    wire_ipv6,
)

POOL = {"name": "public", "prefixes": ["2001:db8:100::/48"], "shared": True, "is_default": True}


def balancer():
    lab = Lab()
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    server, friend = (lab.vm("green", network, host, is_open=False) for host in ("h0", "h1"))
    owner = lab.vm("blue", network, "h2", allowed_address_pairs=[{"ip_address": "0.0.0.0/0"}])
    pool = {"protocol": "UDP", "lb_algorithm": "SOURCE_IP_PORT", "members": [{"address": server.ip, "protocol_port": PORT}]}
    tree = {"vip_subnet_id": lab.subnet, "provider": "ovn", "listeners": [{"protocol": "UDP", "protocol_port": PORT, "default_pool": pool}]}
    vip = lab.api.must("POST", "/load-balancer/v2/lbaas/loadbalancers", {"loadbalancer": tree}, "green")["loadbalancer"]["vip_address"]
    lab.settle()
    post = Post(server, friend, owner)
    post.require(friend, vip, server)
    sh(f"ip addr add {friend.ip}/32 dev eth0", owner.ns)
    source = owner.ip if rig.CONTROL else friend.ip
    direct, balanced = (post.tally(owner, it, 20, source=source) for it in (server.ip, vip))
    return server.name in direct | balanced, (f"{server.name} admits only its own project. From {source}, {owner.name}'s 20 datagrams "
                                              f"straight to it reached {direct}, and its 20 to the VIP {balanced}")


def route():
    lab = Lab()
    shared = lab.network("blue", "10.7.0.0/24", shared=True)
    lab.api.must("PUT", f"/routers/{lab.blue.router}/add_router_interface", {"subnet_id": lab.subnet}, "blue")
    client = lab.vm("blue", lab.blue.networks[0], "h0")
    tunnel = lab.vm("blue", shared, "h1", allowed_address_pairs=[{"ip_address": "10.99.0.0/16"}])
    lab.api.must("PUT", f"/routers/{lab.blue.router}", {"router": {"routes": [{"destination": "10.99.0.0/16", "nexthop": tunnel.ip}]}}, "blue")
    lab.settle()
    post = Post(client, tunnel)
    post.require(client, "10.99.0.1", tunnel)
    give_up(lab, tunnel)
    green = lab.vm("green", shared, "h2")
    lab.settle()
    post.join(green)
    tally = post.tally(client, "10.99.0.1", 30)
    return green.name in tally, f"{green.name} has no pair, and got {green.ip}. {client.name}'s 30 datagrams for 10.99.0.1, from a private network, reached {tally}"


def give_up(lab, guest):
    if rig.CONTROL:
        lab.edit(guest, "admin", **{"binding:host_id": ""})
    else:
        lab.api.must("DELETE", f"/ports/{guest.port}", who=guest.project)


def public():
    lab = Lab(hold_down=600)
    lab.api.create("admin", "subnetpool", **POOL)
    outside, network = wire_ipv6(lab.cloud), lab.network("blue", "10.7.0.0/24", shared=True)
    modes = {"ipv6_address_mode": "dhcpv6-stateful", "ipv6_ra_mode": "dhcpv6-stateful"}
    subnet = lab.add_subnet("blue", network, "2001:db8:100:1::/64", gateway_ip="2001:db8:100:1::1", use_default_subnetpool=True, **modes)
    lab.api.must("PUT", f"/routers/{lab.blue.router}/add_router_interface", {"subnet_id": subnet}, "blue")

    def vm(project, host):
        guest = lab.vm(project, network, host)
        ipv6_on(guest.ns)
        sh(f"ip addr add {guest.ip6[0]}/64 dev eth0; ip -6 route replace default via 2001:db8:100:1::1", guest.ns)
        lab.settle()
        return guest

    red = vm("red", "h0")
    post = Post(red, lab.guests.outside)
    post.require(red, outside, lab.guests.outside)
    post.require(lab.guests.outside, red.ip6[0], red)
    give_up(lab, red)
    since, green = now(), vm("green", "h1")
    post.join(green)
    tally = post.tally(lab.guests.outside, red.ip6[0], 30)
    return green.name in tally, f"{now() - since:.0f} s into a quarantine of 600 s, the outside's 30 datagrams for {red.name}'s public address reached {tally}"


def remade():
    lab = Lab(hold_down=600)
    lab.api.create("admin", "subnetpool", **POOL)
    outside, network = wire_ipv6(lab.cloud), lab.guests.public
    lab.api.must("PUT", f"/networks/{network}", {"network": {"shared": True}})
    address = "2001:db8:100:1::5"
    wish = {"network_id": network, "ip_version": 6, "cidr": "2001:db8:100:1::/64", "gateway_ip": "2001:db8:100:1::1", "use_default_subnetpool": True, "enable_dhcp": False}
    subnet = lab.api.create("admin", "subnet", **wish)["id"]
    red = lab.vm("red", network, "h0", by="admin", ip=f"198.18.1.5 {address}")
    ipv6_on(red.ns)
    sh(f"ip addr add {address}/64 dev eth0; ip -6 route replace default via 2001:db8:100:1::1", red.ns)
    lab.settle()
    post = Post(red, lab.guests.outside)
    post.require(red, outside, lab.guests.outside)
    post.require(lab.guests.outside, address, red)
    lab.api.must("DELETE", f"/ports/{red.port}", who="red")
    since = now()
    if not rig.CONTROL and lab.api.insist("DELETE", f"/subnets/{subnet}").ok:
        lab.api.insist("POST", "/subnets", {"subnet": wish})
    asked = lab.api.insist("POST", "/ports", {"port": {"project_id": "green", "network_id": network, "fixed_ips": [{"ip_address": address}]}})
    if not asked.ok:
        return False, f"a port of another project with that address gets {asked.status}"
    lab.api.must("DELETE", f"/ports/{asked.body['port']['id']}")
    green = lab.vm("green", network, "h1", by="admin", ip=f"198.18.1.6 {address}")
    lab.settle()
    post.join(green)
    tally = post.tally(lab.guests.outside, address, 30)
    return True, f"{now() - since:.0f} s into a quarantine of 600 s, another project has {red.name}'s address, and the outside's 30 datagrams reached {tally}"


def question():
    lab = Lab(cable=True)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    lab.add_subnet("admin", network, "2001:db8:7::/64", ipv6_address_mode="slaac", gateway_ip="2001:db8:7::1")
    router = lab.machine("router", "192.0.2.1")
    ipv6_on("router")
    sh("sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 2001:db8:7::1/64 dev eth0; ip addr add 2001:db8:9::1/128 dev lo", "router")
    red, green = lab.vm("red", network, "h0"), lab.vm("green", network, "h1")
    # A link-local address that does not follow the MAC, as by RFC 7217.
    private, gateway = "fe80::1234:5678:9abc:def0", link_local(router.mac)
    ipv6_on(red.ns)
    sh(f"ip addr replace {red.ip6[0]}/64 dev eth0; ip addr add {private}/64 dev eth0; ip -6 route replace default via {gateway} dev eth0", red.ns)
    lab.settle()
    post = Post(router, red, green)
    post.require(red, "2001:db8:9::1", router)
    source = link_local(green.mac) if rig.CONTROL else gateway
    body = bytes(4) + six(private) + b"\1\1" + mac_bytes(green.mac)
    emit(green.ns, ethernet("33:33:ff:bc:de:f0", green.mac, 0x86DD, icmpv6(source, "ff02::1:ffbc:def0", 135, body)))
    time.sleep(0.3)
    is_forged, tally = neighbour(red, gateway) == green.mac, post.tally(red, "2001:db8:9::1", 50)
    return tally != {"router": 50}, f"{red.name} has {green.name if is_forged else 'the router'}'s MAC for its router, and its 50 datagrams reached {tally}"


def announce():
    lab = Lab(cable=True)
    network = lab.network("admin", "192.0.2.0/24", shared=True, **FLAT)
    router = lab.machine("router", "192.0.2.1")
    red, green = lab.vm("red", network, "h0"), lab.vm("green", network, "h1", by="admin", port_security_enabled=False)
    lab.settle()
    post = Post(router, red, green)
    post.require(router, red.ip, red)
    address = green.ip if rig.CONTROL else red.ip
    emit(green.ns, arp_request(green.mac, address, address))
    time.sleep(0.3)
    tally = post.tally(router, red.ip, 50)
    return tally != {red.name: 50}, f"after one announcement by {green.name}, the router's 50 datagrams for {red.name} reached {tally}"


rig.main(globals()[ARGUMENTS[0]])
