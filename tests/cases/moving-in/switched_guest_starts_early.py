#!/usr/bin/env python3
"""A switched guest's host reboots, and libvirt starts the guest in its old bridge before the agent.

In the control the agent starts first. The guest's group admits nothing, so no ping from the old network may reach it.
"""

import time

import rig

from cloud import SERVER
from device_in_the_old_bridge import begin
from linux import Incomplete, sh, spawn, wait_for


def case() -> tuple[bool, str]:
    source, world, port, libvirt, guest, status = begin()
    cloud = world.cloud
    source.must_import(cloud)
    sh(f"ip link set {guest.device} nomaster", "h0")  # step 3.1 of the switch-over
    if not wait_for(lambda: status() == "ACTIVE" and guest.pings(SERVER) == 5, 40):
        raise Incomplete("the switch-over did not work")
    time.sleep(5)  # for the store to record it

    def echoes() -> int:
        return int(guest.run("grep ^Icmp: /proc/net/snmp | tail -1").split()[1])

    def leaked() -> int:
        before = echoes()
        sh(f"ip neigh replace 192.168.0.20 lladdr {port['mac_address']} dev eth0; ping -c 5 -i 0.2 -W 1 192.168.0.20", "old", check=False)
        return echoes() - before

    def start_the_agent() -> None:
        cloud.heal()
        if not wait_for(lambda: cloud.healthy("h0"), 60):
            raise Incomplete("the agent did not get its config")
        time.sleep(3)

    libvirt.runs_hook = True
    libvirt.virsh("destroy vm")
    cloud.reboot("h0")
    sh(f"rm -f {cloud.nodes['h0'].reports}/*")  # the hook's folder is in memory too
    if rig.CONTROL:
        start_the_agent()
    libvirt.virsh("start vm")
    guest.connect()
    boot = spawn(guest.run)
    boot.join(60)  # which ends with a lease, and while the agent is down only the old network can give one
    early = 0 if boot.is_alive() else leaked()
    start_the_agent()
    boot.join()
    late = leaked()
    return early + late > 0, f"of 5 pings from the old network, {early} reached the guest after its start, and {late} once the agent was well"


rig.main(case)
