"""The systems that ratio.py compares. Each joins the same guests on two hosts, a gateway and an outside."""

# rig.py has no annotations.
# mypy: allow-untyped-calls

import json
import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import dual_stack
from rig import HERE, Agent, Rig, Tenant, address_of, until

UNDERLAY, OUTSIDE = "172.16.0", "203.0.113"
MACHINES = {"h1": 1, "h2": 2, "gw": 3}
GUEST_MTU = 1370

# Each group's host and network. The guests of `f` have floating IPs.
GROUPS = {"a": ("h1", 1), "f": ("h1", 1), "c": ("h1", 2), "b": ("h2", 2)}

FIREWALL = """table ip guard { chain forward { type filter hook forward priority 0; policy drop;
  ct state established,related accept; ip daddr != 10.0.0.0/8 ct state new accept
  ct state new meta l4proto { tcp, udp } th dport 5000-5999 accept; ip protocol icmp accept; }; }"""


@dataclass
class Guest:
    name: str
    host: str
    network: int
    number: int
    address: str

    @property
    def mac(self) -> str:
        return f"02:00:00:00:00:{self.number:02x}"

    @property
    def floating(self) -> str | None:
        return f"198.18.0.{self.number}" if self.name.startswith("f") else None


class Site:
    """Two hosts and a gateway on a bridge, the outside behind the gateway, and guests without devices."""

    def __init__(self, rig: Rig, state: Path, groups: set[str], vms: int, options: dict[str, str]) -> None:
        self.rig, self.state, self.options = rig, state, options
        places = [(f"{group}{n}", *GROUPS[group]) for group in sorted(groups) for n in range(vms)]
        self.guests = [Guest(*place, n, f"10.{place[2]}.0.{n}") for n, place in enumerate(places, 10)]
        self.spaces: dict[str, str] = {
            name: rig.namespace(name) for name in [*MACHINES, *(it.name for it in self.guests), "out"]
        }
        quiet = "f=/proc/sys/net/bridge/bridge-nf-call-iptables; [ ! -e $f ] || echo 0 > $f"
        local = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"
        rig.shell(f"ip link add br0 up type bridge; ip address add {UNDERLAY}.254/24 dev br0; {local}; {quiet}")
        for name, number in MACHINES.items():
            rig.shell(f"ip link add {name} up master br0 type veth peer eth0 netns {self.spaces[name]}")
            self.run(name, f"{local}; {quiet}; ip link set eth0 up; ip address add {UNDERLAY}.{number}/24 dev eth0")
        uplink = f"""ip link add up0 up type veth peer eth0 address 02:00:00:00:99:99 netns {self.spaces["out"]}
            ip address add 192.0.2.1/24 dev up0; ip route add default via 192.0.2.2
            echo 1 > /proc/sys/net/ipv4/ip_forward"""
        self.run("gw", uplink)
        outside = f"""ip link set lo up; ip link set eth0 up; ip address add 192.0.2.2/24 dev eth0
            ip route add default via 192.0.2.1; ip route add local {OUTSIDE}.0/24 dev lo"""
        self.run("out", outside)
        if "loss" in options:
            self.cut_and_lose(float(options["loss"]))

    def run(self, where: str, script: str) -> str:
        return str(self.rig.shell(script, self.spaces[where]))

    def cut_and_lose(self, percent: float) -> None:
        """A veth passes 64 KiB uncut. Now the sender cuts, the bridge loses some, and the receiver's GRO joins."""
        offloads = "tso tx-udp-segmentation tx-udp_tnl-segmentation tx-udp_tnl-csum-segmentation tx-gso-list"
        off = " ".join(f"{it} off" for it in offloads.split())
        for name in MACHINES:
            self.rig.shell(f"ethtool -K {name} {off}")
            self.run(name, f"ethtool -K eth0 {off} gro on")
        rule = f"meta length > 1000 numgen random mod 100000 < {round(percent * 1000)} drop;" if percent else ""
        self.rig.shell(
            f"nft 'table bridge lossy {{ chain forward {{ type filter hook forward priority 0; {rule} }}; }}'"
        )

    def configure(self, guest: Guest, device: str, mac: str) -> None:
        script = f"""ip link set {device} address {mac} mtu {GUEST_MTU} up
            ip address add {guest.address}/16 dev {device}; ip route add default via 10.{guest.network}.0.1"""
        self.run(guest.name, script)

    def plug_veths(self) -> None:
        for guest in self.guests:
            self.run(guest.host, f"ip link add vm{guest.name} up type veth peer eth0 netns {self.spaces[guest.name]}")
            self.configure(guest, "eth0", guest.mac)


