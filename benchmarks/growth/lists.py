"""Times the lists that Nova and Horizon ask for, and a page and a write beside a list that takes seconds."""

import statistics
import threading
import time
from collections.abc import Callable

from cluster import Client, Cluster
from tenants import Grown

TARGET_MS = 10


def queries(api: Client, grown: Grown) -> list[str]:
    large, small = grown.tenants[0], grown.tenants[100]
    port = api.must("GET", f"ports/{large.port}")["port"]
    ip, network = port["fixed_ips"][0]["ip_address"], port["network_id"]
    orders = ["id", "name", "created_at&sort_dir=desc", "name&sort_key=id"]
    return [
        f"ports?device_id={port['device_id']}&tenant_id={large.project}",
        f"ports?device_id={port['device_id']}",
        "ports?binding:host_id=h-7",
        f"ports?mac_address={port['mac_address']}",
        f"ports?fixed_ips=ip_address%3D{ip}&network_id={network}",
        "ports?fixed_ips=ip_address_substr%3D10.1.77.1&fields=device_id",
        f"ports?network_id={grown.shared_network}&device_owner=network:dhcp",
        f"floatingips?fixed_ip_address={ip}&port_id={large.port}",
        "floatingips?floating_ip_address=100.64.0.77",
        f"subnets?network_id={network}",
        f"networks?id={network}",
        "networks?shared=True",
        "networks?router:external=True",
        "networks?limit=21&sort_key=id&sort_dir=asc",
        f"security-groups?tenant_id={large.project}&fields=id&fields=name",
        f"ports?tenant_id={small.project}",
        f"ports?tenant_id={large.project}&limit=100",
        f"ports?tenant_id={large.project}&limit=100&sort_key=created_at&sort_dir=desc",
        "ports?limit=100",
        *(f"ports?limit=100&sort_key={order}" for order in orders),
    ]


def times_ms(call: Callable[[], object], most: int = 9) -> list[float]:
    """It stops early after 3 s."""
    took: list[float] = []
    while len(took) < most and sum(took) < 3000:
        began = time.monotonic()
        call()
        took.append((time.monotonic() - began) * 1000)
    return took


def get(api: Client, path: str) -> Callable[[], object]:
    def call() -> None:
        status, text = api.call("GET", path)
        if status != 200:
            raise RuntimeError(f"{path}: {status} {text[:400].decode()}")

    return call


def run(cluster: Cluster) -> bool:
    admin, grown, manifest = cluster.client(), Grown.load(cluster), cluster.manifest()
    member = Client(manifest["api"][0].removeprefix("http://"), manifest["tokens"]["demo"])
    medians = []
    print("median and slowest ms, for an admin and for a member of a small project")
    for path in queries(admin, grown):
        both = [times_ms(get(api, path)) for api in (admin, member)]
        medians += [statistics.median(it) for it in both]
        print(*(f"{statistics.median(it):8.1f} {max(it):8.1f}" for it in both), path[:100])

    path = f"ports/{grown.tenants[0].port}"
    others = {
        "a page": get(admin, "ports?limit=100"),
        "a write": lambda: admin.must("PUT", path, {"port": {"description": str(time.time())}}),
    }
    for name, call in others.items():
        alone = times_ms(call, 50)
        long = threading.Thread(target=get(cluster.client(), "ports?status=ERROR"))
        long.start()
        beside = times_ms(call, 50)
        long.join()
        figures = [f"{statistics.median(it):.1f} ms, at most {max(it):.1f}" for it in (alone, beside)]
        print(f"{name}: {figures[0]}; beside a scan of all ports: {figures[1]}")
    return max(medians) <= TARGET_MS
