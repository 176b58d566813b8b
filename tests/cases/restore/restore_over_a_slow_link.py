"""A backup of 15,000 ports is restored from an operator's machine whose link sends 4 Mbit/s. In the control it sends 50."""

import subprocess

import rig

from cloud import WORK
from linux import now, sh


def case() -> tuple[bool, str]:
    world = rig.World(tenants=False, hosts=1, gateways=1)
    cloud, api = world.cloud, world.api
    for project in ("red", "green", "blue"):
        port = {"network_id": api.create(project, "network")["id"], "project_id": project, "description": "x" * 200}
        for _ in range(10):
            api.must("POST", "/ports", {"ports": [port] * 500})
    cloud.backup()
    sh(f"tc qdisc add dev eth0 root tbf rate {50 if rig.CONTROL else 4}mbit burst 16k latency 20ms", "bystander")
    began = now()
    line = f"nsenter --net=/run/netns/bystander timeout 100 {cloud.bin}/meshgate restore {WORK}/backup --replace --epoch 1000 {cloud.store_flags()}"
    done = subprocess.run(line.split(), capture_output=True, text=True, check=False)
    sent = int(sh("tc -s qdisc show dev eth0", "bystander").split("Sent ")[1].split()[0])
    return bool(done.returncode), f"it exits with {done.returncode} after {now() - began:.0f} s, and has sent {sent >> 20} MiB: {done.stderr.strip()[:90]}"


rig.main(case)
