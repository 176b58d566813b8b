#!/usr/bin/env python3
"""The import exits with 0 and lists no loss, but Meshgate differs from Neutron.

Cases: external_for_all (E3), routed and scope_translates (E4), balancer_unnoticed (E11), vip_device (E12), one_404 (E13).
"""
import socket  # noqa: F401

from rig import connectors
from rig.connectors import Incomplete, rig, wait_for

from cloud import SERVER
from linux import open_socket, sh

PARTNER = "7f3a1c0e5b2d4f6a8c9e0b1d2f3a4c5e"


def external_for_all():
    """Between two runs, a network is made external for one project. In the control it is so before the first."""
    source, world = connectors.Source("external"), rig.World(tenants=False, stores=1, hosts=1, gateways=1)

    def share(neutron, network):
        neutron.make("admin", "rbac_policy", object_type="network", object_id=network, action="access_as_external", target_tenant=PARTNER)

    def fill(neutron):
        network = neutron.make("admin", "network", name="partners-uplink")["id"]
        neutron.make("admin", "subnet", network_id=network, ip_version=4, cidr="198.18.0.0/22", enable_dhcp=False)
        if rig.CONTROL:
            share(neutron, network)
        return network

    network = source.change(fill)
    source.must_import(world.cloud)
    source.change(lambda neutron: neutron.edit("network", network, description="later") if rig.CONTROL else share(neutron, network))
    source.must_import(world.cloud)
    targets = [it["target_tenant"] for it in world.api.must("GET", f"/rbac-policies?object_id={network}")["rbac_policies"]]
    taken = world.api.insist("POST", "/routers", {"router": {"external_gateway_info": {"network_id": network}}}, "green")
    return taken.ok or targets != [PARTNER], f"Neutron has a policy for one project, and Meshgate for {targets}; another project's router there gets {taken.status}"


def with_scopes(name, is_same_scope, enable_snat):
    """The public network has an address scope. A guest of red's, whose group admits anything, is switched over."""
    source, world = connectors.Source(name), rig.World(tenants=False, stores=1, hosts=1, gateways=1)

    def fill(neutron):
        scope = neutron.make("admin", "address_scope", name="routable", ip_version=4, shared=True)["id"]
        pool = neutron.make("admin", "subnetpool", name="public", prefixes=["198.18.0.0/22"], address_scope_id=scope)["id"]
        public = neutron.make("admin", "network", **{"router:external": True})["id"]
        neutron.make("admin", "subnet", network_id=public, ip_version=4, cidr="198.18.0.0/24", subnetpool_id=pool, enable_dhcp=False)
        if not is_same_scope:
            scope = neutron.make("admin", "address_scope", name="internal", ip_version=4, shared=True)["id"]
        pool = connectors.shared_pool(neutron, scope, "198.19.0.0/22", is_first=False)
        network = neutron.make("red", "network")["id"]
        subnet = neutron.make("red", "subnet", network_id=network, ip_version=4, prefixlen=24, subnetpool_id=pool)
        router = neutron.make("red", "router", external_gateway_info={"network_id": public, "enable_snat": enable_snat})["id"]
        neutron.call("PUT", f"routers/{router}/add_router_interface", {"subnet_id": subnet["id"]})
        port = neutron.make("red", "port", network_id=network, device_owner="compute:nova", **{"binding:host_id": "h0"})
        neutron.make("red", "security_group_rule", security_group_id=port["security_groups"][0], direction="ingress")
        return subnet, port

    subnet, port = source.change(fill)
    if (done := source.run_import(world.cloud)).returncode:
        if "held back" not in done.stdout:
            raise Incomplete("the import failed for another reason")
        return None
    ip, device = port["fixed_ips"][0]["ip_address"], f"tap{port['id'][:11]}"
    sh(f"ip netns add vm; ip route replace {subnet['cidr']} via {world.cloud.nodes['g0'].ip}")
    sh(f"ip route replace {subnet['cidr']} dev meshgate0", "g0")
    sh(f"ip link add {device} up type veth peer eth0 netns vm address {port['mac_address']} mtu 1370", "h0")
    sh(f"ip link set eth0 up; ip addr add {ip}/24 dev eth0; ip route add default via {subnet['gateway_ip']}", "vm")
    if not wait_for(lambda: world.api.must("GET", f"/ports/{port['id']}")["port"]["status"] == "ACTIVE", 20):
        raise Incomplete("the guest did not turn ACTIVE")
    return ip


def sources(sender, receiver, address):
    """Of the 20 datagrams that are sent, the source of each that arrives."""
    listener, seen = open_socket(receiver), []
    listener.bind((address, 7000))
    listener.settimeout(0.3)
    for _ in range(20):
        open_socket(sender).sendto(b"x", (address, 7000))
        try:
            seen.append(listener.recvfrom(9)[1][0])
        except TimeoutError:
            pass
    return seen


