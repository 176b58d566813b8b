#!/usr/bin/env python3
"""What iperf3 gets under the QoS limit of a router and of a floating IP, through two gateways.

Run it as root, after `make build`. All traffic stays in network namespaces of its own. Behind the router, three VMs on
two hosts run at once. Each line has the share of the limit that TCP's data got, and each VM's Mbit/s.

With --neighbours it measures what another tenant's VMs get on the hosts of a limited port that is busy.
"""

# rig.py has no annotations.
# mypy: allow-untyped-calls

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig import HERE, Rig, Tenant, until
from systems import OUTSIDE, Guest, Site, meshgate, new_policy, plug_port, start_agent


def rates(site: Site, guests: list[str], flags: str) -> list[float]:
    ports = {guest: 5201 + nth for nth, guest in enumerate(guests)}
    servers = [site.rig.spawn(["iperf3", "-s", "-1", "-p", str(it)], site.spaces["out"]) for it in ports.values()]
    until(lambda: all(f":{it}" in site.run("out", "ss -ltn") for it in ports.values()), "the servers listen")
    clients = [
        subprocess.Popen(
            site.rig.inside(site.spaces[guest]) + f"iperf3 -J -c {OUTSIDE}.{port % 100} -p {port} {flags}".split(),
            stdout=subprocess.PIPE,
        )
        for guest, port in ports.items()
    ]
    reports = [json.loads(it.communicate()[0]) for it in clients]
    received = [it["end"]["sum_received"]["bits_per_second"] / 1e6 for it in reports]
    for server in servers:
        server.wait()
    return received


def measure(site: Site, limits: list[int], seconds: int) -> None:
    rig, gateways = site.rig, [meshgate(site)[2], start_agent(site, "gw", 1)]
    site.run("gw", "ip link set outside1 up; ip route replace 198.18.0.0/15 nexthop dev outside nexthop dev outside1")
    until(lambda: all(it.figures()["healthy"] for it in gateways), "both gateways serve")
    [router], [floating] = (rig.api("GET", f"/v2.0/{it}")[it] for it in ("routers", "floatingips"))
    for kind, user, guests in [("router", router, ["a0", "b0", "f0"]), ("floatingip", floating, ["f0"])]:
        for limit in limits:
            policy = {"qos_policy_id": new_policy(rig, limit)}
            info = {"external_gateway_info": policy | {"network_id": rig.manifest["public_network"]}}
            rig.api("PUT", f"/v2.0/{kind}s/{user['id']}", {kind: info if kind == "router" else policy})
            rig.settle()
            for way, flag in [("out", ""), ("in", "-R")]:
                each = rates(site, guests, f"-O 2 -t {seconds} {flag}")
                print(f"{kind:10} {limit:5} {way:3} {sum(each) / limit:6.1%}", *(f"{it:.4g}" for it in each), flush=True)
    print("each gateway's CPU seconds:", *(round(it.cpu_seconds(), 1) for it in gateways))


def measure_neighbours(site: Site, limits: list[int], seconds: int) -> None:
    rig, agents = site.rig, meshgate(site)
    limited, peer = (next(it for it in site.guests if it.name == name) for name in ("a0", "b0"))
    [port] = rig.api("GET", f"/v2.0/ports?fixed_ips=ip_address={limited.address}")["ports"]
    other, near, far = Tenant(rig, "other"), Guest("near", "h1", 1, 0, ""), Guest("away", "h2", 1, 0, "")
    for guest, agent in (near, agents[0]), (far, agents[1]):
        site.spaces[guest.name] = rig.namespace(guest.name)
        plug_port(site, other, guest, agent)
    rig.spawn([rig.load, "echo", "5000"], site.spaces[far.name])
    for guest in far, peer:
        rig.spawn(["iperf3", "-s"], site.spaces[guest.name])
    loads = {
        "idle": (limited, "sleep 3600"),
        "TCP both ways": (limited, f"iperf3 -c {peer.address} --bidir -t 3600"),
        "flood out": (limited, f"{rig.load} flood {peer.address} 5002 udp"),
        "flood in": (peer, f"{rig.load} flood {limited.address} 5002 udp"),
    }
    for limit in limits:
        rig.api("PUT", f"/v2.0/ports/{port['id']}", {"port": {"qos_policy_id": new_policy(rig, limit)}})
        rig.settle()
        for name, (sender, command) in loads.items():
            before = agents[0].figures()["drops"].get("qos_limit", 0)
            load = rig.spawn(command.split(), site.spaces[sender.name])
            time.sleep(1)
            result = json.loads(site.run(near.name, f"{rig.load} probe {far.address} 5000 {seconds}"))
            tcp = json.loads(site.run(near.name, f"iperf3 -J -c {far.address} -t {seconds}"))["end"]
            result["tcp_mbit_s"] = round(tcp["sum_received"]["bits_per_second"] / 1e6)
            result["qos_limit"] = agents[0].figures()["drops"].get("qos_limit", 0) - before
            assert load.poll() is None, "the load ended early; see spawned.log"
            load.kill()
            print(f"{limit:5} {name:13}", result, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("limits", nargs="*", type=int, default=[10, 100, 1000, 5000], help="in Mbit/s")
    parser.add_argument("--seconds", type=int, default=6, help="for each test, after 2 that are not counted")
    parser.add_argument("--neighbours", action="store_true", help="measure the VMs beside a limited port")
    parser.add_argument("--bin", type=Path, default=HERE.parent.parent / "bin", help="where the programs are")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.inside:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as state, Rig() as rig:
        rig.start(arguments.bin.resolve(), Path(folder), "--hosts 1 --gateways 0 --store-replicas 1")
        run = measure_neighbours if arguments.neighbours else measure
        run(Site(rig, Path(state), set("abf"), 1, {}), arguments.limits, arguments.seconds)


if __name__ == "__main__":
    main()
