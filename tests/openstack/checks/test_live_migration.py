"""Nova's live migration, watched from outside the cloud and at the guest's own TAPs.

The outside pings the guest. Of the silence that it sees, two parts are not the network's:

- QEMU's pause, from the guest's last frame on the old TAP to the first (a RARP) on the new one;
- the time that the guest then takes to answer a ping that has reached it. Without KVM it is slow
  at first.
"""

import itertools
import re
import time

from cloud import HYPERVISORS, Tool, eventually

INTERVAL = 0.005
MAX_OUTAGE_BEYOND_PAUSE = 0.050
MIGRATIONS = 4


class Watch:
    """Records one stretch of time, through which a TCP connection must also last."""

    def __init__(self, server):
        self.server, self.tap = server, f"tap{server.port.id[:11]}"

    def __enter__(self):
        self.echo = self.server.connect(7)
        capture = ["tcpdump", "-i", "any", "-ntt", "--immediate-mode", "-s", "96", "icmp or rarp"]
        self.captures = {host: Tool("on", host, *capture) for host in HYPERVISORS}
        time.sleep(1)
        self.ping = Tool("ping", "-nD", "-i", str(INTERVAL), self.server.address)
        time.sleep(1)
        return self

    def __exit__(self, *_):
        time.sleep(1)
        self.ended = time.time()
        replies = re.findall(r"\[([\d.]+)\] \d+ bytes .* icmp_seq=(\d+)", self.ping.stop())
        self.captures = {host: tool.stop() for host, tool in self.captures.items()}
        self.replies = [float(at) for at, _ in replies]
        numbers = [int(number) for _, number in replies]
        self.sent = max(numbers)
        self.lost = sorted(set(range(1, self.sent)) - set(numbers))
        assert len(numbers) == len(set(numbers)), "a ping was answered twice"
        assert self.replies[-1] > self.ended - 0.5, "the answers stopped"
        with self.echo:
            self.echo.sendall(b"still here\n")
            assert self.echo.makefile().readline() == "still here\n"

    def times(self, host, text):
        """When the guest's TAP on a host carried the frames that tcpdump describes with this text."""
        found = re.findall(rf"^([\d.]+) {self.tap} .*{text}", self.captures[host], re.MULTILINE)
        return [float(at) for at in found]

    def switchover(self, old, new):
        """The outage, QEMU's pause, and the guest's time to answer."""
        stopped, resumed = self.times(old, "echo reply")[-1], self.times(new, "Reverse Request")[0]
        asked, answered = self.times(new, "echo request")[0], self.times(new, "echo reply")[0]
        gaps = itertools.pairwise(self.replies)
        outage = max(end - start for start, end in gaps if end > stopped and start < answered)
        return outage, resumed - stopped, answered - max(asked, resumed)


def start_migration(server):
    server.act("os-migrateLive", host=server.other_host, block_migration="auto")


def test_the_outage_is_hardly_longer_than_qemus_own_pause(server, peer, report):
    excesses = []
    for _ in range(MIGRATIONS):
        old, new = server.host, server.other_host
        with Watch(server) as watch:
            start_migration(server)
            server.settles_as("ACTIVE")
        assert server.works(peer).host == new
        outage, pause, answering = watch.switchover(old, new)
        excesses.append(outage - pause - answering)
        report(
            f"live migration: outage {outage * 1000:.0f} ms = QEMU's pause {pause * 1000:.0f} + "
            f"guest {answering * 1000:.0f} + network {excesses[-1] * 1000:.0f}; "
            f"{len(watch.lost)} pings lost"
        )
        runs = {number - nth for nth, number in enumerate(watch.lost)}
        assert len(runs) <= 1, f"pings were lost at other times than the switchover: {watch.lost}"
    assert max(excesses) <= MAX_OUTAGE_BEYOND_PAUSE


def test_one_that_is_rolled_back_loses_nothing(cloud, server, peer, report):
    old, compute = server.host, cloud.admin.compute
    bindings = lambda: list(cloud.admin.network.port_bindings(server.port.id))
    running = lambda: [m for m in compute.server_migrations(server.id) if m.status == "running"]
    server.virsh("migrate-setspeed", "1")
    with Watch(server) as watch:
        start_migration(server)
        [migration] = eventually("it is under way", running)
        eventually("QEMU is copying", lambda: "Memory processed" in server.virsh("domjobinfo"))
        assert len(bindings()) == 2
        compute.abort_server_migration(migration, server.id)
        eventually(
            "it is rolled back", lambda: len(bindings()) == 1 and not server.show().task_state
        )
    report(f"rolled-back migration: {len(watch.lost)} of {watch.sent} pings lost")
    assert not watch.lost
    # After the rollback, Nova 34 takes libvirt's "canceled by client" for a failure of its own.
    server.act("os-resetState", state="active")
    assert server.works(peer).host == old

    server.virsh("migrate-setspeed", "1000")
    start_migration(server)
    assert server.works(peer).host != old
