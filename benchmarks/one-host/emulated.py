"""Emulated VMs on the datagram sockets: packet ceilings, a first packet's cost, and a restart."""

import os
import select
import signal
import statistics
import struct
import time

from rig import Tenant, attach, udp, until

RECEIVERS = ["host-1", "host-2", "host-3", "host-4"]


def ceilings(rig, seconds):
    """Offers 60-byte frames faster than one agent can take them, and counts those that arrive.

    Neighbouring packets go to different hosts, so that no two share a UDP GSO run.
    """
    tenant = Tenant(rig, "ceiling", outside=True)
    [source], targets = tenant.ports(1, ["host-0"]), tenant.ports(2, RECEIVERS)
    outside = {"floating_network_id": rig.manifest["public_network"]}
    floating = [tenant.create("floatingip", outside | {"port_id": port["id"]}) for port in targets]
    rig.settle()
    receivers = [rig.agents[host] for host in RECEIVERS]
    for agent, port in zip(receivers, targets):
        rig.enter_context(attach(agent, [port]))

    def ceiling(agent, datagrams):
        path = rig.folder / "datagrams"
        path.write_bytes(b"".join(struct.pack("<H", len(one)) + one for one in datagrams))
        address, port = agent.edge()
        senders = [rig.spawn([rig.load, "blast", address, str(port), path, "3600"]) for _ in range(3)]

        def reading():
            delivered = sum(receiver.figures()["vm_sent"] for receiver in receivers)
            return delivered, agent.cpu_seconds(), time.monotonic()

        time.sleep(0.5)
        before, _, after = reading(), time.sleep(seconds), reading()
        for sender in senders:
            sender.kill()
        packets, cpu, lasted = (b - a for a, b in zip(before, after))
        return {"packets_per_s": round(packets / lasted), "cores": round(cpu / lasted, 2)}

    flows = range(1024, 1024 + 256)
    from_vm = [tenant.datagram(source, target, port) for port in flows for target in targets]
    from_outside = [
        udp("203.0.113.9", ip["floating_ip_address"], port, 5000, 18) for port in flows for ip in floating
    ]
    return {
        "host": ceiling(rig.agents["host-0"], from_vm),
        "host_to_one_host": ceiling(rig.agents["host-0"], from_vm[:: len(targets)]),
        "gateway": ceiling(rig.agents["gateway-0"], from_outside),
    }


class Pair:
    """Eight VMs on one host that call one on another, in a tenant of some size."""

    def __init__(self, rig, name, vms, rules):
        self.rig, self.tenant = rig, Tenant(rig, name)
        self.hosts = [rig.agents["host-5"], rig.agents["host-4"]]
        self.sources, [self.target] = self.tenant.ports(1, ["host-5"] * 8), self.tenant.ports(2, ["host-4"])
        # The other VMs are on hosts that are enrolled and never started.
        self.tenant.ports(2, [f"absent-{n % 4000}" for n in range(vms - 9)])
        self.tenant.allow(self.decoy(n) for n in range(rules - 3))
        rig.settle()
        self.caller = rig.enter_context(attach(self.hosts[0], self.sources))
        self.callee = rig.enter_context(attach(self.hosts[1], [self.target]))
        self.opened = 0

    def decoy(self, n):
        """A rule that matches none of the traffic: by its port, or by its addresses."""
        by_port = {"port_range_min": 6000 + n, "port_range_max": 6000 + n, "remote_group_id": self.tenant.group}
        by_address = {"remote_ip_prefix": f"172.{n >> 8}.{n & 255}.0/24"}
        return {"protocol": "udp"} | (by_port if n % 2 else by_address)

    def datagram(self, flow):
        return self.tenant.datagram(self.sources[flow % 8], self.target, 1024 + flow // 8)

    def open_flows(self, count):
        """Gives both agents' CPU for each, in microseconds. It sends 100 at a time."""
        datagrams = [self.datagram(self.opened + n) for n in range(count)]
        self.opened += count
        before = sum(host.cpu_seconds() for host in self.hosts)
        for at in range(0, count, 100):
            # Paused meanwhile, the first agent takes them in full batches, so wake-ups hide nothing.
            os.kill(self.hosts[0].pid, signal.SIGSTOP)
            for datagram in datagrams[at : at + 100]:
                self.caller.sendto(datagram, self.hosts[0].edge())
            os.kill(self.hosts[0].pid, signal.SIGCONT)
            for _ in datagrams[at : at + 100]:
                self.callee.recv(2048)
        return (sum(host.cpu_seconds() for host in self.hosts) - before) * 1e6 / count


def first_packets_and_restart(rig):
    absent = [
        {"name": f"absent-{n}", "tunnel": f"127.1.{n >> 8}.{n & 255}:6081", "role": "host"} for n in range(4000)
    ]
    rig.api("POST", "/meshgate/v1/hosts", {"hosts": absent})
    sizes = [(10, 10), (10, 1000), (40_000, 10)]
    pairs = [Pair(rig, f"{vms}-vms-{rules}-rules", vms, rules) for vms, rules in sizes]
    rounds = [[pair.open_flows(2000) for pair in pairs] for _ in range(9)]
    costs = {pair.tenant.project: round(statistics.median(runs), 2) for pair, runs in zip(pairs, zip(*rounds))}
    return {"first_packet_cpu_us": costs, "restart": restarts(rig, pairs[-1])}


def restarts(rig, pair):
    """From just before the new process is spawned until a packet of an old flow has arrived."""
    agent, probe, times = pair.hosts[0], pair.datagram(pair.opened), []
    pair.open_flows(100_000)
    for _ in range(5):
        os.kill(agent.pid, signal.SIGKILL)
        until(lambda: is_dead(agent.pid), "the agent is dead")
        while select.select([pair.callee], [], [], 0.05)[0]:
            pair.callee.recv(2048)
        start = time.monotonic()
        agent.pid = rig.spawn(agent.command).pid
        while not select.select([pair.callee], [], [], 0.0005)[0]:
            assert time.monotonic() < start + 10, "nothing was forwarded"
            pair.caller.sendto(probe, agent.edge())
        times.append(round((time.monotonic() - start) * 1000, 1))
    figures = agent.figures()
    return {
        "first_packet_ms": times,
        "flows_after": figures["flows"],
        "known_ports": figures["known_ports"],
        "pss_mib": round(agent.pss_mib(), 1),
    }


def is_dead(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return ") Z " in stat.read()
    except OSError:
        return True