def kernel(site: Site) -> list[Agent]:
    """Each host routes, filters and tracks, over VXLAN. The gateway translates."""
    site.plug_veths()
    floating = [it for it in site.guests if it.floating]
    out = "".join(f"oifname up0 ip saddr {it.address} snat to {it.floating}; " for it in floating)
    back = "".join(f"ip daddr {it.floating} dnat to {it.address}; " for it in floating)
    nat = f"""table ip nat {{
        chain out {{ type nat hook postrouting priority 100; {out} oifname up0 snat to 198.18.0.1; }}
        chain in {{ type nat hook prerouting priority -100; {back} }}; }}"""
    for host, number in MACHINES.items():
        script = f"""echo 1 > /proc/sys/net/ipv4/ip_forward
            echo 2 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_time_wait
            ip link add vx0 address 02:00:00:00:01:0{number} up type vxlan id 1 dstport 4789 dev eth0 nolearning
            ip address add 169.254.1.{number}/24 dev vx0; nft '{nat if host == "gw" else FIREWALL}'\n"""
        for other in set(MACHINES.values()) - {number}:
            script += f"""bridge fdb add 02:00:00:00:01:0{other} dev vx0 dst {UNDERLAY}.{other}
                ip neighbour add 169.254.1.{other} lladdr 02:00:00:00:01:0{other} dev vx0\n"""
        for network in (1, 2) if host != "gw" else ():
            script += f"ip link add br{network} up type bridge; ip address add 10.{network}.0.1/16 dev br{network}\n"
        for guest in site.guests:
            far = f"ip route add {guest.address} via 169.254.1.{MACHINES[guest.host]}\n"
            script += f"ip link set vm{guest.name} master br{guest.network}\n" if guest.host == host else far
        site.run(host, script + ("" if host == "gw" else "ip route add default via 169.254.1.3"))
    return []


def openflow_rules(site: Site, host: str) -> list[str]:
    if host == "gw":
        rules = ["priority=9,ip,in_port=up0,actions=ct(nat,table=2)"]
        rules += [
            f"priority=5,ip,nw_src={it.address},actions=ct(commit,nat(src={it.floating}),table=2)"
            for it in site.guests
            if it.floating
        ]
        rules += ["priority=1,ip,actions=ct(commit,nat(src=198.18.0.1),table=2)"]
    else:
        rules = [
            "table=0,ip,actions=ct(table=1,zone=1)",
            "table=1,priority=9,ip,ct_state=+est,actions=resubmit(,2)",
        ]
        allowed = ["icmp", "tcp,tp_dst=5000/0xfff8", "udp,tp_dst=5000/0xfff8"]
        rules += [f"table=1,priority=5,{it},ct_state=+new,actions=ct(commit,zone=1),resubmit(,2)" for it in allowed]
    for guest in site.guests:
        way = f"mod_dl_dst:{guest.mac},output:vm{guest.name}" if guest.host == host else f"output:{guest.host}"
        rules.append(f"table=2,priority=9,ip,nw_dst={guest.address},actions=dec_ttl,{way}")
    way_out = "mod_dl_dst:02:00:00:00:99:99,output:up0" if host == "gw" else "output:gw"
    return [*rules, f"table=2,priority=1,ip,actions={way_out}"]


