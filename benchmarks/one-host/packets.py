#!/usr/bin/env python3
"""Small packets, connections and round trips through a host, beside the kernel and Open vSwitch with DPDK.

  sudo taskset -c 0-3 benchmarks/one-host/packets.py --rounds 3 kernel ovs meshgate meshgate,bin=OTHER/bin

It needs four cores for each worker, `make build`, and Debian's libdpdk-dev, librte-net-virtio23,
openvswitch-switch-dpdk and nftables. It needs no huge pages. All traffic stays in network namespaces of its own,
so no real NIC is used.

A system is `kernel`, `ovs` or `meshgate`, with options after commas:
  w=N      forwarding cores on each host (1). There is one pair of guests for each, unless vms=N says otherwise
  bin=DIR  for meshgate: where its programs are
  gateway  for meshgate: the clients are outside, and call floating IPs through a gateway
  --FLAG=  for meshgate: a flag of the agents
Tests: one (a flow for each VM, equal frames), many (120,000 UDP flows, 60 to 75 bytes), tcp (the same with TCP), million,
  mtu (1,384 bytes), cps (connections), rr (round trips back to back), rr1ms (a millisecond apart), and rrbusy (beside
  a neighbour's flood; it needs vms=2).
A VM may have 262,144 flows, and so may the kernel by default. So `million` needs vms=4, and `tcp` a run without `many`.
"""

# rig.py has no annotations.
# mypy: allow-untyped-calls

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from rig import HERE, Agent, Rig, Tenant, address_of, until
from systems import FIREWALL, MACHINES, UNDERLAY, Site, start_agent

CORES = sorted(os.sched_getaffinity(0))
ROUTER = "02:00:00:00:00:01"
FLOWS = {"many": 120_000, "tcp": 120_000, "million": 1_000_000, "mtu": 120_000, "rrbusy": 120_000}

# For each flow, before a test of packets is timed.
WARMING_PACKETS = 4

Result = dict[str, Any]


