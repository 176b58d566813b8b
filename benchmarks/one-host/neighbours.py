"""What one tenant's floods cost another, with real Linux guests on TAP devices.

Both tenants have guests on two hosts, and share one gateway. The bystander sends a datagram each
millisecond to its other guest, and one to the outside. Every second one opens a new connection.
"""

import json
import os
import subprocess
import time

from linux import boot, make_bridge, start_host
from rig import Tenant, address_of

FLAGS = "--hosts 1 --gateways 1 --outside-tun outside"
PREFIX, SERVER = "172.19.0", "203.0.113.9"
OFFENDERS = 4


def measure(rig, seconds):
    make_bridge(rig, "br-neighbours", PREFIX)
    near, far = (start_host(rig, name, "br-neighbours", PREFIX, n) for n, name in enumerate(("near", "far"), 1))
    agents = {"near": near[1], "far": far[1], "gateway": rig.agents["gateway-0"]}
    rig.shell(f"""echo 1 > /proc/sys/net/ipv4/ip_forward
                  ip address add {SERVER}/32 dev lo
                  ip link set outside0 up
                  ip route add 198.18.0.0/15 dev outside0 src {SERVER}
                  ip route add default dev br-neighbours""")

    def guests(tenant, count):
        ports = tenant.ports(1, ["near"] * count + ["far"])
        hosts = [near] * count + [far]
        return ports, [boot(rig, *host, port, "tap", "10.1.0.1") for host, port in zip(hosts, ports)]

    (_, peer), (bystander, peer_guest) = guests(Tenant(rig, "bystander", outside=True), 1)
    tenant = Tenant(rig, "offender", outside=True)
    ports, (*offenders, sink) = guests(tenant, OFFENDERS)
    public = {"floating_network_id": rig.manifest["public_network"], "port_id": ports[0]["id"]}
    floating, inside = tenant.create("floatingip", public)["floating_ip_address"], address_of(ports[-1])
    rig.settle()
    for namespace in (peer_guest, None):
        rig.spawn([rig.load, "echo", "5000"], namespace)
    rig.spawn([rig.load, "serve", "5001"], offenders[0])
    rig.spawn(["iperf3", "--server", "--port", "5201"], sink)
    targets = {"inside": address_of(peer), "outside": SERVER}
    for address in targets.values():
        rig.shell(f"ping -c 1 -w 30 {address}", bystander)
    # The bystander's new connections need more NAT ports than it starts with.
    rig.shell(f"{rig.load} probe {SERVER} 5000 3", bystander)
    set_cores_aside(agents.values())

    def during(*floods):
        before = {name: agent.figures()["drops"] for name, agent in agents.items()}
        running = [rig.spawn(command.split(), namespace) for namespace, command in floods]
        time.sleep(1)
        probes = {
            name: subprocess.Popen(
                rig.inside(bystander) + f"{rig.load} probe {address} 5000 {seconds}".split(), stdout=subprocess.PIPE
            )
            for name, address in targets.items()
        }
        result = {name: json.loads(probe.communicate()[0]) for name, probe in probes.items()}
        assert all(flood.poll() is None for flood in running), "a flood ended early; see spawned.log"
        for flood in running:
            flood.kill()
        for name, agent in agents.items():
            for reason, count in agent.figures()["drops"].items():
                if count := count - before[name].get(reason, 0):
                    result.setdefault("drops", {})[f"{name} {reason}"] = count
        time.sleep(1)
        return result

    flood = f"{rig.load} flood"
    return {
        "quiet": during(),
        "vm_to_outside": during((offenders[0], f"{flood} {SERVER} 9 udp")),
        "four_vms_to_one": during(*[(guest, f"{flood} {inside} 5002 udp") for guest in offenders]),
        "syns_from_outside": during((None, f"{flood} {floating} 5001 syn")),
        "tiny_segments": during((offenders[1], f"iperf3 --client {inside} --set-mss 88 --parallel 4 --time 3600")),
    }


def set_cores_aside(agents):
    """Where there are enough, each agent gets two cores, and what this script starts gets the others."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 16:
        return
    for agent in agents:
        own, cores = cores[:2], cores[2:]
        subprocess.run(f"taskset -apc {own[0]},{own[1]} {agent.pid}".split(), capture_output=True, check=True)
    os.sched_setaffinity(0, cores)
