"""A flood that a VM's rules refuse, and that is more than its host can carry. What becomes of the VM's open flows?

The flood comes from 3,000 addresses. Control: the same packets, at the same rate, come from one.
The host's agent shares its core with four busy programs, so that a modest flood is too much for it. It needs four cores.
"""

import os
import pathlib
import subprocess
import time

from rig.clients import OWNER, Incomplete, play, sh
from rig.pumps import CONTROL, Town, metrics, pump

RATE, SECONDS, FLOWS, BUSY_PROGRAMS, ACK = 80_000, 8, 10, 4, 16


def floating_ip(town, victim):
    return town.floating(OWNER, victim.port)["floating_ip_address"], 9


def flood(kind, aim=floating_ip):
    town = Town(flags={"host": "--workers 1 --poll-us 0", "gateway": "--workers 1 --poll-us 0"})
    sh(f"cc -O2 -o /run/refused {pathlib.Path(__file__).with_name('refused.c')}; ip route add blackhole 100.64.0.0/16")
    group = town.api.create(OWNER, "security_group")["id"]
    town.api.create(OWNER, "security_group_rule", security_group_id=group, direction="ingress", protocol="udp", port_range_min=7000, port_range_max=7000)
    victim, friend = town.guest("h0", security_groups=[group]), town.guest("h1")
    address, port = aim(town, victim)
    network, everybody = town.network("ledger", "10.8.1.0/24"), town.group("ledger")
    bystander, caller = (town.vm("ledger", network, host, security_groups=[everybody]) for host in ("h0", "h1"))
    town.applied()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        raise Incomplete("it needs four cores")
    for pid in filter(str.isdigit, os.listdir("/proc")):  # those of the sandbox
        own = {town.cloud.nodes["h0"].process.pid: cores[1], town.cloud.nodes["g0"].process.pid: cores[2]}.get(int(pid), cores[0])
        sh(f"taskset -apc {own} {pid}", check=False)
    for _ in range(BUSY_PROGRAMS):
        subprocess.Popen(["taskset", "-c", str(cores[1]), "sh", "-c", "while :; do :; done"], start_new_session=True)
    servers = [pump(it.ns, "udp-server", 7000, 1) for it in (victim, bystander)]
    time.sleep(0.5)
    pairs = [(friend, victim)] * FLOWS + [(caller, bystander)] * FLOWS
    senders = [pump(source.ns, "udp", target.ip, 7000, n, 1, 20, 16, 100, 0, 0) for n, (source, target) in enumerate(pairs)]
    time.sleep(1)
    sh(f"taskset -c {cores[3]} /run/refused {kind} {address} {RATE} {SECONDS} {1 if CONTROL else 3000} {port}", "outside")
    for processes in (senders, servers):
        for process in processes:
            process.terminate(), process.wait()
        time.sleep(1.5)
    sums = [{"sent": 0, "arrived": 0} for _ in range(2)]
    for line in pathlib.Path("/run/pump.log").read_text().splitlines():
        if (words := line.split())[0] == "SUM" and words[2] != "echoes":
            sums[int(words[1]) // FLOWS][words[2]] += int(words[3])
    own, others = (f"{it['sent'] - it['arrived']} of {it['sent']}" for it in sums)
    evidence = f"the VM's open flows lost {own} datagrams, and another project's {others}; drops at the host: {metrics(town, 'h0')}"
    return sums[0]["arrived"] < 0.9 * sums[0]["sent"], evidence


def stray_acks():
    return flood(ACK)


def fragments():
    return flood("fragment")


if __name__ == "__main__":
    play(stray_acks, fragments)
