#!/usr/bin/env python3
"""Guests without metadata or a resolver. Cases: stopped_appliance (DB1), new_gateway (DB2), no_address (DB3), static_guest (DB4)."""

import time

from rig import services
from rig.services import Incomplete, curl, dig, rig, sh, take_lease


def served(guest):
    """The status of a request for metadata, and the answer for the guest's own name."""
    return curl(guest, seconds=2)[-3:], dig(guest, "web.openstacklocal")


def works(guest):
    return served(guest) == ("200", [guest.ip])


def stays_unserved(guest, seconds):
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        if works(guest):
            return False
    return True


def stopped_appliance():
    """A VM without port security announces the subnet's gateway_ip, and is stopped. A neighbour reboots just then.

    In the control the appliance keeps running.
    """
    cloud = services.Lab(proxy=True)
    network = cloud.network("red", "192.168.0.0/24")
    appliance = cloud.vm("red", network, cloud.cloud.hosts[0], port_security_enabled=False)
    sh("ip route flush default; ip addr add 192.168.0.1/24 dev eth0", appliance.ns)
    web = cloud.vm("red", network, cloud.cloud.hosts[1], dns_name="web")
    cloud.applied()
    sh("arping -U -c 1 -I eth0 192.168.0.1", appliance.ns, check=False)
    take_lease(web)
    if not works(web):
        raise Incomplete(f"beside a running appliance the guest got {served(web)}")
    if not rig.CONTROL:
        cloud.guests._remove_device(appliance, appliance.host)
    cloud.guests.boot(web, web.host)
    take_lease(web)
    began = time.monotonic()
    first = served(web)
    stays_unserved(web, 60)
    waited = time.monotonic() - began
    return waited > 5, f"with a new lease, metadata and DNS gave {first}, and worked after {waited:.0f} s"


def new_gateway():
    """An isolated subnet gets a gateway_ip and a router, under a running guest. In the control that is the address that its lease names."""
    cloud = services.Lab(proxy=True)
    pool = [{"start": "192.168.0.10", "end": "192.168.0.200"}]
    network = cloud.network("red", "192.168.0.0/24", gateway_ip=None, allocation_pools=pool)
    web = cloud.vm("red", network, cloud.cloud.hosts[0], dns_name="web")
    take_lease(web)
    if not works(web):
        raise Incomplete(f"at first the guest got {served(web)}")
    cloud.edit("subnet", network.subnet, "red", gateway_ip="192.168.0.1" if rig.CONTROL else "192.168.0.254")
    cloud.api.must(
        "PUT", f"/routers/{cloud.router('red')['id']}/add_router_interface", {"subnet_id": network.subnet}, "red"
    )
    cloud.applied()
    # Linux checks an idle ARP entry at its next use, and gives it up within 8 s.
    time.sleep(50)
    dig(web, "web.openstacklocal")
    time.sleep(10)
    broken = stays_unserved(web, 20)
    route = sh("ip route show 169.254.169.253; ip neigh", web.ns).split()
    return broken, f"metadata and DNS give {served(web)}; {' '.join(route)}"


def no_address():
    """A server's port has no fixed IP, and its guest asks from its link-local address. In the control the port has one."""
    cloud = services.Lab(proxy=True)
    network = cloud.network("red", "192.168.0.0/24")
    web = cloud.vm("red", network, cloud.cloud.hosts[0], **({} if rig.CONTROL else {"fixed_ips": []}))
    sh(services.IPV6_ON, web.ns)
    time.sleep(1)
    answer = curl(web, host="[fe80::a9fe:a9fe%25eth0]")
    return web.server not in answer, f"it got: {answer}"


def static_guest():
    """A guest has a default route by its subnet's gateway_ip, which no router has. DHCP is off, but on in the control."""
    cloud = services.Lab(proxy=True)
    network = cloud.network("red", "192.168.0.0/24", enable_dhcp=rig.CONTROL)
    web = cloud.vm("red", network, cloud.cloud.hosts[0], dns_name="web")
    return stays_unserved(web, 10), f"metadata and DNS give {served(web)}"


services.main({it.__name__: it for it in (stopped_appliance, new_gateway, no_address, static_guest)})
