"""The API load. Each function is one caller, which goes on until `world.stop` is set."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from layout import HOSTS
from record import Listing, Move

from . import tenants

FLOATING_ADDRESSES = [f"198.19.200.{n}" for n in (1, 2, 3)]
FIRST_RULE_PORT = 10000
RULE_LIFE = 4.5  # Longer than the 3 s in which it must take effect.
PORTS_KEPT = 60
ARRIVALS_AT_ONCE = 40


def churn_ports(world, client, random, tenant, writer):
    """Creates and deletes ports with unique names, and reads each back from any server."""
    alive = []
    for n in itertools.count():
        if world.stop.wait(0.04):
            return
        write = random.choice([client.once, client.settle])
        if len(alive) > PORTS_KEPT and random.random() < 0.8:
            name, port = alive.pop(random.randrange(len(alive)))
            write("delete", name, "DELETE", f"ports/{port}")
        else:
            name = f"{tenant.name}-{writer}-{n}"
            fields = {"name": name, "network_id": tenant.spare_network}
            fields["binding:host_id"] = random.choice(tenant.vms).host
            answer = write("create", name, "POST", "ports", {"port": fields})
            if answer.status != 201:
                continue
            port = answer.body["port"]["id"]
            alive.append((name, port))
        client.once("read", name, "GET", f"ports/{port}")


def keep_arriving(world, client, _random, tenant):
    """Calls that do not wait for each other. In an outage, all other callers are soon stuck."""
    with ThreadPoolExecutor(ARRIVALS_AT_ONCE) as pool:
        for n in itertools.count():
            if world.stop.wait(0.4):
                return
            name = f"{tenant.name}-arrival-{n}"
            body = {"port": {"name": name, "network_id": tenant.spare_network}}
            pool.submit(client.once, "create", name, "POST", "ports", body)
            pool.submit(client.once, "look", None, "GET", f"networks/{tenant.spare_network}")


def list_ports(client, recorder, tenant):
    path = f"/v2.0/ports?network_id={tenant.spare_network}&fields=name"
    for server in client.servers:
        ports = client.request(server, "GET", path).body["ports"]
        recorder.add(Listing(tenant.name, server.name, [port["name"] for port in ports]))


def move_vms(world, client, random, tenant, recorder):
    """Migrates as Nova does, or by setting the host alone."""
    movers = [vm for vm in tenant.vms if vm.part == "mover"]
    while not world.stop.wait(random.uniform(0.2, 1.5)):
        vm = random.choice(movers)
        source = world.host_of(vm)
        target = random.choice([h for n in range(HOSTS) if (h := f"host-{n}") != source])
        path, live = f"ports/{vm.port}", random.random() < 0.7
        if live:
            client.must(
                "prepare", vm.name, "POST", f"{path}/bindings", {"binding": {"host": target}}
            )
            time.sleep(random.uniform(0, 0.5))
        start = time.time()
        if live:
            client.must("move", vm.name, "PUT", f"{path}/bindings/{target}/activate")
        else:
            client.must("move", vm.name, "PUT", path, {"port": {"binding:host_id": target}})
        world.place(vm, target)
        recorder.add(Move(vm.name, source, target, start, time.time()))
        if live:
            client.must("tidy", vm.name, "DELETE", f"{path}/bindings/{source}")


def edit_rules(world, client, _random, tenant):
    """Opens one UDP port after another, each once, while the VMs knock at them."""
    for port in itertools.count(FIRST_RULE_PORT):
        world.rule_ports[tenant.number] = port
        rule = tenants.allow(client, tenant.group, "udp", port, "allow")
        if world.stop.wait(RULE_LIFE):
            return
        client.must("forbid", port, "DELETE", f"security-group-rules/{rule}")


def pass_address_round(world, clients, random, address):
    """Gives one floating IP to tenant after tenant, as soon as the API allows."""
    owner = None
    while not world.stop.wait(0.1):
        tenant = random.choice([t for t in world.tenants if t is not owner])
        fields = {
            "project_id": tenant.name,
            "floating_network_id": world.cluster.public_network,
            "floating_ip_address": address,
            "port_id": next(vm.port for vm in tenant.vms if vm.part == "front"),
        }
        client = clients[tenant.number]
        answer = client.settle("claim", address, "POST", "floatingips", {"floatingip": fields})
        if answer.status == 201:
            owner = tenant
            time.sleep(random.uniform(0.3, 1.5))
            path = f"floatingips/{answer.body['floatingip']['id']}"
            client.must("release", address, "DELETE", path)