def ovs(site: Site) -> list[Agent]:
    """The same in Open vSwitch's userspace datapath. Its tunnels cannot finish checksums, so guests have no offloads."""
    site.plug_veths()
    routers = {it.name: f"10.{it.network}.0.1" for it in site.guests} | {"out": "192.0.2.1"}
    for name, router in routers.items():
        site.run(name, f"ethtool -K eth0 tx off; ip neighbour replace {router} lladdr 02:00:00:00:00:01 dev eth0")
    daemons = []
    for host, number in MACHINES.items():
        home = site.state / host
        home.mkdir()
        os.environ.update(OVS_RUNDIR=str(home), OVS_LOGDIR=str(home), OVS_DBDIR=str(home))
        site.run(host, f"ovsdb-tool create {home}/conf.db")
        site.rig.spawn(["ovsdb-server", f"{home}/conf.db", f"--remote=punix:{home}/db.sock"], site.spaces[host])
        until((home / "db.sock").exists, "its database is up")
        daemons.append(Agent([], site.rig.spawn(["ovs-vswitchd", "--pidfile"], site.spaces[host]).pid))
        ports = ["up0"] if host == "gw" else [f"vm{it.name}" for it in site.guests if it.host == host]
        setup = "add-br phy -- set bridge phy datapath_type=netdev -- add-port phy eth0"
        setup += f" -- set bridge phy other_config:hwaddr=02:00:00:00:01:0{number}"
        setup += " -- add-br int -- set bridge int datapath_type=netdev fail_mode=secure"
        setup += "".join(f" -- add-port int {port}" for port in ports)
        for other in set(MACHINES) - {host}:
            setup += f" -- add-port int {other} -- set interface {other} type=vxlan"
            setup += f" options:remote_ip={UNDERLAY}.{MACHINES[other]}"
        (home / "flows").write_text("\n".join(openflow_rules(site, host)) + "\n")
        script = f"""echo 0 > /proc/sys/net/ipv4/ip_forward; ip address flush eth0; ip link set eth0 arp off
            ovs-vsctl -t 20 {setup}; ip address add {UNDERLAY}.{number}/24 dev phy; ip link set phy up
            ovs-ofctl add-flows int {home}/flows"""
        site.run(host, script)
    return daemons


def build_wire(rig: Rig) -> Path:
    """With the library that Cargo has built for the agent's cipher."""
    cargo = json.loads(rig.shell(f"cd {HERE}; cargo metadata --offline --format-version 1 --filter-platform host-tuple"))
    [crate] = (Path(it["manifest_path"]).parent for it in cargo["packages"] if it["name"] == "aegis")
    library = next(Path(cargo["target_directory"]).glob("release/build/aegis-*/out/libaegis.a"))
    rig.shell(f"cc -O2 -pthread -I {crate}/src/c/libaegis/src/include {HERE}/wire.c {library} -o {rig.folder}/wire")
    return Path(rig.folder, "wire")


def wire(site: Site) -> list[Agent]:
    """Only an agent's system calls and cipher, from each client to its server's host, or to the gateway."""
    site.plug_veths()
    program, numbers = build_wire(site.rig), {it.name: it.number for it in site.guests}
    ends: dict[str, list[str]] = {machine: [] for machine in MACHINES}
    for guest in site.guests:
        router = f"ip neighbour replace 10.{guest.network}.0.1 lladdr 02:00:00:00:00:01 dev eth0"
        site.run(guest.name, f"ip link set eth0 address 02:00:00:00:00:02; {router}")
        peer = {"a": "h2", "b": "h1", "f": "gw"}[guest.name[0]]
        number = numbers[guest.name.replace("b", "a")]
        ends[guest.host].append(f"vm{guest.name},{number},{UNDERLAY}.{MACHINES[peer]}")
        if guest.floating:
            ends["gw"].append(f"outside,{number},{UNDERLAY}.{MACHINES[guest.host]}")
    tun = "ip tuntap add outside mode tun multi_queue; ip link set outside txqueuelen 8192 up"
    site.run("gw", f"{tun}; ip route add 10.0.0.0/8 dev outside")
    commands = {machine: [program, site.options.get("threads", "4"), *ends[machine]] for machine in MACHINES}
    return [Agent([], site.rig.spawn(command, site.spaces[machine]).pid) for machine, command in commands.items()]


