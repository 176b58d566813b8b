#!/usr/bin/env python3
"""A load balancer's member names its subnet, which is on a provider network with a physical router.

In the control that subnet is on an overlay network, behind the VIP's router.
"""


from rig.networks import FLAT, Lab, open_socket, rig, sh, socket, wait_for


def case():
    lab = Lab(cable=True, hosts=2)
    client, network = (
        lab.vm("red", lab.red.networks[0], "h0"),
        lab.network("red", "10.8.0.0/24", **{} if rig.CONTROL else FLAT),
    )
    if rig.CONTROL:
        lab.api.must("PUT", f"/routers/{lab.red.router}/add_router_interface", {"subnet_id": lab.subnet}, "red")
    else:
        lab.machine("router", "10.8.0.1")
    member = lab.vm("red", network, "h1")
    sh("ping -c 1 -w 10 10.8.0.1", member.ns)
    server = open_socket(member.ns, socket.SOCK_STREAM)
    server.bind(("", 80))
    server.listen(50)
    members = [{"address": member.ip, "protocol_port": 80, "subnet_id": lab.subnet}]
    pool = {"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN", "members": members}
    tree = {
        "vip_network_id": lab.red.networks[0],
        "listeners": [{"protocol": "TCP", "protocol_port": 80, "default_pool": pool}],
    }
    reply = lab.api.judged("POST", "/load-balancer/v2/lbaas/loadbalancers", {"loadbalancer": tree}, "red")
    if reply.status == 501:
        return False, f"refused: {reply.body}"

    def connects():
        with open_socket(client.ns, socket.SOCK_STREAM) as sock:
            sock.settimeout(2)
            return sock.connect_ex((reply.body["loadbalancer"]["vip_address"], 80)) == 0

    works = wait_for(connects, 12)
    status = reply.body["loadbalancer"]["operating_status"]
    return (
        not works,
        f"the request got {reply.status} and {status}, and a client {'connects' if works else 'never connects'}",
    )


rig.main(case)
