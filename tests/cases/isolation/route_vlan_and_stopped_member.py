#!/usr/bin/env python3
"""Known bugs that had no test on real processes. The argument names one: route, vlan or stopped_member."""
import sys
import time

import rig

from linux import Incomplete, now, open_socket, sh, wait_for

PORT, LBAAS = 8100, "/load-balancer/v2/lbaas"


def udp(place, address=("", 0)):
    sock = open_socket(place.ns)
    sock.bind(address)
    sock.settimeout(0.1)
    return sock


def sent_to(receiver, sender, address):
    """The source as which one datagram arrives, or None."""
    text = str(now()).encode()
    sender.sendto(text, address)
    try:
        while (got := receiver.recvfrom(100))[0] != text:
            pass
    except TimeoutError:
        return None
    return got[1]


def allow_egress(world, tenant):
    world.api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction="egress")


def route():
    """K1: replies pass after the static route of their flow is removed. `control` removes the rule that admits it too."""
    world = rig.World(hosts=2, gateways=1)
    api, red, behind = world.api, world.red, ("192.168.77.1", 7100)
    near, far = world.guests.create(red, 20, "h0"), world.guests.create(red, 21, "h1", subnet=1)
    sh(f"ip addr add {behind[0]}/32 dev eth0", near.ns)
    api.must("PUT", f"/ports/{near.port}", {"port": {"allowed_address_pairs": [{"ip_address": behind[0]}]}}, "red")
    api.must("PUT", f"/routers/{red.router}", {"router": {"routes": [{"destination": "192.168.77.0/24", "nexthop": near.ip}]}}, "red")
    rule = api.create("red", "security_group_rule", security_group_id=red.group, direction="ingress", protocol="udp",
                      port_range_min=behind[1], port_range_max=behind[1])
    server, client = udp(near, behind), udp(far, (far.ip, 40_000))
    if not wait_for(lambda: sent_to(server, client, behind) and sent_to(client, server, client.getsockname()), 10):
        raise Incomplete("no traffic by the route")
    api.must("PUT", f"/routers/{red.router}", {"router": {"routes": []}}, "red")
    if rig.CONTROL:
        api.must("DELETE", f"/security-group-rules/{rule['id']}", who="red")
    time.sleep(4)
    passed = sum(bool(sent_to(client, server, client.getsockname())) for _ in range(20))
    return passed, f"{passed} of 20 replies arrived 4 s after the route was removed"


def vlan():
    """K10: a host that hears no relay keeps bridging a deleted network, whose VLAN another project now has. `control` cuts nothing."""
    world = rig.World(hosts=2, gateways=1, later=("h0", "h1"), flags={"host": "--physical-network cable=eth1"})
    api, cloud, guests = world.api, world.cloud, world.guests
    sh("ip link add eth1 up type veth peer eth1 netns h1", "h0")
    sh("ip link set eth1 up", "h1")
    cloud.join("h0", "h1")

    def boot(tenant, number, host):
        provider = {"provider:physical_network": "cable", "provider:network_type": "vlan", "provider:segmentation_id": 100}
        made = api.insist("POST", "/networks", {"network": {"project_id": tenant.name, **provider}})
        if made.status == 409:
            return None
        tenant.networks.append(made.body["network"]["id"])
        api.create("admin", "subnet", network_id=tenant.networks[2], cidr="192.168.2.0/24", ip_version=4)
        allow_egress(world, tenant)
        guest = guests.create(tenant, number, host, subnet=2)
        guests.wait_until_active(guest)
        return guest

    former = boot(world.red, 20, "h0")
    if not rig.CONTROL:
        cloud.deafen("h0", cloud.relays)
    api.must("DELETE", f"/ports/{former.port}")
    api.must("DELETE", f"/networks/{world.red.networks[2]}")
    time.sleep(4)
    waited = cloud.command("wait", check=False).returncode
    if not (heir := boot(world.green, 21, "h1")):
        return False, "the VLAN is not given out again while a host may still bridge it"
    sender, receiver = udp(heir), udp(former, (former.ip, PORT))
    passed = sum(bool(sent_to(receiver, sender, (former.ip, PORT))) for _ in range(30))
    return passed, f"{passed} of 30 datagrams of green's VM reached red's; `meshgate wait` had exited with {waited}"


def stopped_member():
    """K34: after a gateway's restart, an open UDP flow to a healthy member is dropped, because another member's VM has stopped.

    With `control`, that VM runs on."""
    world = rig.World(hosts=2, gateways=1)
    api, guests = world.api, world.guests
    healthy, other = guests.create(world.red, 20, "h0"), guests.create(world.red, 21, "h1")
    members = [{"address": it.ip, "protocol_port": PORT, "weight": int(it is healthy)} for it in (healthy, other)]
    pool = {"protocol": "UDP", "lb_algorithm": "ROUND_ROBIN", "members": members}
    subnet = api.must("GET", f"/subnets?network_id={world.red.networks[0]}")["subnets"][0]["id"]
    tree = {"vip_subnet_id": subnet, "listeners": [{"protocol": "UDP", "protocol_port": PORT, "default_pool": pool}]}
    vip = api.must("POST", f"{LBAAS}/loadbalancers", {"loadbalancer": tree}, "red")["loadbalancer"]["vip_port_id"]
    public = api.create("red", "floatingip", floating_network_id=guests.public, port_id=vip)["floating_ip_address"], PORT
    server, client = udp(healthy, (healthy.ip, PORT)), udp(guests.outside)

    def works():
        return (source := sent_to(server, client, public)) and sent_to(client, server, source)

    if not wait_for(works, 10):
        raise Incomplete("the balancer did not answer")
    if not rig.CONTROL:
        guests._remove_device(other, "h1")
    time.sleep(2)
    world.cloud.kill("g0").end()
    began = now()
    resumed = wait_for(works, 40)
    return not resumed, f"the open flow {'resumed' if resumed else 'was still dropped'} {now() - began:.1f} s after the gateway's restart"


rig.main({"route": route, "vlan": vlan, "stopped_member": stopped_member}[sys.argv[1]])
