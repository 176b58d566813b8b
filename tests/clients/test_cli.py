"""The `openstack` command, as a user types it."""

import json
import pathlib
import shlex
import subprocess
import sys

import pytest


@pytest.fixture
def run(cluster, demo):
    """Runs a command. With `fails`, it must fail and say those words."""

    def run(line, cloud="meshgate", fails=None):
        words = shlex.split(line)
        prints = {"create", "list", "show"} & set(words)
        command = [pathlib.Path(sys.executable).with_name("openstack"), *words]
        command += ["-f", "json"] if prints else []
        environment = cluster.environment(OS_CLOUD=cloud)
        done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        if fails:
            assert done.returncode != 0 and fails in done.stderr, done.stderr
            return None
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout) if prints else None

    return run


def column(rows, name):
    return [row[name] for row in rows]


def test_networks_subnets_and_ports(run):
    run("network create web --mtu 1300 --tag red --description front")
    run("network set web --name www --tag blue --disable-port-security")
    run("network unset www --tag red")
    shown = run("network show www")
    assert (shown["mtu"], shown["tags"], shown["port_security_enabled"]) == (1300, ["blue"], False)
    assert column(run("network list --tags blue --long"), "Name") == ["www"]
    assert column(run("network list --external"), "Name") == ["public"]
    run("network show www", cloud="meshgate-other", fails="No Network found")

    run(
        "subnet create s --network www --subnet-range 10.0.0.0/24 --dns-nameserver 9.9.9.9"
        " --allocation-pool start=10.0.0.10,end=10.0.0.99"
    )
    run("subnet set s --no-dhcp --host-route destination=10.9.0.0/16,gateway=10.0.0.9")
    run("subnet unset s --dns-nameserver 9.9.9.9")
    shown = run("subnet show s")
    assert (shown["enable_dhcp"], shown["dns_nameservers"], len(shown["host_routes"])) == (
        False,
        [],
        1,
    )
    assert column(run("subnet list --network www --long"), "Subnet") == ["10.0.0.0/24"]
    run("subnet create six --network www --ip-version 6 --subnet-range fd00::/64 --ipv6-address-mode slaac")
    run("subnet delete six")

    run(
        "port create vm --network www --enable-port-security --tag db --mac-address 02:00:00:00:00:01"
        " --fixed-ip subnet=s,ip-address=10.0.0.5 --extra-dhcp-option name=mtu,value=1200"
    )
    run("port set vm --allowed-address ip-address=10.0.1.0/24 --fixed-ip subnet=s --device vm-1")
    run("port unset vm --fixed-ip subnet=s,ip-address=10.0.0.5")
    run("port set vm --host host-1", fails="admin")
    run("port set vm --host host-1", cloud="meshgate-admin")
    shown = run("port show vm", cloud="meshgate-admin")
    assert column(shown["fixed_ips"], "ip_address") == ["10.0.0.10"]
    assert (shown["binding_host_id"], shown["tags"]) == ("host-1", ["db"])
    assert column(run("port list --fixed-ip ip-address=10.0.0.10 --long"), "Name") == ["vm"]
    assert column(
        run("port list --host host-1 --project demo", cloud="meshgate-admin"), "Name"
    ) == ["vm"]
    run("port unset vm --host", cloud="meshgate-admin")

    run("network delete www", fails="still in use")
    for line in ("port delete vm", "subnet delete s", "network delete www"):
        run(line)


