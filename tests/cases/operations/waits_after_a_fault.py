#!/usr/bin/env python3
"""Waits and losses after faults of the control plane. Cases: agent, member, epoch, forced, large_frames, border, together."""

import sys
import time

from rig import tools
from rig.tools import CONTROL, OUTSIDE, Lab, now, require, send, sh, wait_for


def writes(lab):
    return lab.api.call("POST", "/networks", {"network": {}}).ok


def agent():
    """A host reboots while the store and one relay are down. In the control that relay runs."""
    lab = Lab()
    for name in ["s0"] + lab.cloud.relays[: 0 if CONTROL else 1]:
        lab.cloud.kill(name)
    lab.cloud.reboot("h0").end()
    return not wait_for(lambda: lab.cloud.healthy("h0"), 10), lab.cloud.health("h0")


def member():
    """A store member reboots beside a dead one. In the control that one runs."""
    lab = Lab(stores=3)
    if not CONTROL:
        lab.cloud.kill("s2")
    lab.cloud.reboot("s1").end()
    return not wait_for(lambda: writes(lab), 15), lab.cloud.health("s1")


def epoch():
    """A gateway is dead during a restore. In the control it runs."""
    lab = Lab(gateways=2)
    lab.cloud.backup()
    if not CONTROL:
        lab.cloud.kill("g1")
    lab.cloud.restore(1000)
    return not lab.opens(10), lab.problems()


def forced():
    """The one member that is left has an old disk, and is forced. In the control its disk is current."""
    lab = Lab(stores=3)
    cloud, node = lab.cloud, lab.cloud.nodes["s0"]
    cloud.snapshot("s0")
    network = lab.api.create("red", "network")["id"]
    time.sleep(1)
    cloud.kill("s1")
    cloud.kill("s2")
    cloud.reboot("s0", "intact" if CONTROL else "old").end()
    order = f"force-start --alone --member {node.ip}:2379 --credentials {node.home}/keys/credentials"
    require(lambda: not lab.run(f"{order} {cloud.fleet_flag()}").returncode, "the forced start")
    require(lambda: lab.opens(90), "a new epoch")
    status = lab.api.call("GET", f"/networks/{network}").status
    return status != 200, f"the saved network gets {status}"


def large_frames():
    """One of two gateways loses the tunnel's large packets. In the control it loses all."""
    lab = Lab(hosts=4, gateways=2)
    lab.cloud.command("zone near g0 h0")
    vm = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    require(lambda: send(vm, OUTSIDE), "NAT")
    rule = f"udp dport 6081 meta length gt {0 if CONTROL else 900} drop"
    sh(f"nft add table ip large '{{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'", "g0")
    passes = wait_for(lambda: send(vm, OUTSIDE), 10)
    return not passes, f"datagrams of 1,000 bytes {'pass' if passes else 'are still lost after 10 s'}"


def border():
    """One of two gateways loses what it sends to its border router, which still answers ARP. In the control it loses nothing."""
    lab = Lab(hosts=4, gateways=2)
    lab.cloud.command("zone near g0 h0")
    vm = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    require(lambda: send(vm, OUTSIDE), "NAT")
    time.sleep(2)
    if not CONTROL:
        # At the switch, because a gateway notices what its own firewall drops.
        sh(f"nft add table bridge border '{{ chain out {{ type filter hook prerouting priority 0; iifname g0 ip daddr {OUTSIDE.ip} drop; }}; }}'")
    passes = wait_for(lambda: send(vm, OUTSIDE), 10)
    return not passes, f"datagrams {'pass' if passes else 'are still lost after 10 s'}"


def together():
    """Two of three members reboot at once, eight times. In the control only one does."""
    lab, relapses = Lab(stores=3), 0
    for _ in range(8):
        for fault in [lab.cloud.reboot(name) for name in ("s1", "s2")[: 1 if CONTROL else 2]]:
            fault.end()
        require(lambda: writes(lab), "a write", 30)
        both_down, began = False, now()
        while now() < began + 4:
            both_down |= not any(sh("ss -Hltn sport = :2380", name).strip() for name in ("s1", "s2"))
        relapses += both_down
        lab.well(*lab.cloud.stores)
    return relapses, f"in {relapses} of 8 rounds the store lost its majority again, after writes had resumed"


tools.main(globals()[sys.argv[1]])