def routed():
    """A router with `enable_snat: false` routes its subnet to the outside in Neutron. In the control it has source NAT."""
    if not (ip := with_scopes("routed", is_same_scope=not rig.CONTROL, enable_snat=rig.CONTROL)):
        return False, "the import lists a loss"
    left, came = sources("vm", "outside", SERVER), sources("outside", "vm", ip)
    return not left or not (came or rig.CONTROL), f"no loss is listed; of 20 datagrams, {len(left)} reach the outside, and {len(came)} the guest's own address"


def scope_translates():
    """Neutron's router does no source NAT within one scope. In the control the scopes differ, so it does."""
    if not (ip := with_scopes("scope-translates", is_same_scope=not rig.CONTROL, enable_snat=True)):
        return False, "the import lists a loss"
    if not (seen := set(sources("vm", "outside", SERVER))):
        raise Incomplete("the guest does not reach the outside")
    return (seen == {ip}) == rig.CONTROL, f"no loss is listed, and the outside sees the guest {ip} as {sorted(seen)}; {len(sources('outside', 'vm', ip))} of 20 datagrams reach its own address"


def balancer_unnoticed():
    """Without --octavia, a load balancer on a port that its user has made. In the control Octavia has made the port."""
    source, world = connectors.Source("own-port"), rig.World(tenants=False, stores=1, hosts=1, gateways=1)

    def fill(neutron):
        network = neutron.make("red", "network")["id"]
        subnet = neutron.make("red", "subnet", network_id=network, ip_version=4, cidr="192.168.0.0/24")["id"]
        vip = {"vip_subnet_id": subnet} if rig.CONTROL else {"vip_port_id": neutron.make("red", "port", network_id=network)["id"]}
        made = connectors.Octavia().call("POST", "loadbalancers", {"loadbalancer": {"project_id": "red", **vip}})["loadbalancer"]
        amphoras = {"name": "octavia-lb-vrrp-0b1f4f4e-5d0c-4a57-9c5e-3f1f6a8f2d10", "allowed_address_pairs": [{"ip_address": made["vip_address"]}]}
        return neutron.make("service", "port", network_id=network, **amphoras)["id"]  # as Octavia's worker does

    port = source.change(fill)
    if source.run_import(world.cloud).returncode == 1:
        return False, "the import lists a loss"
    pairs = world.api.must("GET", f"/ports/{port}")["port"]["allowed_address_pairs"]
    return not pairs, f"no loss is listed, Meshgate has no load balancer, and the amphora's port has the address pairs {pairs}"


def vip_device():
    """The VIP's port names its load balancer. In the control, that is made in Meshgate."""
    source, world = connectors.Source("vip-device", has_control=False), rig.World(tenants=False, stores=1, hosts=1, gateways=1)

    def fill(neutron):
        subnet = neutron.make("red", "subnet", network_id=neutron.make("red", "network")["id"], ip_version=4, cidr="192.168.0.0/24")["id"]
        return connectors.Octavia().call("POST", "loadbalancers", {"loadbalancer": {"project_id": "red", "vip_subnet_id": subnet}})["loadbalancer"]

    made = source.change(fill)
    source.must_import(world.cloud, "--octavia http://127.0.0.1:19877")
    if rig.CONTROL:
        made = world.api.must("POST", "/lbaas/loadbalancers", {"loadbalancer": {"vip_subnet_id": made["vip_subnet_id"]}}, "red")["loadbalancer"]
    named = world.api.must("GET", f"/ports/{made['vip_port_id']}")["port"]["device_id"]
    found = len(world.api.must("GET", f"/ports?device_id=lb-{made['id']}")["ports"])
    return named != f"lb-{made['id']}", f"the port of load balancer {made['id']} has the device_id {named}, and a search by its own id finds {found} ports"


def one_404():
    """In a second run, a proxy answers one request with 404: that for the trunks. The control has no such answer."""
    source, world = connectors.Source("trunks", has_control=False), rig.World(tenants=False, stores=1, hosts=1, gateways=1)

    def fill(neutron):
        network = neutron.make("red", "network")["id"]
        for _ in range(3):
            neutron.make("red", "trunk", port_id=neutron.make("red", "port", network_id=network)["id"])

    source.change(fill)
    source.must_import(world.cloud)
    source.missing_once = None if rig.CONTROL else "/trunks"
    status = source.run_import(world.cloud).returncode
    left = len(world.api.must("GET", "/trunks")["trunks"])
    return left != 3, f"the second run exits with {status}, and Meshgate has {left} of Neutron's 3 trunks"


rig.main(connectors.chosen([external_for_all, routed, scope_translates, balancer_unnoticed, vip_device, one_404]))
