"""Episodes on real file systems, where a power cut loses whatever was not synced, and a disk can stall."""

import contextlib
import fcntl
import itertools
import os
import signal
import struct
import time

from cloud import Fault
from linux import Incomplete, sh, wait_for
from run import RECOVERY_WITH_GAP, episode

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
ADDRESS = "198.18.3.100"


class Disks:
    """Moves the disks of those nodes to ext4 on loop devices, one node at a time."""

    def __init__(self, run, names):
        self.cloud, self.images, self.serial = run.cloud, {}, itertools.count()
        for name in names:
            down, node = self.cloud.kill(name), self.cloud.nodes[name]
            self.images[name] = image = f"{node.home}/image"
            sh(f"truncate -s 1G {image}; mkfs.ext4 -q -J size=8 -E lazy_itable_init=0 -d {node.disk} {image}")
            self._mount(name)
            down.end()
            if not wait_for(lambda: self.cloud.healthy(name), 60):
                raise Incomplete(f"{name} did not start on its new disk")
        run.store_recovers([17], "On the new disks")
        run.require(run.traffic.select())

    def _mount(self, name):
        sh(f"mount -o loop,commit=600 {self.images[name]} {self.cloud.nodes[name].disk}")

    def _copy(self, name):
        """What has reached the device. The old one stays in use for as long as another node has a copy of its mount."""
        old, self.images[name] = self.images[name], f"{self.cloud.nodes[name].home}/image{next(self.serial)}"
        sh(f"cp --sparse=always {old} {self.images[name]}; rm {old}")

    def _swap(self, name):
        sh(f"umount -l {self.cloud.nodes[name].disk}")
        self._mount(name)

    def cut_power(self, names):
        """All at the same moment. A file that was written and not synced is the control."""
        cloud, ours = self.cloud, [name for name in names if name in self.images]
        began = [Fault(cloud, "pause", name, lambda: None) for name in names]
        for name in names:
            cloud.signal(name, signal.SIGSTOP)
        for name in ours:
            with open(f"{cloud.nodes[name].disk}/unsynced", "w") as file:
                file.write("x")
                file.flush()
                fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        faults = [cloud.reboot(name) for name in names]
        for fault in began:
            fault.end()
        for name in ours:
            self._copy(name)
            self._swap(name)
            with contextlib.suppress(FileNotFoundError):
                if os.path.getsize(f"{cloud.nodes[name].disk}/unsynced"):
                    raise Incomplete("a control failed: a write that was not synced outlived the power cut")
        return faults

    @contextlib.contextmanager
    def stalled(self, names):
        """No write ends meanwhile. Then those nodes lose power, and the list that this yields has their faults."""
        cloud, faults = self.cloud, []
        stalls = [Fault(cloud, "stalled_disk", name, lambda: None) for name in names]
        try:
            for name in names:
                sh(f"fsfreeze --freeze {cloud.nodes[name].disk}")
            yield faults
            stalls += [Fault(cloud, "pause", name, lambda: None) for name in names]
            for name in names:
                cloud.signal(name, signal.SIGSTOP)
            for name in names:
                self._copy(name)
        finally:
            for name in names:  # a process that waits for its disk cannot be killed
                sh(f"fsfreeze --unfreeze {cloud.nodes[name].disk}", check=False)
        for name in names:
            faults.append(cloud.reboot(name))
            self._swap(name)
        for fault in stalls:
            fault.end()


@episode(110, hosts=4)
def power_cuts(run):
    """Store members lose power under writes, then gateways during an outage, and then the whole site."""
    cloud = run.cloud
    run.recovery = RECOVERY_WITH_GAP
    disks = Disks(run, cloud.stores + cloud.agents)
    for names in (cloud.stores + cloud.relays + cloud.apis, run.random.sample(cloud.stores, 2), cloud.stores + cloud.relays + cloud.apis):
        time.sleep(run.random.uniform(2, 4))
        for fault in disks.cut_power(names):
            fault.end()
        run.store_recovers([1, 17, 20, 56], f"After a power cut of {', '.join(names)}")
    for agents in (cloud.gateways, cloud.agents):
        time.sleep(run.random.uniform(3, 6))
        for fault in disks.cut_power(cloud.control + agents)[len(cloud.control) :]:
            fault.end()
        run.agents_wait(agents, "which is back from a power cut before the control plane", run.calls_through())
        cloud.heal()
        run.store_recovers([1, 17, 20, 56], "After a power cut of the site")
        run.expect([17, 62], f"the control plane is back for {', '.join(agents)}", within=8, hold=3)


@episode(70, hosts=5)
def stalled_disks(run):
    """An address is released and a rule deleted while config disks take no writes. Then those machines lose power."""
    cloud, guests = run.cloud, run.guests
    run.recovery = RECOVERY_WITH_GAP
    former, later = run.guest("h4"), run.guest("h3", run.green)
    disks = Disks(run, ["h4", *cloud.gateways])
    run.load.end("pass_address_round")
    guests.take_over(former, ADDRESS)
    callers = [run.traffic.start(run.outside, None, ip=ADDRESS, every=0.1, short=short, optional=True) for short in (False, True)]
    gate = run.load.gate(run.load.teams[0][0], former, "ingress")
    gate.open()
    run.require(callers + gate.probes)
    time.sleep(1)
    with disks.stalled(["h4", *cloud.gateways]) as rebooted:
        guests.release(ADDRESS)
        gate.close()
        run.expect([22, 87], "config disks have stalled", hold=1)
        granted = wait_for(lambda: guests.claim(later, ADDRESS), 3 * cloud.hold_down, 0.3)
        run.fact([22, 49], "an address changes tenants while the gateways' disks have stalled", bool(granted), True)
        problems = str(cloud.status()["problems"])
        run.fact([87], "agents with a stalled disk that `status` does not name", [name for name in ("h4", *cloud.gateways) if name not in problems], [])
        run.lose_majority()
    for fault in rebooted:
        fault.end()
    time.sleep(6)
    cloud.heal()
    run.store_recovers([17], "After the stall")
    if not granted:
        guests.take_over(later, ADDRESS)
    run.expect([17], "the address has its next owner", callers)


@episode(60, hosts=5)
def power_cut_after_a_deletion(run):
    """The site loses power just after a host has applied a rule's deletion. The agents come back before the control plane."""
    cloud, guest = run.cloud, run.guest("h4")
    run.recovery = RECOVERY_WITH_GAP
    run.load.end("open_and_close_gates", "pass_address_round")
    disks = Disks(run, cloud.stores + cloud.agents)
    for delay in (3, 0):  # the first is the control
        gate = run.load.gate(run.load.teams[0][0], guest, "ingress")
        gate.open()
        run.require(gate.probes)
        time.sleep(3)
        run.api.create("red", "security_group_rule", security_group_id=run.red.group, direction="ingress", protocol="tcp", port_range_min=gate.port, port_range_max=gate.port)
        time.sleep(0.05)  # so that the deletion is not the first change for a while
        gate.close()
        run.applied()
        next(run.load.watch_versions(None, "h4"))
        time.sleep(delay)
        for fault in disks.cut_power(cloud.control + cloud.agents)[len(cloud.control) :]:
            fault.end()
        time.sleep(6)
        cloud.heal()
        run.store_recovers([1, 17, 20, 56], "After a power cut of the site")
        run.traffic.stop(*gate.probes)
