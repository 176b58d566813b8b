"""What one tenant's floods cost another, with real Linux guests on TAP devices.

Both tenants have guests on two hosts, and share one gateway. The bystander sends a datagram each
millisecond to its other guest, and one to the outside. Every second one opens a new connection.
After that, a third guest of the bystander's is given a floating IP again and again, which is timed.
"""

import json
import os
import select
import socket
import statistics
import struct
import subprocess
import sys
import time

from linux import boot, make_bridge, start_host
from rig import Tenant, address_of, ip_header

FLAGS = "--hosts 1 --gateways 1 --outside-tun outside"
PREFIX, SERVER = "172.19.0", "203.0.113.9"
OFFENDERS = 4
CHANGES = 40

# Sends one frame for ever. Its first ten bytes are a virtio_net_hdr, which option 15 of level 263 allows.
SEND_FRAMES = """import socket, sys
link, frame = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), open(sys.argv[2], "rb").read()
link.setsockopt(263, 15, 1)
while True:
    try: link.sendto(frame, (sys.argv[1], 0x0800))
    except OSError: pass
"""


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

    quiet_tenant = Tenant(rig, "bystander", outside=True)
    (_, changed, peer), (bystander, changed_guest, peer_guest) = guests(quiet_tenant, 2)
    spare_address = quiet_tenant.create("floatingip", {"floating_network_id": rig.manifest["public_network"]})
    tenant = Tenant(rig, "offender", outside=True)
    ports, (*offenders, sink) = guests(tenant, OFFENDERS)
    public = {"floating_network_id": rig.manifest["public_network"], "port_id": ports[0]["id"]}
    floating, inside = tenant.create("floatingip", public)["floating_ip_address"], address_of(ports[-1])
    large_frame = rig.folder / "frame"
    large_frame.write_bytes(frame_into_loop(rig, tenant, ports[2]))
    rig.settle()
    for namespace in (peer_guest, changed_guest, None):
        rig.spawn([rig.load, "echo", "5000"], namespace)
    rig.spawn([rig.load, "serve", "5001"], offenders[0])
    rig.spawn(["iperf3", "--server", "--port", "5201"], sink)
    targets = {"inside": address_of(peer), "outside": SERVER}
    for address in targets.values():
        rig.shell(f"ping -c 1 -w 30 {address}", bystander)
    # The bystander's new connections need more NAT ports than it starts with.
    rig.shell(f"{rig.load} probe {SERVER} 5000 3", bystander)
    flood_cores = set_cores_aside(agents)

    def during(*floods):
        before = {name: agent.figures()["drops"] for name, agent in agents.items()}
        running = [rig.spawn(["taskset", "-c", flood_cores, *command], namespace) for namespace, command in floods]
        time.sleep(1)
        probes = {
            name: subprocess.Popen(
                rig.inside(bystander) + f"{rig.load} probe {address} 5000 {seconds}".split(), stdout=subprocess.PIPE
            )
            for name, address in targets.items()
        }
        result = {name: json.loads(probe.communicate()[0]) for name, probe in probes.items()}
        times = sorted(time_to_effect(rig, spare_address, changed) for _ in range(CHANGES))
        result["effect_ms"] = {"p50": round(statistics.median(times), 1), "max": round(times[-1], 1)}
        assert all(flood.poll() is None for flood in running), "a flood ended early; see spawned.log"
        for flood in running:
            flood.kill()
        for name, agent in agents.items():
            for reason, count in agent.figures()["drops"].items():
                if count := count - before[name].get(reason, 0):
                    result.setdefault("drops", {})[f"{name} {reason}"] = count
        time.sleep(1)
        return result

    def flood(address, port, kind):
        return [rig.load, "flood", address, str(port), kind]

    tiny_segments = f"iperf3 --client {inside} --set-mss 88 --parallel 4 --time 3600".split()
    send_frames = [sys.executable, "-c", SEND_FRAMES, "tap" + ports[2]["id"][:11], large_frame]
    return {
        "quiet": during(),
        "vm_to_outside": during((offenders[3], flood(SERVER, 9, "udp"))),
        "four_vms_to_one": during(*[(guest, flood(inside, 5002, "udp")) for guest in offenders]),
        "syns_from_outside": during((None, flood(floating, 5001, "syn"))),
        "udp_from_outside": during(*[(None, flood(floating, 5002, "udp"))] * 2),
        "tiny_segments": during((offenders[1], tiny_segments)),
        "large_frames_into_a_loop": during((offenders[2], send_frames)),
    }


def frame_into_loop(rig, tenant, port):
    """Gives the tenant 9,900 ports with 32 address pairs each, and two routers that send 10.9.0.0/16 to each
    other. Returns a frame of 60 KB for that network, which is to be cut into 1,000 segments."""
    network = tenant.networks[0]
    pairs = lambda n: [{"ip_address": f"11.{n >> 8}.{n & 255}.{pair}"} for pair in range(32)]
    tenant.create_all("port", [{"network_id": network, "allowed_address_pairs": pairs(n)} for n in range(9900)])
    second, link = tenant.create("router", {})["id"], tenant.create("port", {"network_id": network})
    rig.api("PUT", f"/v2.0/routers/{second}/add_router_interface", {"port_id": link["id"]})
    for router, next_hop in ((tenant.router, address_of(link)), (second, "10.1.0.1")):
        routes = [{"destination": "10.9.0.0/16", "nexthop": next_hop}]
        rig.api("PUT", f"/v2.0/routers/{router}", {"router": {"routes": routes}})
    macs = bytes.fromhex((tenant.router_mac + port["mac_address"]).replace(":", ""))
    ip = ip_header(address_of(port), "10.9.0.9", socket.IPPROTO_TCP, 60_020)
    syn = struct.pack("!HHIIBBHHH", 4000, 5001, 0, 0, 0x50, 2, 1000, 0, 0)
    return struct.pack("=BBHHHH", 1, 1, 54, 60, 34, 16) + macs + b"\x08\x00" + ip + syn + bytes(60_000)


def time_to_effect(rig, floating_ip, port):
    """In ms, from the API call until the outside has an answer. The gateway and the flooded host both need the change."""
    path = f"/v2.0/floatingips/{floating_ip['id']}"
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as caller:
        began = time.monotonic()
        rig.api("PUT", path, {"floatingip": {"port_id": port["id"]}})
        while not select.select([caller], [], [], 0.0002)[0] and time.monotonic() < began + 3:
            caller.sendto(b"?", (floating_ip["floating_ip_address"], 5000))
        took = time.monotonic() - began
    rig.api("PUT", path, {"floatingip": {"port_id": None}})
    rig.settle()
    time.sleep(0.05)
    return took * 1e3


def set_cores_aside(agents):
    """Stands in for separate machines. Returns the cores for the floods; the cluster and the bystander get the rest.
    With 16 cores each agent has two, and with 4 the two that are flooded have one."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        return ",".join(map(str, cores))
    counts = {"near": 2, "gateway": 2, "far": 2, "floods": 4} if len(cores) >= 16 else {"near": 1, "gateway": 1, "floods": 1}
    own = {name: [cores.pop() for _ in range(count)] for name, count in counts.items()}
    for pid in descendants(os.getpid()):
        name = next((name for name, agent in agents.items() if agent.pid == pid), None)
        subprocess.run(["taskset", "-apc", ",".join(map(str, own.get(name, cores))), str(pid)], capture_output=True)
    return ",".join(map(str, own["floods"]))


def descendants(pid):
    """With the process itself."""
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True).stdout.split()
    return [pid, *(it for child in children for it in descendants(int(child)))]
