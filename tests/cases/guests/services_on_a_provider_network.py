#!/usr/bin/env python3
"""Bills and leases on a provider network. Cases: bystander, no_router, first_address."""
import json
import time

from rig.services import Lab, curl, dig, drain, main, rig, send, sh, sniffer, take_lease, udp


def bystander():
    """Green's VM sends to the physical router. Blue's VM on the same host has no port security, and is idle."""
    lab = Lab(hosts=2, cable=True)
    network, router = lab.flat("admin", "172.20.1.0/24"), lab.machine("router", "172.20.1.1")
    lab.edit("network", network.id, shared=True)
    sender = lab.vm("green", network, "h0")
    port = lab.api.create("admin", "port", network_id=network.id, project_id="blue", port_security_enabled=False)
    idle = lab.vm("blue", network, "h1" if rig.CONTROL else "h0", port)
    time.sleep(1)
    send(sender, (router.ns, router.ip), count=1)  # the switch now knows both MACs
    with sniffer(idle.ns, "eth0", at_least=1000) as heard:
        sent = send(sender, (router.ns, router.ip), count=1000)[0]
        frames = len(drain(heard))
    billed = lab.bill(idle.port)[1]
    return billed > 0 or frames > 0, f"green sent {sent} bytes to the router; blue's idle VM got {frames} of the 1000 frames, and is billed {billed} bytes from the outside"


def no_router():
    """No physical router answers at the subnet's gateway_ip. The guest takes a lease, and asks its host for a name and for metadata."""
    lab = Lab(hosts=1, proxy=True, cable=True)
    network = lab.flat("red", "172.20.1.0/24")
    if rig.CONTROL:
        lab.machine("router", "172.20.1.1")
    guest = lab.vm("red", network, "h0", dns_name="web")
    time.sleep(1)
    print(take_lease(guest), sh("ip route", guest.ns))
    got = [(dig(guest, "web"), curl(guest, seconds=3)) for _ in range(3)]
    return got[-1] != ([guest.ip], f"{guest.server} red 200"), f"with the lease's routes, three tries at a name and at metadata gave {got}"


def first_address():
    """A subnet without a gateway, whose first address is a physical machine's, and outside the allocation pool."""
    lab = Lab(hosts=1, proxy=True, cable=True)
    network = lab.flat("red", "172.20.1.0/24", gateway_ip=None, allocation_pools=[{"start": "172.20.1.100", "end": "172.20.1.200"}])
    machine = lab.machine("storage", "172.20.1.2" if rig.CONTROL else "172.20.1.1")
    guest = lab.vm("red", network, "h0", security_groups=[lab.group("red")])
    time.sleep(1)
    take_lease(guest)
    with udp(machine.ns, machine.ip) as sink, udp(guest.ns) as sock:
        for _ in range(100):
            sock.sendto(b"x", sink.getsockname())
            time.sleep(0.05)
        arrived = len(drain(sink))
    real = json.loads(sh("ip -j link show eth0", machine.ns))[0]["address"]
    return arrived < 90, f"{arrived} of 100 datagrams reached the machine at {machine.ip}, {real}; the guest has: {sh(f'ip neigh show {machine.ip}', guest.ns).strip()}"


main(globals())
