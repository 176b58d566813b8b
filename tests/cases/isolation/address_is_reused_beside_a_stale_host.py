#!/usr/bin/env python3
"""An address goes to another project while h0, which hears no relay, still delivers it. The controls cut nothing.

balancer  it was a load balancer's VIP.
later     its network is shared only after the port's deletion.
restored  a restore has erased the port, and the sharing too.
wiped     the same in a wiped store. The owner asks for that address, until it gets it or h0 is retired.
"""
import time

from rig.networks import ARGUMENTS, PORT, Lab, Post, rig, wait_for


def cut(lab):
    if not rig.CONTROL:
        lab.cloud.deafen("h0", lab.cloud.relays)


def share(lab, network, project):
    policy = {"object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": project}
    lab.api.must("POST", "/rbac-policies", {"rbac_policy": policy}, "blue")


def verdict(post, sender, former, heir):
    time.sleep(1)
    post.join(heir)
    tally = post.tally(sender, heir.ip, 30, source=sender.ip)
    return any(former.name in it for it in tally), f"{heir.name} got {heir.ip}, and {sender.name}'s 30 datagrams for it reached {tally}"


def balancer():
    lab = Lab(hosts=2)
    network = lab.network("blue", "10.7.0.0/24", shared=True)
    client, member = lab.vm("blue", network, "h0"), lab.vm("red", network, "h0")
    pool = {"protocol": "UDP", "lb_algorithm": "ROUND_ROBIN", "members": [{"address": member.ip, "protocol_port": PORT}]}
    tree = {"vip_subnet_id": lab.subnet, "listeners": [{"protocol": "UDP", "protocol_port": PORT, "default_pool": pool}]}
    path = "/load-balancer/v2/lbaas/loadbalancers"
    made = lab.api.must("POST", path, {"loadbalancer": tree}, "red")["loadbalancer"]
    lab.settle()
    post = Post(client, member)
    post.require(client, made["vip_address"], member)
    cut(lab)
    lab.api.must("DELETE", f"{path}/{made['id']}?cascade=true", who="red")
    return verdict(post, client, member, lab.vm("green", network, "h1"))


def two_on_h0(lab, network, project):
    sender, former = lab.vm("blue", network, "h0"), lab.vm(project, network, "h0")
    lab.settle()
    post = Post(sender, former)
    post.require(sender, former.ip, former)
    return post, sender, former


def later():
    lab = Lab(hosts=2)
    network = lab.network("blue", "10.7.0.0/24")
    post, sender, former = two_on_h0(lab, network, "blue")
    cut(lab)
    lab.api.must("DELETE", f"/ports/{former.port}", who="blue")
    share(lab, network, "green")
    return verdict(post, sender, former, lab.vm("green", network, "h1"))


def restored():
    lab = Lab(hosts=2)
    network = lab.network("blue", "10.7.0.0/24")
    sender = lab.vm("blue", network, "h0")
    lab.cloud.backup()
    share(lab, network, "red")
    former = lab.vm("red", network, "h0")
    lab.settle()
    post = Post(sender, former)
    post.require(sender, former.ip, former)
    cut(lab)
    lab.cloud.restore(1000)
    time.sleep(3)
    return verdict(post, sender, former, lab.vm("blue", network, "h1"))


def wiped():
    lab = Lab(hosts=2)
    cloud, network = lab.cloud, lab.network("blue", "10.7.0.0/24")
    cloud.backup()
    share(lab, network, "red")
    post, sender, former = two_on_h0(lab, network, "red")
    cut(lab)
    lab.restore_into_wiped_store()
    port = {"port": {"network_id": network, "fixed_ips": [{"ip_address": former.ip}]}}
    made = lab.api.insist("POST", "/ports", port, "blue")
    if made.ok:
        lab.api.must("DELETE", f"/ports/{made.body['port']['id']}", who="blue")
        return verdict(post, sender, former, lab.vm("blue", network, "h1", ip=former.ip))
    is_named = "h0 may serve ports" in cloud.command("status", check=False).stdout
    lab.vm("blue", lab.network("blue", "10.8.0.0/24"), "h1")
    cloud.stop("h0")
    cloud.retire("h0", "--force")
    is_freed = wait_for(lambda: lab.api.call("POST", "/ports", port, "blue").ok, 10)
    return rig.CONTROL or not (is_named and is_freed), f"{made.status}; status names h0: {is_named}; its retirement frees the address: {is_freed}"


rig.main(globals()[ARGUMENTS[0]])
