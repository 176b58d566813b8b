"""Two real Linux guests on two hosts, through a router and a firewall.

Each host is a namespace on a bridge, so tunnels cross veth devices and not the loopback.
"""

import json
import re
import time

from rig import Agent, Tenant, address_of, until


def measure(rig, seconds, device):
    tenant, agents, guests = Tenant(rig, f"linux-{device}"), [], []
    subnet = 16 if device == "tap" else 17
    make_bridge(rig, f"br-{device}", f"172.{subnet}.0")
    for number in (1, 2):
        name = f"{device}-{number}"
        host, agent = start_host(rig, name, f"br-{device}", f"172.{subnet}.0", number)
        [port] = tenant.ports(number, [name])
        guests.append(boot(rig, host, agent, port, device, f"10.{number}.0.1"))
        agents.append(agent)
    rig.settle()
    (client, server), address = guests, address_of(port)
    for listen in (5001, 5032, 6000):
        rig.spawn([rig.load, "serve", str(listen)], server)
    rig.spawn(["iperf3", "--server"], server)
    rig.shell(f"ping -c 1 -w 30 {address}", client)
    time.sleep(1)

    def cpu():
        return sum(agent.cpu_seconds() for agent in agents)

    def connect(port, threads, seconds):
        before = cpu()
        run = json.loads(rig.shell(f"{rig.load} connect {address} {port} {threads} {seconds}", client))
        return {
            "per_s": round(run["completed"] / run["seconds"]),
            "failed": run["failed"],
            "agents_cpu_us_each": round((cpu() - before) * 1e6 / max(run["completed"], 1), 1),
        }

    assert connect(6000, 1, 1)["per_s"] == 0, "the firewall let a connection through"
    pings = rig.shell(f"ping -c 500 -i 0.004 {address}", client)
    pings = sorted(float(ms) * 1000 for ms in re.findall(r"time=([\d.]+)", pings))
    before = cpu()
    stream = json.loads(rig.shell(f"iperf3 --json --time {seconds} --client {address}", client))["end"]
    return {
        "ping_p50_us": round(pings[len(pings) // 2]),
        "ping_p99_us": round(pings[len(pings) * 99 // 100]),
        "tcp_gbit_s": round(stream["sum_received"]["bits_per_second"] / 1e9, 2),
        "tcp_retransmits": stream["sum_sent"]["retransmits"],
        "tcp_agents_cores": round((cpu() - before) / seconds, 2),
        "connections_1_thread": connect(5001, 1, seconds),
        "connections_32_threads": connect(5032, 32, seconds),
        "drops": [agent.figures()["drops"] for agent in agents],
    }


def make_bridge(rig, bridge, prefix):
    rig.shell(f"""ip link add {bridge} up type bridge
                  ip address add {prefix}.254/24 dev {bridge}
                  echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet""")


def start_host(rig, name, bridge, prefix, number, flags=""):
    """Its loopback stays down, so that 127.0.0.0/8 leads over the bridge to the relays."""
    host, home, tunnel = rig.namespace(name), rig.folder / name, f"{prefix}.{number}:6081"
    rig.shell(f"""ip link add {name} up master {bridge} type veth peer eth0 netns {host}
                  {rig.programs}/meshgate enrol {name} --tunnel {tunnel} --dir {rig.folder} --out {home}""")
    rig.shell(f"""echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
                  ip link set eth0 up
                  ip address add {prefix}.{number}/24 dev eth0
                  ip route add default via {prefix}.254""", host)
    command = f"""{rig.programs}/meshgate-agent --name {name} --role host --tunnel {tunnel} --taps
        --relays {rig.agents["host-0"].flag("--relays")} --credentials {home}/credentials
        --dir {home}/data --runtime-dir {home}/run --admin-socket {home}/admin {flags}""".split()
    agent = Agent(command, rig.spawn(command, host).pid)
    until((home / "admin").exists, "the agent listens")
    return host, agent


def boot(rig, host, agent, port, device, router):
    name = "tap" + port["id"][:11]
    guest, inner = rig.namespace(name), name if device == "tap" else "eth0"
    veth = f"ip link add {name} up type veth peer eth0 netns {guest}"
    attached = agent.figures()["devices_attached"]
    rig.shell(f"ip tuntap add {name} mode tap" if device == "tap" else veth, host)
    until(lambda: agent.figures()["devices_attached"] > attached, "the agent has the device")
    if device == "tap":
        rig.shell(f"ip link set {name} netns {guest}", host)
    rig.shell(f"""ip link set {inner} address {port["mac_address"]} mtu 1370 up
                  ip address add {address_of(port)}/16 dev {inner}
                  ip route add default via {router}""", guest)
    return guest
