"""Load balancers, with python-octaviaclient, openstacksdk and gophercloud."""

import pathlib
import subprocess

from conftest import BIN
from test_cli import column, run  # noqa: F401


def test_the_command_line_builds_edits_and_deletes_a_balancer(run):  # noqa: F811
    run("network create web")
    run("subnet create web --network web --subnet-range 10.0.0.0/24")
    assert run("loadbalancer create --name site --vip-subnet-id web --wait")["provider"] == "amphora"
    run("loadbalancer listener create site --name http --protocol HTTP --protocol-port 80 --wait")
    run("loadbalancer pool create --name p --listener http --protocol HTTP --lb-algorithm ROUND_ROBIN")
    run("loadbalancer member create p --name m --address 10.0.0.20 --protocol-port 8080 --wait")
    run("loadbalancer healthmonitor create p --type HTTP --delay 5 --timeout 3 --max-retries 1")
    run("loadbalancer member set p m --weight 7 --tag red")
    members = run("loadbalancer member list p --tags red")
    assert [(it["weight"], it["operating_status"]) for it in members] == [(7, "ERROR")]
    run("loadbalancer member unset p m --weight")
    assert run("loadbalancer member show p m")["weight"] == 1
    assert column(run("loadbalancer listener list --loadbalancer site"), "name") == ["http"]
    assert "ovn" in column(run("loadbalancer provider list"), "name")
    assert run("loadbalancer quota defaults show")["member"] == 20000
    run("loadbalancer listener set http --insert-headers X-Forwarded-For=true", fails="meshgate proxies")
    run("loadbalancer listener set http --connection-limit 100")
    assert run("loadbalancer listener show http")["connection_limit"] == 100
    run("loadbalancer listener unset http --connection-limit")
    assert run("loadbalancer listener show http")["connection_limit"] == -1
    assert run("loadbalancer stats show site") == run("loadbalancer listener stats show http")
    run("loadbalancer delete site", fails="with children")
    run("loadbalancer delete site --cascade --wait")
    assert run("loadbalancer list") == []


def test_the_command_line_makes_a_dual_stack_balancer(run):  # noqa: F811
    run("network create both")
    run("subnet create both --network both --subnet-range 10.0.0.0/24")
    six = run("subnet create both6 --network both --ip-version 6 --subnet-range fd00:6::/64")
    made = run("loadbalancer create --name dual --vip-subnet-id both --additional-vip subnet-id=both6 --wait")
    addresses = {it["subnet_id"]: it["ip_address"] for it in run(f"port show {made['vip_port_id']}")["fixed_ips"]}
    assert len(addresses) == 2
    assert addresses[six["id"]] in str(run("loadbalancer show dual")["additional_vips"])
    run("loadbalancer pool create --name p --loadbalancer dual --protocol TCP --lb-algorithm LEAST_CONNECTIONS")
    run("loadbalancer member create p --address fd00:6::20 --protocol-port 80 --subnet-id both6")
    assert column(run("loadbalancer member list p"), "address") == ["fd00:6::20"]
    run("loadbalancer delete dual --cascade --wait")
    assert run("port list --network both") == []


def test_the_cloud_controllers_calls_give_an_address_that_carries_traffic(cluster, demo, tmp_path):
    program, network = tmp_path / "controller", demo.network
    source = pathlib.Path(__file__).parent / "gophercloud"
    subprocess.run(["go", "build", "-buildvcs=false", "-o", program], cwd=source, check=True)
    own = network.create_network()
    subnet = network.create_subnet(network_id=own.id, cidr="10.0.0.0/24", ip_version=4)
    router = network.create_router(external_gateway_info={"network_id": cluster.public})
    network.add_interface_to_router(router, subnet.id)
    # As the controller does for amphora, the node port is open only to the subnet.
    group = network.create_security_group(name="nodes")
    rule = {"protocol": "tcp", "port_range_min": 30080, "port_range_max": 30080}
    network.create_security_group_rule(
        security_group_id=group.id, direction="ingress", remote_ip_prefix=subnet.cidr, **rule
    )
    node = network.create_port(network_id=own.id, security_group_ids=[group.id])
    cluster.call("admin", "PUT", f"ports/{node.id}", {"port": {"binding:host_id": "host-0"}})

    def controller(*words):
        environment = cluster.environment(OS_CLOUD="meshgate")
        return subprocess.check_output([program, *words], env=environment, text=True).strip()

    guest = [BIN / "meshgate", "guest", "--dir", cluster.folder]
    with subprocess.Popen([*guest, node.id, "--serve", "30080"], stdout=subprocess.PIPE) as server:
        try:
            assert b"is up" in server.stdout.readline()
            address = controller("ensure", subnet.id, cluster.public, "10.0.0.98")
            nodes = ["10.0.0.99", node.fixed_ips[0]["ip_address"]]
            assert controller("ensure", subnet.id, cluster.public, *nodes) == address
            subprocess.run([*guest, "203.0.113.9", "--call", f"{address}:80"], check=True)
        finally:
            server.terminate()
    (balancer,) = demo.load_balancer.load_balancers()
    (listener,) = demo.load_balancer.listeners(load_balancer_id=balancer.id)
    assert [it.address for it in demo.load_balancer.members(listener.default_pool_id)] == nodes
    assert demo.load_balancer.get_listener_statistics(listener.id).total_connections == 1
    controller("delete")
    assert list(demo.load_balancer.load_balancers()) == list(network.ips()) == []
