#!/usr/bin/env python3
"""A flood at one tenant, with Linux guests on two hosts and one gateway. Who else suffers, and for how long after it?

Red has two VMs behind a load balancer. The first has a floating IP, and the second a forwarded port. Green has a VM beside the first.
The flood goes to another port than the calls, so that it does not overflow their server's socket.
It fails if over a tenth of any kind of call does, or if an open connection is silent for 3 s. Two kinds are only shown, and must
recover with the flood's end: new calls with its protocol by its way in, and all calls that need a VM which itself floods. --rate 0 is the control.

Run it as root from the project's root, after `make programs`. Everything happens in private namespaces.
"""

import argparse
import importlib
import json
import os
import pathlib
import subprocess
import sys
import time
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, "tests/cases")
common, cloud, linux = (importlib.import_module(name) for name in ("rig.bystander", "cloud", "linux"))

HERE = pathlib.Path(__file__).parent
FLOATING, GREEN, BALANCER, FORWARDED = (f"198.18.3.{last}" for last in range(10, 14))
CALLED, FLOODED = 7000, 7001
KINDS = ("open TCP", "open UDP", "new TCP", "new UDP")

# The calls that go each flood's way.
SAME_WAY = {
    "floating-ip": "to the floating IP",
    "balancer": "to the balancer",
    "forward": "to the forwarded port",
}
FROM_VM = ("neighbour", "outside")
NEED_SECOND_VM = ("to the balancer", "to the forwarded port", "from Red's second VM")

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("kind", choices=["syn", "ack", "udp", "ping"])
parser.add_argument("target", choices=[*SAME_WAY, *FROM_VM], help="Red's second VM floods its `neighbour`, and the `outside` through source NAT")
parser.add_argument("--rate", type=int, default=100_000, help="packets a second")
parser.add_argument("--tuples", type=int, default=0, help="how many flows the flood has; by default each packet is of a new one")
parser.add_argument("--seconds", type=int, default=10)
parser.add_argument("--after", type=int, default=3, help="how long to watch afterwards")
parser.add_argument("--workers", type=int, default=1, help="of each agent")
parser.add_argument("--host-flags", default="", help="for the hosts' agents")
options = parser.parse_args()


