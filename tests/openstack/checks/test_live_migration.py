"""Nova's live migration, watched from outside the cloud and at the guest's own TAPs.

The outside pings the guest. Meanwhile the guest pings its router, whether or not it is answered,
so the gaps in those frames show when QEMU was not running it. Any further silence is the network's.
"""

import itertools
import re
import signal
import subprocess
import tempfile
import time

from cloud import HYPERVISORS, ROUTER, eventually

INTERVAL = 0.005
MAX_OUTAGE_BEYOND_PAUSE = 0.050
MIGRATIONS = 4


class Tool:
    """A program that prints until it is interrupted."""

    def __init__(self, *command):
        self.output = tempfile.TemporaryFile("a+")  # noqa: SIM115
        self.process = subprocess.Popen(command, stdout=self.output, stderr=subprocess.STDOUT)

    def stop(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        self.output.seek(0)
        return self.output.read()


class Watch:
    """Records one stretch of time, through which a TCP connection must also last."""

    def __init__(self, server):
        self.server = server

    def __enter__(self):
        server, source = self.server, self.server.port.fixed_ips[0]["ip_address"]
        self.echo, self.session = server.connect(7), server.connect(23)
        self.session.sendall(f"ping -q -i {INTERVAL} {ROUTER}\n".encode())
        capture = f"tcpdump -i any -n -tt --immediate-mode src {source} and dst {ROUTER}".split()
        self.captures = [Tool("on", host, *capture) for host in HYPERVISORS]
        time.sleep(1)
        self.ping = Tool("ping", "-n", "-D", "-i", str(INTERVAL), server.address)
        time.sleep(1)
        return self

    def __exit__(self, *_):
        time.sleep(1)
        pings = self.ping.stop()
        self.ended = time.time()
        time.sleep(0.5)
        beats = [re.findall(r"^(\d+\.\d+) ", tool.stop(), re.MULTILINE) for tool in self.captures]
        self.beats = [[float(at) for at in host] for host in beats]
        replies = re.findall(r"^\[([\d.]+)\] \d+ bytes .* icmp_seq=(\d+)", pings, re.MULTILINE)
        self.replies = [float(at) for at, _ in replies]
        numbers = [int(number) for _, number in replies]
        self.answered = len(set(numbers))
        self.lost, self.duplicated = max(numbers) - self.answered, len(numbers) - self.answered
        with self.echo, self.session:
            self.server.shell("killall ping")
            self.echo.sendall(b"still here\n")
            assert self.echo.makefile().readline() == "still here\n"

    def switchover(self):
        """From the guest's last frame on the old host to its first on the new one."""
        old, new = sorted(self.beats)
        return old[-1], new[0]

    def outage(self):
        """The longest silence that the outside saw, from the switchover until 1 s after it."""
        stopped, resumed = self.switchover()
        gaps = itertools.pairwise([*self.replies, self.ended])
        return max(end - start for start, end in gaps if end > stopped and start < resumed + 1)


def start_migration(server):
    server.act("os-migrateLive", host=server.other_host, block_migration="auto")


def test_the_outage_is_hardly_longer_than_qemus_own_pause(server, peer, report):
    excesses = []
    for _ in range(MIGRATIONS):
        source = server.host
        with Watch(server) as watch:
            start_migration(server)
            server.settles_as("ACTIVE")
        assert server.works(peer).host != source
        stopped, resumed = watch.switchover()
        pause, outage = resumed - stopped, watch.outage()
        report(
            f"live migration: outage {outage * 1000:.0f} ms, QEMU's pause {pause * 1000:.0f} ms, "
            f"{watch.lost} pings lost, {watch.duplicated} duplicated"
        )
        assert watch.duplicated == 0
        excesses.append(outage - pause)
    assert max(excesses) <= MAX_OUTAGE_BEYOND_PAUSE


def test_one_that_is_rolled_back_loses_nothing(cloud, server, peer, report):
    source, compute = server.host, cloud.admin.compute
    server.virsh("migrate-setspeed", "1")
    with Watch(server) as watch:
        start_migration(server)
        running = lambda: [m for m in compute.server_migrations(server.id) if m.status == "running"]
        [migration] = eventually("it is under way", running)
        eventually(
            "memory is being copied", lambda: "Memory processed" in server.virsh("domjobinfo")
        )
        compute.abort_server_migration(migration, server.id)
        server.settles_as("ACTIVE")
        bindings = lambda: list(cloud.admin.network.port_bindings(server.port.id))
        eventually("the prepared binding is gone", lambda: len(bindings()) == 1)
    report(f"rolled-back migration: {watch.lost} of {watch.lost + watch.answered} pings lost")
    assert (watch.lost, watch.duplicated) == (0, 0)
    assert watch.replies[-1] > watch.ended - 0.5
    assert server.works(peer).host == source

    server.virsh("migrate-setspeed", "1000")
    start_migration(server)
    assert server.works(peer).host != source