def test_routers_and_floating_ips(run):
    run("network create n")
    run("subnet create s --network n --subnet-range 10.0.0.0/24")
    port = run("port create vm --network n")["id"]
    run("router create r --external-gateway public --tag edge")
    run("router add subnet r s")
    run("router add route r --route destination=10.8.0.0/16,gateway=10.0.0.8")
    run("router set r --route destination=10.9.0.0/16,gateway=10.0.0.9")
    run("router remove route r --route destination=10.8.0.0/16,gateway=10.0.0.8")
    run("router set r --external-gateway public --disable-snat")
    shown = run("router show r")
    assert column(shown["routes"], "nexthop") == ["10.0.0.9"]
    assert column(shown["interfaces_info"], "ip_address") == ["10.0.0.1"]
    assert shown["external_gateway_info"]["enable_snat"] is False
    assert column(run("router list --long --tags edge"), "Name") == ["r"]
    assert len(run("port list --router r")) == 1

    address = run("floating ip create public --tag www")["floating_ip_address"]
    run(f"floating ip set {address} --port vm --description front")
    assert run(f"floating ip show {address}")["port_id"] == port
    assert column(run("floating ip list --router r --long"), "Fixed IP Address") == ["10.0.0.2"]
    run(f"floating ip unset {address} --port")

    forwarding = "floating ip port forwarding"
    made = run(
        f"{forwarding} create {address} --port vm --internal-ip-address 10.0.0.2 --protocol tcp"
        " --internal-protocol-port 22 --external-protocol-port 2222"
    )["id"]
    run(f"{forwarding} set {address} {made} --external-protocol-port 2200:2209")
    assert run(f"{forwarding} show {address} {made}")["external_port_range"] == "2200:2209"
    assert column(run(f"{forwarding} list {address} --protocol tcp --port vm"), "ID") == [made]

    run(f"{forwarding} delete {address} {made}")
    run(f"floating ip delete {address}")
    run("router set r --no-route")
    run("router unset r --external-gateway")
    run("router remove subnet r s")
    run("router add port r vm")
    run("router remove port r vm")
    run("router delete r")


def test_subnet_pools(run):
    run("subnet pool create p --pool-prefix 10.0.0.0/16 --default-prefix-length 24")
    run("subnet pool set p --pool-prefix 10.1.0.0/16 --tag red")
    assert run("subnet pool show p")["prefixes"] == ["10.0.0.0/15"]
    run("network create n")
    assert run("subnet create s --network n --subnet-pool p")["cidr"] == "10.0.0.0/24"
    run("network delete n")
    assert column(run("subnet pool list --long"), "Name") == ["p"]
    run("subnet pool delete p")


def test_security_groups(run):
    run("security group create web --tag red")
    run("security group set web --name www --description front")
    rule = run(
        "security group rule create www --protocol tcp --dst-port 80:89 --remote-ip 10.0.0.0/8"
    )
    run("security group rule create www --protocol icmp --icmp-type 8 --remote-group default")
    run("security group rule create www --egress --protocol any --remote-ip 10.1.0.0/16")
    run("security group rule create www --ethertype IPv6 --protocol ipv6-icmp")
    assert len(run("default security group rule list")) == 4
    assert sorted(column(run("security group list"), "Name")) == ["default", "www"]
    assert len(run("security group show www")["rules"]) == 6
    assert column(run("security group rule list www --protocol tcp --ingress"), "Port Range") == [
        "80:89"
    ]
    assert run(f"security group rule show {rule['id']}")["remote_ip_prefix"] == "10.0.0.0/8"
    run(f"security group rule delete {rule['id']}")
    run("security group delete www")


def test_quotas_and_other_projects(run):
    run("quota set demo --networks 1", cloud="meshgate-admin")
    run("network create given --project demo", cloud="meshgate-admin")
    run("network create second", fails="Quota exceeded")
    usage = {row["Resource"]: row for row in run("quota show --network --usage")}
    assert (usage["networks"]["Limit"], usage["networks"]["In Use"]) == (1, 1)
    assert column(run("quota list --network", cloud="meshgate-admin"), "Networks") == [1]
    run("quota delete demo --network", cloud="meshgate-admin")
    run("network create second")
    assert "router" in column(run("extension list --network"), "Alias")
    run("project cleanup --auth-project --auto-approve")
    assert column(run("network list"), "Name") == ["public"]


