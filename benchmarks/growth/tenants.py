"""Fills a cluster through its API, to a multiple of Corvale's size.

Each multiple has 4,000 hosts, 3,000 tenants, and 90,000 VMs: 15% in one tenant, and the rest by Zipf's law. Another
10,000 VMs of 500 projects are on one shared network. A tenant has a router with NAT, a /24 for each 30 VMs, three groups,
20 rules of its own, and a floating IP for a tenth of its VMs.
"""

import json
import multiprocessing
import random
import uuid
from dataclasses import asdict, dataclass

from cluster import Client, Cluster, Json

CALLERS, VMS_PER_NETWORK = 24, 30


@dataclass
class Tenant:
    project: str
    router: str
    groups: list[str]
    networks: list[str]
    port: str


@dataclass
class Grown:
    """What was made. Host N is named `h-N`."""

    hosts: int
    ports: int
    shared_network: str
    # The largest first.
    tenants: list[Tenant]

    @staticmethod
    def load(cluster: Cluster) -> "Grown":
        saved = json.loads((cluster.folder / "grown.json").read_text())
        return Grown(**saved | {"tenants": [Tenant(**it) for it in saved["tenants"]]})


def vm(project: str, network: str, host: str) -> Json:
    device = {"device_id": str(uuid.uuid4()), "device_owner": "compute:nova"}
    return device | {"project_id": project, "network_id": network, "binding:host_id": host}


def make_groups(api: Client, project: str) -> list[str]:
    own: Json = {"project_id": project}
    groups = api.create("security-group", [own | {"name": name} for name in ("web", "db")])
    rules = [
        own
        | {"security_group_id": group, "direction": "ingress", "protocol": "tcp"}
        | {"port_range_min": 1000 + n, "port_range_max": 1000 + n}
        | ({"remote_group_id": groups[0]} if n < 3 else {"remote_ip_prefix": "10.0.0.0/8"})
        for group in groups
        for n in range(10)
    ]
    api.create("security-group-rule", rules)
    [default] = api.must("GET", f"security-groups?fields=id&name=default&project_id={project}")["security_groups"]
    return [default["id"], *groups]


def make_tenant(cluster: Cluster, rank: int, vms: int, guests: int, hosts: int, shared: str) -> Tenant:
    api, project, public = cluster.client(), f"{rank:032x}", cluster.manifest()["public_network"]
    own: Json = {"project_id": project}
    [router] = api.create("router", [own | {"external_gateway_info": {"network_id": public}}])
    groups, networks = make_groups(api, project), api.create("network", [own] * (1 + vms // VMS_PER_NETWORK))
    subnets = [{"network_id": it, "cidr": f"10.{n >> 8}.{n & 255}.0/24"} for n, it in enumerate(networks)]
    for subnet in api.create("subnet", [own | it | {"ip_version": 4} for it in subnets]):
        api.must("PUT", f"routers/{router}/add_router_interface", {"subnet_id": subnet})
    # In no order, as a scheduler places them. The largest tenant is on every host, the real one too.
    draw = random.Random(rank)
    places = [f"h-{n % hosts}" for n in draw.sample(range(max(vms, hosts)), vms)]
    if rank == 0:
        places[0] = "host-0"
    ports = [vm(project, networks[n // VMS_PER_NETWORK], host) for n, host in enumerate(places)]
    ids = api.create("port", [it | {"security_groups": [groups[0], draw.choice(groups[1:])]} for it in ports])
    api.create("floatingip", [own | {"floating_network_id": public, "port_id": it} for it in ids[5::10]])
    api.create("port", [vm(project, shared, f"h-{draw.randrange(hosts)}") for _ in range(guests)])
    return Tenant(project, router, groups, networks, ids[0])


def grow(cluster: Cluster, times: float) -> Grown:
    api, hosts, count = cluster.client(), int(4000 * times), int(3000 * times)
    public, own = cluster.manifest()["public_network"], {"project_id": "shared"}
    api.create("subnet", [{"network_id": public, "cidr": "100.64.0.0/14", "ip_version": 4, "enable_dhcp": False}])
    [shared] = api.create("network", [{"shared": True, **own}])
    api.create("subnet", [{"network_id": shared, "cidr": "172.16.0.0/13", "ip_version": 4, **own}])
    fleet = [{"name": f"h-{n}", "tunnel": f"127.1.{n // 250}.{n % 250 + 1}:6081", "role": "host"} for n in range(hosts)]
    for at in range(0, hosts, 500):
        api.must("POST", "/meshgate/v1/hosts", {"hosts": fleet[at : at + 500]})
    harmonic = sum(1 / rank for rank in range(2, count + 1))
    sizes = [int(13_500 * times)] + [max(1, round(76_500 * times / harmonic / rank)) for rank in range(2, count + 1)]
    jobs = [(cluster, rank, vms, 20 if rank % 6 == 1 else 0, hosts, shared) for rank, vms in enumerate(sizes)]
    with multiprocessing.Pool(CALLERS) as pool:
        grown = Grown(hosts, sum(it[2] + it[3] for it in jobs), shared, pool.starmap(make_tenant, jobs, 1))
    (cluster.folder / "grown.json").write_text(json.dumps(asdict(grown)))
    return grown