def guest(ns: str, *arguments: object) -> "subprocess.Popen[bytes]":
    command = ["nsenter", f"--net=/run/netns/{ns}", sys.executable, str(HERE / "guest.py"), *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def add_ways_in(it: Any, first: Any, second: Any) -> None:
    services = [(protocol, port) for protocol in ("TCP", "UDP") for port in (CALLED, FLOODED)]

    def listener(protocol: str, port: int) -> dict[str, object]:
        name, members = f"{protocol}-{port}", [{"address": vm.ip, "protocol_port": port} for vm in (first, second)]
        pool = {"name": name, "protocol": protocol, "lb_algorithm": "ROUND_ROBIN", "members": members}
        return {"name": name, "protocol": protocol, "protocol_port": port, "default_pool": pool}

    subnet = it.api.must("GET", f"/subnets?network_id={it.red.networks[0]}")["subnets"][0]["id"]
    tree = {"vip_subnet_id": subnet, "listeners": [listener(*service) for service in services]}
    vip = it.api.must("POST", "/load-balancer/v2/lbaas/loadbalancers", {"loadbalancer": tree}, "red")["loadbalancer"]["vip_port_id"]
    public = {"floating_network_id": it.guests.public}
    it.api.create("red", "floatingip", port_id=vip, floating_ip_address=BALANCER, **public)
    shared = it.api.create("red", "floatingip", floating_ip_address=FORWARDED, **public)["id"]
    for protocol, port in services:
        forward = {"protocol": protocol.lower(), "external_port": port, "internal_port": port}
        forward |= {"internal_port_id": second.port, "internal_ip_address": second.ip}
        it.api.must("POST", f"/floatingips/{shared}/port_forwardings", {"port_forwarding": forward}, "red")


def pin(it: Any) -> int:
    """Each agent gets a core of its own if there are six, as on a machine of its own. Returns one for the flood."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) >= 6:
        places = dict.fromkeys(filter(str.isdigit, os.listdir("/proc")), cores[:2])
        for at, name in enumerate(("h0", "h1", "g0"), 2):
            places[str(it.cloud.nodes[name].process.pid)] = [cores[at]] if options.workers == 1 else cores[2:-1]
        for pid, own in places.items():
            subprocess.run(["taskset", "-apc", ",".join(map(str, own)), pid], capture_output=True, check=False)
    return cores[-1]


def judge(name: str, calls: list[tuple[float, float | None]], began: float, ended: float) -> tuple[bool, str]:
    """Whether these calls have failed, and a line about them unless all were prompt."""
    if name.startswith("open TCP"):
        longest = max(30 if took is None else took for _, took in calls)
        return longest > 3, f"{name}: silent for {longest:.1f} s" * (longest > 0.5)
    failed = [at for at, took in calls if took is None and at > began]
    if not failed:
        return False, ""
    lost, tried = sum(at <= ended for at in failed), sum(began < at <= ended for at, _ in calls)
    line = f"{name}: {lost} of {tried} failed during the flood, and the last {failed[-1] - ended:+.1f} s from its end"
    protocol = {"udp": "UDP", "ping": "ICMP"}.get(options.kind, "TCP")
    is_like_flood = name.endswith(NEED_SECOND_VM) if options.target in FROM_VM else name == f"new {protocol} {SAME_WAY[options.target]}"
    return (failed[-1] > ended + 1 if is_like_flood else len(failed) > tried / 10), line


def case() -> tuple[bool, str]:
    workers = f"--workers {options.workers}"
    it = common.world(hosts=2, gateways=1, stores=1, flags={"host": f"{workers} {options.host_flags}", "gateway": workers})
    linux.sh(f"cc -O2 -o /run/flood {HERE}/flood.c; ip route add blackhole 192.0.2.0/24")
    for tenant in (it.red, it.green):
        common.allow_all(it, tenant)
    first, second, green = (it.guests.create(*vm) for vm in ((it.red, 20, "h0"), (it.red, 21, "h1"), (it.green, 20, "h0")))
    it.guests.take_over(first, FLOATING)
    it.guests.take_over(green, GREEN)
    add_ways_in(it, first, second)
    it.guests.wait_until_active(first, second, green)
    for ns, address in [*((vm.ns, vm.ip) for vm in (first, second, green)), ("outside", cloud.SERVER)]:
        guest(ns, "serve", address, CALLED)
    for vm in (first, second):
        guest(vm.ns, "serve", vm.ip, FLOODED)
    core = pin(it)
    time.sleep(2)

    paths = {f"to {name}": ("outside", address) for name, address in (("the balancer", BALANCER), ("the floating IP", FLOATING))}
    paths |= {"to the forwarded port": ("outside", FORWARDED), "to Green": ("outside", GREEN), "from Green": (green.ns, cloud.SERVER)}
    paths |= {"from Red's first VM": (first.ns, cloud.SERVER), "from Red's second VM": (second.ns, cloud.SERVER)}
    lasts = 3 + options.seconds + options.after
    callers = {f"{kind} {way}": guest(ns, "call", address, CALLED, kind, lasts) for way, (ns, address) in paths.items() for kind in KINDS}
    time.sleep(3)

    before = {name: (common.metrics(it.cloud, name), common.usage(it.cloud, name)[0]) for name in it.cloud.agents}
    aims = {"floating-ip": FLOATING, "balancer": BALANCER, "forward": FORWARDED, "neighbour": first.ip, "outside": cloud.OTHER_SERVER}
    ns, own = (second.ns, second.ip) if options.target in FROM_VM else ("outside", "")
    flood = f"{options.kind} {aims[options.target]} {FLOODED} {options.rate} {options.seconds} {options.tuples} {own}"
    began, rate = time.time(), linux.sh(f"taskset -c {core} /run/flood {flood}", ns)
    ended = time.time()
    print("the flood's packets a second:", str(getattr(rate, "stdout", rate)).strip())
    for name, (drops, cpu) in before.items():
        lost = {why: int(n - drops.get(why, 0)) for why, n in common.metrics(it.cloud, name).items() if n > drops.get(why, 0) + 20}
        flows = common.metrics(it.cloud, name, "agent_flows").get("meshgate_agent_flows", 0)
        print(f"{name}: {(common.usage(it.cloud, name)[0] - cpu) / options.seconds:.2f} cores, {flows:.0f} flows, drops {lost}")

    verdicts = [judge(name, json.loads(caller.communicate()[0]), began, ended) for name, caller in callers.items()]
    for has_failed, line in verdicts:
        if line:
            print("*" if has_failed else " ", line)
    failures = sum(has_failed for has_failed, _ in verdicts)
    return failures > 0, f"{failures} of {len(verdicts)} kinds of call failed"


common.rig.main(case)
