#!/usr/bin/env python3
"""What real clients are told. Some cases need `openstack`, or `terraform` and `terraform-provider-openstack`, on the PATH."""
import json
import re

from rig.clients import OWNER, Incomplete, Lab, Site, download, play, rig, serve, wait_for

ROUTER = """
data "openstack_networking_network_v2" "public" { name = "public" }
resource "openstack_networking_router_v2" "edge" {
  name                = "edge"
  external_network_id = data.openstack_networking_network_v2.public.id
  external_fixed_ip { ip_address = "198.18.3.100" }
}
"""
RULE = """
resource "openstack_networking_secgroup_v2" "web" { name = "web" }
resource "openstack_networking_secgroup_rule_v2" "office" {
  security_group_id = openstack_networking_secgroup_v2.web.id
  direction         = "ingress"
  ethertype         = "%s"
  remote_ip_prefix  = "%s"
}
"""
QUOTA = """
resource "%s" "limit" {
  project_id = "spare"
  %s = 7
}
"""


def plan_of(terraform):
    done = terraform("plan")
    if done.returncode == 1:
        raise Incomplete(done.stdout[-600:])
    return done.returncode and re.search(r"Plan: (.*)\.", done.stdout)[1]


def grown_router():
    """C2: a router whose address Terraform has chosen gets 70 bound ports. The control binds 10."""
    lab = Lab()
    terraform = lab.terraform(OWNER, ROUTER)
    terraform("apply", check=True)
    if plan_of(terraform):
        raise Incomplete("the first plan is not empty")
    router = lab.api.must("GET", "/routers?name=edge")["routers"][0]["id"]
    network = lab.network(OWNER, "10.7.1.0/24", router)
    for _ in range(10 if rig.CONTROL else 70):
        lab.api.must("PUT", f"/ports/{lab.api.create(OWNER, 'port', network_id=network.id)['id']}", {"port": {"binding:host_id": "h0"}})

    def count():
        return len(lab.api.must("GET", f"/routers/{router}")["router"]["external_gateway_info"]["external_fixed_ips"])

    wait_for(lambda: count() > 1, 3)
    plans = []
    for _ in range(3):
        terraform("apply", check=True)
        plans.append(plan_of(terraform))
    return any(plans), f"the router lists {count()} addresses. The plan after each of three applies: {plans}"


def limited_vip():
    """C3: a policy of 1 Mbit/s on a VIP's port is refused, or holds. The control puts it on the member's port."""
    site = Site()
    network = site.network(OWNER, "10.7.1.0/24", site.edge)
    client, member, balancer = site.guest(network, "h0"), site.guest(network, "h1"), site.balancer(network)
    serve(member.ns, "member", 8080)
    site.listen(OWNER, balancer, "TCP", 80, [member.ip], 8080)
    policy = site.policy("bandwidth_limit", max_kbps=1000)
    site.api.must("POST", f"/qos/policies/{policy}/bandwidth_limit_rules", {"bandwidth_limit_rule": {"max_kbps": 1000, "direction": "ingress"}})
    reply = site.api.call("PUT", f"/ports/{member.port if rig.CONTROL else balancer['vip_port_id']}", {"port": {"qos_policy_id": policy}})
    site.applied()
    if not (got := download(client.ns, balancer["vip"], 80, 30_000_000, 3)):
        raise Incomplete("the load balancer carries nothing")
    return reply.ok and got > 1_000_000, f"the policy got {reply.status}, and {got} bytes came within 3 s, where it allows 375000"


def balancer_quota():
    """C5: Terraform sets a project's quota of load balancers. The control sets that of networks."""
    kind = ("openstack_networking_quota_v2", "network") if rig.CONTROL else ("openstack_lb_quota_v2", "loadbalancer")
    terraform = Lab(hosts=1).terraform("admin", QUOTA % kind)
    done = terraform("apply")
    fault = re.findall(r"Error: .*", done.stdout)[0][:230] if done.returncode else plan_of(terraform)
    return fault, fault or "applied, and the plan is empty"


def free_addresses():
    """C6: the CLI's list of IPv4 availability shows that a dual-stack network is full. The control has no IPv6."""
    lab = Lab(hosts=1)
    network = lab.network(OWNER, "10.7.1.0/29")
    if not rig.CONTROL:
        lab.network(OWNER, "fd00:7::/64", network=network.id, ipv6_address_mode="slaac")
    statuses = [lab.api.insist("POST", "/ports", {"port": {"network_id": network.id}}, OWNER).status for _ in range(6)]
    text = lab.run("admin", f"openstack ip availability list --ip-version 4 --project {OWNER} -f json", check=True).stdout
    [row] = json.JSONDecoder().raw_decode(text[text.index("[\n"):])[0]
    counts = row["Used IPs"], row["Total IPs"]
    return counts != (5, 5), f"six new ports got {statuses}. The list says that {counts[0]} of {counts[1]} IPv4 addresses are used"


def bare_address():
    """C7: Terraform's rule for one IPv6 address, without a length. The control names an IPv4 one."""
    terraform = Lab(hosts=1).terraform(OWNER, RULE % (("IPv4", "192.0.2.7") if rig.CONTROL else ("IPv6", "2001:db8::7")))
    terraform("apply", check=True)
    plan = plan_of(terraform)
    return plan, f"the plan after the apply: {plan or 'empty'}"


def spelled_filter():
    """C8: a port is found by the IPv6 address that it was made with. The control spells that in the shortest way."""
    lab, address = Lab(hosts=1), "fd00:7::10" if rig.CONTROL else "fd00:7:0:0::10"
    network = lab.network(OWNER, "fd00:7::/64")
    lab.run(OWNER, f"openstack port create wanted --network {network.id} --fixed-ip ip-address={address}", check=True)
    found = lab.run(OWNER, f"openstack port list --fixed-ip ip-address={address} -f value -c Name", check=True).stdout.split()
    return "wanted" not in found, f"the list for {address} has {found}"


play(grown_router, limited_vip, balancer_quota, free_addresses, bare_address, spelled_filter)