def start_agent(site: Site, machine: str, shard: int = 0) -> Agent:
    rig, home = site.rig, site.state / f"{machine}-{shard}"
    tunnel = f"{UNDERLAY}.{MACHINES[machine]}:{6081 + 100 * shard}"
    tun = f"--outside-tun outside{shard or ''}"
    role, edge = ("gateway", tun) if machine == "gw" else ("host", f"--taps --runs {home}/runs")
    identity = f"{machine}-{shard} --role {role} --tunnel {tunnel}"
    rig.shell(f"{rig.programs}/meshgate enrol {identity} --dir {rig.folder} --out {home}")
    flags = " ".join(f"{name}={value}".removesuffix("=") for name, value in site.options.items() if name.startswith("--"))
    command = f"""{site.options.get("agent", rig.programs / "meshgate-agent")} --name {identity} {edge} {flags}
        --relays {rig.agents["host-0"].flag("--relays")} --credentials {home}/credentials
        --dir {home}/data --runtime-dir {home}/run --admin-socket {home}/admin""".split()
    agent = Agent(command, rig.spawn(command, site.spaces[machine]).pid)
    until((home / "admin").exists, "the agent listens")
    until(lambda: agent.figures()["healthy"] or machine == "gw", "the host has config")
    return agent


def meshgate(site: Site) -> list[Agent]:
    """A machine's loopback stays down, so that 127.0.0.0/8 leads over the bridge to the relays."""
    for machine in MACHINES:
        site.run(machine, f"ip route add 127.0.0.0/8 via {UNDERLAY}.254")
    agents = {machine: start_agent(site, machine) for machine in MACHINES}
    site.run("gw", "ip link set outside up; ip route replace 198.18.0.0/15 dev outside")
    tenant = Tenant(site.rig, "ratio", outside=True)
    if "OVER_IPV6" in site.options:
        dual_stack.add_networks(site.run, tenant, f"{OUTSIDE}.0")
    for guest in site.guests:
        # Shards that share nothing: each is a whole agent, with its own config, table and tunnel port.
        shard = int(guest.name[1:]) % int(site.options.get("shards", 1))
        name = f"{guest.host}-{shard}" if shard else guest.host
        if name not in agents:
            agents[name] = start_agent(site, guest.host, shard)
        plug_port(site, tenant, guest, agents[name])
    if "limit" in site.options:
        policy = new_policy(site.rig, int(site.options["limit"]))
        site.rig.api("PUT", f"/v2.0/networks/{tenant.networks[0]}", {"network": {"qos_policy_id": policy}})
    site.rig.settle()
    return list(agents.values())


def new_policy(rig: Rig, mbit_s: int) -> str:
    policy: str = rig.api("POST", "/v2.0/qos/policies", {"policy": {}})["policy"]["id"]
    for direction in ("egress", "ingress"):
        rule = {"bandwidth_limit_rule": {"max_kbps": 1000 * mbit_s, "direction": direction}}
        rig.api("POST", f"/v2.0/qos/policies/{policy}/bandwidth_limit_rules", rule)
    return policy


def plug_port(site: Site, tenant: Tenant, guest: Guest, agent: Agent) -> None:
    [port], attached = tenant.ports(guest.network, [agent.flag("--name")]), agent.figures()["devices_attached"]
    device, guest.address, is_tap = "tap" + port["id"][:11], address_of(port), "tap" in site.options
    veth = f"ip link add {device} up type veth peer eth0 netns {site.spaces[guest.name]}"
    site.run(guest.host, f"ip tuntap add {device} mode tap" if is_tap else veth)
    until(lambda: agent.figures()["devices_attached"] > attached, "the agent has the device")
    if is_tap:
        site.run(guest.host, f"ip link set {device} netns {site.spaces[guest.name]}")
    site.configure(guest, device if is_tap else "eth0", port["mac_address"])
    if "OVER_IPV6" in site.options:
        dual_stack.add_address(site.run, tenant, port, guest.name, device if is_tap else "eth0")
    if guest.floating:
        tenant.create("floatingip", {"floating_network_id": site.rig.manifest["public_network"], "port_id": port["id"]})


SYSTEMS: dict[str, Callable[[Site], list[Agent]]] = {"kernel": kernel, "ovs": ovs, "wire": wire, "meshgate": meshgate}
