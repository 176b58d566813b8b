"""Two projects that share networks with each other, and use what cluster.tf does not."""

from services import create, http


def fill(url, admin, red, blue):
    def put(token, path, body):
        reply = http.put(f"{url}/v2.0/{path}", json=body, headers={"X-Auth-Token": token})
        assert reply.ok, reply.text

    def make(user, kind, **fields):
        return create(url, user["token"], kind, fields)

    def vm(user, name, network, host, address, **more):
        place = {"project_id": user["project"], "network_id": network, "fixed_ips": [{"ip_address": address}]}
        port = create(url, admin, "port", place | more | {"name": name})
        novas = {"binding:host_id": host, "device_owner": "compute:nova", "device_id": port[:-12] + "0" * 12}
        put(admin, f"ports/{port}", {"port": novas | {"dns_name": name}})
        return port

    public = http.get(f"{url}/v2.0/networks?name=public", headers={"X-Auth-Token": admin}).json()["networks"][0]["id"]
    networks = {}
    for name, user, other, prefix in [("red", red, blue, "10.1.0"), ("blue", blue, red, "10.2.0")]:
        network = networks[name] = make(user, "network", name=name)
        subnet = make(user, "subnet", name=name, network_id=network, ip_version=4, cidr=f"{prefix}.0/24")
        router = make(user, "router", name=name, external_gateway_info={"network_id": public})
        put(user["token"], f"routers/{router}/add_router_interface", {"subnet_id": subnet})
        share = {"object_type": "network", "action": "access_as_shared", "target_tenant": other["project"]}
        make(user, "rbac_policy", object_id=network, **share)
    slaac = {"ipv6_ra_mode": "slaac", "ipv6_address_mode": "slaac"}
    subnet = make(blue, "subnet", name="blue6", network_id=networks["blue"], ip_version=6, cidr="fd00:2::/64", **slaac)
    put(blue["token"], f"routers/{router}/add_router_interface", {"subnet_id": subnet})

    web = make(red, "security_group", name="web")
    https = {"protocol": "tcp", "port_range_min": 443, "port_range_max": 443, "description": "https"}
    make(red, "security_group_rule", security_group_id=web, direction="ingress", **https)
    first = vm(red, "red-0", networks["red"], "host-0", "10.1.0.10")
    vm(red, "red-1", networks["red"], "host-1", "10.1.0.11")
    abroad = vm(red, "red-abroad", networks["blue"], "host-0", "10.2.0.20", security_groups=[web])
    vm(blue, "blue-0", networks["blue"], "host-1", "10.2.0.10")
    vm(blue, "blue-abroad", networks["red"], "host-1", "10.1.0.20")

    make(red, "floatingip", description="abroad", floating_network_id=public, port_id=abroad)
    forwarding = make(red, "floatingip", description="forwarding", floating_network_id=public)
    target = {"internal_port_id": first, "internal_ip_address": "10.1.0.10", "protocol": "tcp"}
    for ports in [
        {"external_port": 2222, "internal_port": 22},
        {"external_port_range": "8000:8009", "internal_port_range": "80:89"},
    ]:
        path = f"{url}/v2.0/floatingips/{forwarding}/port_forwardings"
        reply = http.post(path, json={"port_forwarding": target | ports}, headers={"X-Auth-Token": red["token"]})
        assert reply.ok, reply.text
    dhcp = {"network_id": networks["red"], "project_id": red["project"], "device_owner": "network:dhcp"}
    create(url, admin, "port", dhcp)
    put(admin, f"quotas/{red['project']}", {"quota": {"port": 77}})
