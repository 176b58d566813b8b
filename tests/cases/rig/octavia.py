"""A cloud that takes web proxies, and a stand-in for Octavia that has one web load balancer."""

import rig
from rig import imports

import webs

USUAL = {"admin_state_up": True, "description": "", "name": "", "tags": [], "operating_status": "ONLINE", "provisioning_status": "ACTIVE"}
PUBLIC = "198.18.0.10"


class Cloud(rig.Cloud):
    def build(self):
        webs.give_flags(self, self.hosts)
        super().build()


class Source:
    """Its listener on port 80 sends to the pool `pages`, and `office` is for policies."""

    def __init__(self, has_public_vip=False):
        rig.Cloud = Cloud
        self.lab = lab = imports.Lab(flags={"api": f"--barbican-url {webs.BARBICAN}"})
        self.web = webs.Supervisors(lab.cloud, lab.cloud.hosts)
        self.neutron = neutron = imports.Neutron(lab)
        self.subnet = neutron.subnet("red", "172.20.1", neutron.router("red", "198.18.0.5"))
        self.group = neutron.group("red")
        self.servers = {name: neutron.port(self.subnet, number, self.group, "h0") for name, number in (("pages", 10), ("office", 11))}
        if has_public_vip:
            fixed = [{"subnet_id": neutron.pool["id"], "ip_address": PUBLIC}]
            vip = neutron.add("ports", "red", network_id=neutron.public["id"], mac_address="fa:16:3e:78:00:01", fixed_ips=fixed, security_groups=[])
        else:
            vip = neutron.port(self.subnet, 50)
            neutron.floating(vip, PUBLIC)
        [fixed] = vip["fixed_ips"]
        place = {"vip_port_id": vip["id"], "vip_subnet_id": fixed["subnet_id"], "vip_network_id": vip["network_id"], "vip_address": fixed["ip_address"]}
        self.balancer = self.add("loadbalancers", provider="amphora", **place)["id"]
        vip |= {"name": f"octavia-lb-{self.balancer}", "device_id": f"lb-{self.balancer}", "device_owner": "Octavia", "admin_state_up": False}
        self.pools = {name: self.pool(name) for name in self.servers}
        self.listener = self.add(
            "listeners",
            protocol="HTTP",
            protocol_port=80,
            loadbalancers=[{"id": self.balancer}],
            default_pool_id=self.pools["pages"]["id"],
            insert_headers={"X-Forwarded-For": "true"},
            l7policies=[],
        )

    def add(self, path, **attributes):
        return self.neutron.add(f"lbaas/{path}", "red", **USUAL | attributes)

    def pool(self, name):
        pool = self.add("pools", name=name, protocol="HTTP", lb_algorithm="ROUND_ROBIN", loadbalancers=[{"id": self.balancer}])
        address = self.servers[name]["fixed_ips"][0]["ip_address"]
        member = self.add(f"pools/{pool['id']}/members", address=address, protocol_port=8080, subnet_id=self.subnet["id"], weight=1, backup=False)
        pool["members"] = [{"id": member["id"]}]
        return pool

    def policy(self, action, *rules, **more):
        targets = {"redirect_pool_id": None, "redirect_url": None, "redirect_prefix": None, "redirect_http_code": None}
        position = len(self.listener["l7policies"]) + 1
        policy = self.add("l7policies", listener_id=self.listener["id"], action=action, rules=[], position=position, **targets | more)
        self.listener["l7policies"].append({"id": policy["id"]})
        for given in rules:
            rule = self.add(f"l7policies/{policy['id']}/rules", **{"type": "PATH", "compare_type": "STARTS_WITH", "key": None, "invert": False} | given)
            del rule["name"], rule["description"]
            policy["rules"].append({"id": rule["id"]})

    def boot(self):
        for name, port in self.servers.items():
            webs.mirror(self.lab.guest(port, "h0").ns, name)
        self.lab.applied()
        webs.await_active(self.lab.api, self.balancer)

    def get(self, path):
        """The name of the member that answers, or the status."""
        answer = webs.Browser("outside", PUBLIC, limit=60).get(path)
        return answer.body.splitlines()[0].split()[-1] if answer.status == 200 else answer.status