class Bed:
    """Client n is 10.1.0.(10 + n) on h1, and its server the same in 10.2 on h2."""

    def __init__(self, rig: Rig, state: Path, options: dict[str, str], args: argparse.Namespace) -> None:
        self.rig, self.state, self.options, self.args = rig, state, options, args
        self.w = w = int(options.get("w", 1))
        self.vms = int(options.get("vms", w))
        self.cores = {"h1": CORES[:w], "h2": CORES[w : 2 * w]}
        self.clients, self.servers = CORES[2 * w : 3 * w], CORES[3 * w : 4 * w]
        self.daemons: list[Agent] = []
        self.site = Site(rig, state, set(), 0, {})
        self.ends = [
            (f"h{net}", f"vm{n}", f"02:00:00:00:0{net}:{n + 10:02x}", f"10.{net}.0.{n + 10}")
            for n in range(self.vms)
            for net in (1, 2)
        ]

    def start_guests(self, kind: str, specs: list[str]) -> None:
        log, pipe = self.state / "guests.log", subprocess.PIPE
        with open(log, "w") as errors:
            guests = subprocess.Popen(
                [self.args.guests, kind, *specs], stdin=pipe, stdout=pipe, stderr=errors, text=True
            )
        self.rig.callback(guests.wait)
        self.rig.callback(guests.kill)
        assert guests.stdin and guests.stdout
        self.orders, self.answers = guests.stdin, guests.stdout
        assert self.answers.readline() == "ready\n", log.read_text()

    def kernel(self) -> None:
        """The client's core does the work of both hosts."""
        spaces = self.site.spaces
        self.start_guests("tap", [f"{spaces[host]}/{name},{mac},{ip},{ROUTER}" for host, name, mac, ip in self.ends])
        for host, me, other in (("h1", 1, 2), ("h2", 2, 1)):
            script = f"""sysctl -qw net.ipv4.ip_forward=1; nft '{FIREWALL}'
                sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_time_wait=1 net.netfilter.nf_conntrack_udp_timeout=120
                ip link add vx0 address 02:00:00:00:09:0{me} up type vxlan id 1 dstport 4789 dev eth0 nolearning \
                    remote {UNDERLAY}.{other}
                ip address add 169.254.1.{me}/24 dev vx0
                ip neighbour add 169.254.1.{other} lladdr 02:00:00:00:09:0{other} dev vx0
                ip route add 10.{other}.0.0/16 via 169.254.1.{other}
                ip link add br1 address {ROUTER} up type bridge; ip address add 10.{me}.0.1/16 dev br1\n"""
            for _, name, mac, ip in (it for it in self.ends if it[0] == host):
                script += f"{bring_up(name)} master br1; ip neighbour add {ip} lladdr {mac} dev br1\n"
            self.site.run(host, script)

    def meshgate(self) -> None:
        site, is_gateway = self.site, "gateway" in self.options
        site.options.update({"--workers": str(self.w)} | self.options)
        for machine in MACHINES:
            site.run(machine, f"ip route add 127.0.0.0/8 via {UNDERLAY}.254")
        self.daemons = [start_agent(site, machine) for machine in ("h1", "gw" if is_gateway else "h2")]
        tenant = Tenant(self.rig, "host", outside=is_gateway)
        interfaces = self.rig.api("GET", f"/v2.0/ports?device_id={tenant.router}")["ports"]
        routers = {it["network_id"]: it["mac_address"] for it in interfaces}
        specs: list[str] = []
        scripts = []
        for host, name, mac, ip in self.ends:
            if is_gateway and host == "h2":
                ip = ip.replace("10.2.0", "203.0.113")
                # The outside is the client, so it comes before its VM.
                specs.insert(-1, f"{site.spaces['gw']}/{name},{mac},{ip},{ROUTER}")
                neighbour = f"ip route add {ip} dev {name}; ip neighbour add {ip} lladdr {mac} dev {name}"
                scripts.append(("gw", f"{bring_up(name)} address {ROUTER}; {neighbour}"))
                continue
            [port] = tenant.ports(int(host[1]), [f"{host}-0"])
            tap, router = "tap" + port["id"][:11], routers[port["network_id"]]
            # NAT needs a run, and no hook reports one here. A guest behind a veth needs no report.
            device = f"guest{len(specs)}" if is_gateway else tap
            if is_gateway:
                site.run(host, f"ip link add {tap} type veth peer {device}; {bring_up(device)}")
            specs.append(f"{site.spaces[host]}/{device},{port['mac_address']},{address_of(port)},{router}")
            scripts.append((host, bring_up(tap)))
            if is_gateway:
                wish = {"floating_network_id": self.rig.manifest["public_network"], "port_id": port["id"]}
                specs[-1] += "," + tenant.create("floatingip", wish)["floating_ip_address"]
        if is_gateway:
            site.run("gw", "ip link set outside up; ip route replace 198.18.0.0/15 dev outside")
        self.start_guests("tap", specs)
        for script in scripts:
            site.run(*script)
        until(lambda: self.daemons[0].figures()["devices_attached"] >= self.vms, "the agent has the devices")
        self.rig.settle()
        for agent, cores in zip(self.daemons, self.cores.values(), strict=True):
            for thread in os.listdir(f"/proc/{agent.pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)
        time.sleep(2.5)

    def ovs(self) -> None:
        """Guests are on vhost-user, and the underlay is shared memory. That is Open vSwitch at its best."""
        for host, me, other in (("h2", 2, 1), ("h1", 1, 2)):
            home = self.state / host
            self.start_ovs(host, home)
            setup = f"add-br phy -- set bridge phy datapath_type=netdev other_config:hwaddr=02:00:00:00:09:0{me}"
            setup += " -- add-port phy wire -- set interface wire "
            if host == "h2":
                setup += "type=dpdkvhostuser"
            else:
                device = f"net_virtio_user0,path={self.state}/h2/wire,queue_size=1024,mrg_rxbuf=0,in_order=0"
                setup += f"type=dpdk options:dpdk-devargs={device} options:n_rxq_desc=1024 options:n_txq_desc=1024"
            setup += " -- add-br int -- set bridge int datapath_type=netdev fail_mode=secure -- add-port int far"
            setup += f" -- set interface far type=geneve options:remote_ip=172.17.0.{other} options:key=1"
            rules = [
                "table=0,ip,actions=ct(table=1,zone=1)",
                "table=1,priority=9,ip,ct_state=+est,actions=resubmit(,2)",
                "table=2,priority=1,ip,actions=dec_ttl,output:far",
            ]
            allowed = "tp_dst=4096/0xf000,ct_state=+new,actions=ct(commit,zone=1),resubmit(,2)"
            rules += [f"table=1,priority=5,{it},{allowed}" for it in ("tcp", "udp")]
            for _, name, mac, ip in (it for it in self.ends if it[0] == host):
                setup += f" -- add-port int {name} -- set interface {name} type=dpdkvhostuserclient"
                setup += f" options:vhost-server-path={self.state}/{host}-{name}"
                rules.append(f"table=2,priority=9,ip,nw_dst={ip},actions=mod_dl_dst:{mac},output:{name}")
            (home / "flows").write_text("\n".join(rules) + "\n")
            script = f"""ovs-vsctl -t 30 {setup}; ip address add 172.17.0.{me}/24 dev phy; ip link set phy up; sleep 0.3
                ovs-ofctl add-flows int {home}/flows
                ovs-appctl -t {home}/ctl tnl/neigh/set phy 172.17.0.{other} 02:00:00:00:09:0{other}
                ovs-appctl -t {home}/ctl dpctl/ct-set-maxconns 8000000"""
            self.site.run(host, script)
        self.start_guests(
            "virtio", [f"{self.state}/{host}-{it},{mac},{ip},{ROUTER}" for host, it, mac, ip in self.ends]
        )
        time.sleep(2)

    def start_ovs(self, host: str, home: Path) -> None:
        home.mkdir()
        os.environ.update(OVS_RUNDIR=str(home), OVS_LOGDIR=str(home), OVS_DBDIR=str(home))
        self.site.run(host, f"ovsdb-tool create {home}/conf.db")
        self.rig.spawn(["ovsdb-server", f"{home}/conf.db", f"--remote=punix:{home}/db.sock"], self.site.spaces[host])
        until((home / "db.sock").exists, "its database is up")
        settings = {
            "dpdk-init": "true",
            "pmd-cpu-mask": f"{sum(1 << core for core in self.cores[host]):x}",
            "dpdk-lcore-mask": f"{1 << CORES[-1]:x}",
            "dpdk-extra": """'"--no-huge --legacy-mem -m 1024 --no-pci --no-shconf --no-telemetry"'""",
            "per-port-memory": "true",
        }
        words = " ".join(f"other_config:{name}={value}" for name, value in settings.items())
        self.site.run(host, f"ovs-vsctl --no-wait init -- set Open_vSwitch . {words}")
        program = "/usr/lib/openvswitch-switch-dpdk/ovs-vswitchd-dpdk"
        command = [program, f"--pidfile={home}/ovs-vswitchd.pid", f"--unixctl={home}/ctl"]
        self.daemons.append(Agent([], self.rig.spawn(command, self.site.spaces[host]).pid))

    def drive(self, kind: str, pairs: int, flows: int, size: int, window: int, gap_us: int = 0) -> Result:
        """Gives the guests one order, as guests.c describes."""
        clients, servers = ("+".join(map(str, it)) for it in (self.clients, self.servers))
        is_timed = kind.lower() != "open"
        seconds = self.args.seconds if is_timed else 60
        print(kind, pairs, flows, size, seconds, window, gap_us, clients, servers, file=self.orders, flush=True)
        self.answers.readline()
        if self.args.profile and is_timed:
            cores = ",".join(map(str, self.cores["h1"] + self.cores["h2"]))
            perf = f"perf record -q -F 4999 -o {self.args.profile} -C {cores} sleep {seconds * 0.7}"
            self.rig.callback(subprocess.Popen(perf.split()).wait)
        began, before = time.monotonic(), [it.cpu_seconds() for it in self.daemons]
        self.answers.readline()
        elapsed = time.monotonic() - began
        cpu = [round((it.cpu_seconds() - then) / elapsed, 2) for it, then in zip(self.daemons, before, strict=True)]
        return dict(json.loads(self.answers.readline()), cpu=cpu)

    def test(self, name: str) -> Result:
        if name == "cps":
            return self.drive("cps", self.vms, 0, 0, 128)
        flows, spell = FLOWS.get(name, self.vms) // self.vms, str.capitalize if name == "tcp" else str
        if not any(
            self.drive(spell("open"), self.vms, flows, 60, 64)["done"] >= flows * self.vms * 0.999 for _ in "1234"
        ):
            drops = [it.figures()["drops"] for it in self.daemons if it.command]
            raise RuntimeError(f"the flows did not open; the agents have dropped {drops}")
        if name.startswith("rr"):
            pairs, gap_us = {"rr": (1, 0), "rr1ms": (1, 1000), "rrbusy": (self.vms, 200)}[name]
            return self.drive("rr", pairs, flows, 0, 0, gap_us)
        order = (spell("pps"), self.vms, flows, {"one": 60, "mtu": 1384}.get(name, 0), 512)
        # A flow's next packet still teaches the caches, so a slow system would be timed while it learns.
        warmed = 0
        for _ in range(10):
            if warmed < WARMING_PACKETS * flows * self.vms:
                warmed += self.drive(*order)["done"]
        return self.drive(*order)


def bring_up(device: str) -> str:
    return f"sysctl -qw net.ipv6.conf.{device}.disable_ipv6=1; ip link set {device} txqueuelen 2048 up"


class Hypervisors(Rig):
    """As under QEMU, the guest's side holds the TAP's file."""

    def spawn(self, command: list[Any], namespace: str | None = None, stop: str = "kill") -> Any:
        return super().spawn(["--taps=link" if it == "--taps" else it for it in command], namespace, stop)


def measure(args: argparse.Namespace) -> dict[str, Result]:
    """Runs one system, in a network namespace that has nothing else."""
    system, *words = args.one.split(",")
    options = dict(word.partition("=")[::2] for word in words)
    with tempfile.TemporaryDirectory(prefix="host-", dir="/dev/shm") as folder, Hypervisors() as rig:
        rig.folder, state = Path(folder), Path(folder, "state")
        state.mkdir()
        (rig.folder / "spawned.log").touch()
        if system == "meshgate":
            programs = Path(options.get("bin", HERE.parent.parent / "bin")).resolve()
            rig.start(programs, rig.folder, "--hosts 1 --gateways 0 --store-replicas 1")
        bed = Bed(rig, state, options, args)
        try:
            {"kernel": bed.kernel, "ovs": bed.ovs, "meshgate": bed.meshgate}[system]()
            return {name: bed.test(name) for name in args.tests.split(",")}
        except Exception:
            print((rig.folder / "spawned.log").read_text()[-3000:], file=sys.stderr)
            raise


def spread(results: list[Result], key: str, scale: float = 1) -> str:
    values = [it.get(key, 0) / scale for it in results]
    return f"{statistics.median(values):.4g} [{min(values):.4g}-{max(values):.4g}]"


def compare(args: argparse.Namespace) -> None:
    runs: dict[str, list[dict[str, Result]]] = {system: [] for system in args.systems}
    with tempfile.TemporaryDirectory(prefix="host-") as folder:
        build = f"cc -O2 -w -march=native -pthread $(pkg-config --cflags libdpdk) {HERE}/guests.c -o {folder}/guests"
        subprocess.run(build + " -lrte_eal -lrte_ethdev -lrte_mbuf -lrte_mempool -lrte_net", shell=True, check=True)
        for system in args.systems * args.rounds:
            again = ["unshare", "--net", sys.executable, *sys.argv, "--one", system, "--guests", f"{folder}/guests"]
            output = subprocess.run(again, stdout=subprocess.PIPE, text=True, check=False).stdout
            print(system, output.strip() or "FAILED", file=sys.stderr, flush=True)
            runs[system] += [json.loads(output)] if output else []
    print("Medians [range]. No real NIC was used.")
    for name in args.tests.split(","):
        for system, results in ((system, [it[name] for it in rounds]) for system, rounds in runs.items() if rounds):
            figure = f"{spread(results, 'rate', 1e3)} k/s"
            if name.startswith("rr"):
                figure = f"p50 {spread(results, 'p50')} p99 {spread(results, 'p99')} us, flood {figure}"
            print(f"{name:7} {figure}  lost {spread(results, 'lost')}  cores {results[-1]['cpu']}  {system}")
    sys.exit(any(len(it) < args.rounds for it in runs.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("systems", nargs="+")
    parser.add_argument("--tests", default="one,many,cps,rr")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=1.5)
    parser.add_argument("--profile", help="have perf record the hosts' cores in this file")
    parser.add_argument("--one", help=argparse.SUPPRESS)
    parser.add_argument("--guests", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.one:
        print(json.dumps(measure(args)))
    else:
        compare(args)


if __name__ == "__main__":
    main()