def test_a_network_is_shared_with_one_project_and_taken_back(cluster, run):
    other = cluster.connect("meshgate-other").current_project_id
    run("network create common")
    run("subnet create common --network common --subnet-range 10.7.0.0/24")
    policy = run(f"network rbac create --type network --action access_as_shared --target-project {other} common")["id"]
    assert run("port create lodger --network common", cloud="meshgate-other")["project_id"] == other
    run("port create forged --network common --fixed-ip ip-address=10.7.0.9", cloud="meshgate-other", fails="owner")
    run(f"network rbac delete {policy}", fails=f"Project {other} uses it")
    run("port delete lodger", cloud="meshgate-other")
    run(f"network rbac delete {policy}")
    run("network show common", cloud="meshgate-other", fails="No Network found")


def test_qos_policies(run):
    def admin(line, **more):
        return run(f"network qos {line}", cloud="meshgate-admin", **more)

    policy = admin("policy create --share small")["id"]
    admin("rule create small --type bandwidth-limit --max-kbps 100000 --egress")
    rule = admin("rule create small --type bandwidth-limit --max-kbps 500000 --ingress")["id"]
    admin("rule create small --type dscp-marking --dscp-mark 26")
    admin(f"rule set small {rule} --max-kbps 200000")
    assert run(f"network qos rule show small {rule}")["max_kbps"] == 200000
    assert len(run("network qos rule list small")) == 3

    run("network create private")
    run("port create web --network private")
    run("port set --qos-policy small web")
    run("network set --qos-policy small private")
    shown = run("port show web")
    assert (shown["qos_policy_id"], shown["qos_network_policy_id"]) == (policy, policy)
    run("router create edge")
    run("router set --external-gateway public --qos-policy small edge")
    assert run("router show edge")["external_gateway_info"]["qos_policy_id"] == policy
    address = run("floating ip create public")["floating_ip_address"]
    run(f"floating ip set --qos-policy small {address}")
    assert run(f"floating ip show {address}")["qos_policy_id"] == policy
    admin("policy delete small", fails="409")
    run("router unset --qos-policy edge")
    run(f"floating ip unset --qos-policy {address}")
    run("port unset --qos-policy web")
    run("network set --no-qos-policy private")
    admin("policy delete small")


def test_address_groups_stateless_groups_and_private_vlans(run):
    run("security group create dns --stateless")
    assert run("security group show dns")["stateful"] is False
    run("address group create offices --address 192.0.2.0/24 --address 2001:db8::/48")
    run("security group rule create dns --protocol tcp --remote-address-group offices")
    run("address group unset offices --address 192.0.2.0/24")
    run("address group set offices --address 192.0.2.7")
    assert run("address group show offices")["addresses"] == ["192.0.2.7/32", "2001:db8::/48"]
    run("address group delete offices", fails="409")
    run("security group delete dns")
    run("address group delete offices")

    run("network create web")
    run("network set web --pvlan")
    run("port create vm --network web")
    run("port set vm --pvlan-type isolated")
    assert run("port show vm")["pvlan_type"] == "isolated"


def test_trunks(run):
    run("network create web")
    _, first, second = (
        run(f"port create --network web {name}")["id"] for name in ("parent", "first", "second")
    )
    subport = "--subport segmentation-type=vlan,segmentation-id"
    run(f"network trunk create --parent-port parent {subport}=5,port=first nic")
    run(f"network trunk set {subport}=5,port=second nic", fails="already in use")
    run(f"network trunk set {subport}=6,port=second nic")
    assert column(run("network subport list --trunk nic"), "Port") == [first, second]
    run("port delete first", fails="is currently a subport")
    run("network trunk unset --subport first nic")
    assert column(run("port show parent")["trunk_details"]["sub_ports"], "port_id") == [second]
    assert column(run("network trunk list --long"), "Status") == ["DOWN"]
    run("network trunk delete nic")
