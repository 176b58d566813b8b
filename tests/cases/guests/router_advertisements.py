#!/usr/bin/env python3
"""What Linux guests make of their hosts' router advertisements."""

import contextlib
import socket
import sys
import time

from rig.clients import OWNER, Incomplete, Site, call, open_socket, play, rig, serve, sh, until, wait_for


def edit(site, kind, id, **fields):
    site.api.must("PUT", f"/{kind}s/{id}", {kind: fields}, OWNER)


def unasked_slaac():
    """M1: a stateful subnet that the host does not advertise gets a name server. The control renames it.

    With `static`, it has no mode, and its DHCP is turned off in the same edit, before any VM exists.
    """
    site, is_static = Site(), "static" in sys.argv
    network = site.network(OWNER, "10.7.1.0/24")
    mode = {} if is_static else {"ipv6_address_mode": "dhcpv6-stateful"}
    subnet = site.network(OWNER, "fd00:7::/64", site.edge if is_static else None, network.id, **mode).subnet
    change = {"name": "six"} if rig.CONTROL else {"dns_nameservers": ["fd00:7::53"]}
    if is_static:
        edit(site, "subnet", subnet, enable_dhcp=False, **change)
    client, server = site.guest(network, "h0"), site.guest(network, "h1")
    for guest in (client, server):
        sh(f"ip addr add {guest.six}/64 dev eth0", guest.ns)
    serve(server.ns, "server", 80)
    if not is_static:
        if not until(lambda: call(client.ns, server.six, 80), 5):
            raise Incomplete("IPv6 does not work to begin with")
        edit(site, "subnet", subnet, **change)
    time.sleep(14 if is_static else 4)
    answers = sum(bool(call(client.ns, server.six, 80)) for _ in range(5))
    held = [line.split()[3] for line in sh("ip -o -6 addr show scope global", client.ns).splitlines()]
    return answers < 5 or len(
        held
    ) > 1, f"{answers} of 5 calls were answered. The port has {client.six}, and the guest {held}"


@contextlib.contextmanager
def unheard(site, guest):
    """Meanwhile the guest's host hears no relay, and the guest then migrates. With `lose`, its agent restarts without its run folder.

    The control makes the edit first.
    """
    if rig.CONTROL:
        yield
        time.sleep(2)
    fault = site.cloud.lose_state("h0") if "lose" in sys.argv else site.cloud.cut("h0", site.cloud.relays)
    if not rig.CONTROL:
        yield
    if "lose" not in sys.argv:
        site.guests.move(guest, "h1", "prepared")
    fault.end()
    time.sleep(15)


def router_by_port():
    """M2a: a router's interface that was added by its port is removed."""
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24")
    site.network(OWNER, "fd00:7::/64", network=network.id, gateway_ip="fd00:7::1")
    port = site.api.create(OWNER, "port", network_id=network.id, fixed_ips=[{"ip_address": "fd00:7::1"}])
    site.api.must("PUT", f"/routers/{site.edge}/add_router_interface", {"port_id": port["id"]}, OWNER)
    guest = site.guest(network, "h0")
    if not wait_for(lambda: sh("ip -6 route show default", guest.ns), 15, 0.2):
        raise Incomplete("the guest has no router")
    with unheard(site, guest):
        site.api.must("PUT", f"/routers/{site.edge}/remove_router_interface", {"port_id": port["id"]}, OWNER)
    routes = sh("ip -6 route show default", guest.ns).strip()
    return routes, f"15 s after the fault, the guest's default routes are: {routes or 'none'}"


def ports_name_server():
    """M2b: a port's own name server is replaced."""
    site = Site()

    def option(address):
        return {"extra_dhcp_opts": [{"opt_name": "dns-server", "opt_value": address, "ip_version": 6}]}

    guest = site.guest(site.dual(1), "h0")
    sock = open_socket(guest.ns, socket.SOCK_RAW, socket.AF_PACKET)
    sock.bind(("eth0", 0x86DD))
    edit(site, "port", guest.port, **option("fd00::53"))
    time.sleep(4)
    with unheard(site, guest):
        edit(site, "port", guest.port, **option("fd00::54"))
    sock.settimeout(0.1)
    lifetimes = {}
    with contextlib.suppress(TimeoutError):
        while frame := sock.recv(2048):
            rest = frame[70:] if (frame[20], frame[54]) == (58, 134) else b""
            while rest:
                if rest[0] == 25:
                    lifetimes[socket.inet_ntop(socket.AF_INET6, rest[8:24])] = int.from_bytes(rest[4:8], "big")
                rest = rest[8 * rest[1] :]
    return lifetimes["fd00::53"], f"the last lifetime that the guest was told for each name server: {lifetimes}"


def other_mode():
    """M3: while a port is down, its SLAAC subnet is made again as a stateful one. The control leaves the port up."""
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24")

    def subnet(mode):
        return site.network(OWNER, "fd00:7::/64", network=network.id, ipv6_ra_mode=mode, ipv6_address_mode=mode).subnet

    network.six = subnet("slaac")
    guest = site.guest(network, "h0")
    edit(site, "port", guest.port, admin_state_up=rig.CONTROL)
    site.api.must("DELETE", f"/subnets/{network.six}", who=OWNER)
    time.sleep(2)
    edit(site, "port", guest.port, fixed_ips=[{"ip_address": guest.ip}, {"subnet_id": subnet("dhcpv6-stateful")}])
    edit(site, "port", guest.port, admin_state_up=True)
    time.sleep(15)
    preferred = " ".join(sh("ip -o -6 addr show scope global -deprecated", guest.ns).split()[3:])
    return (
        guest.six in preferred,
        f"15 s later the port has lost {guest.six}, and the guest prefers: {preferred or 'none'}",
    )


play(unasked_slaac, other_mode, router_by_port, ports_name_server)
