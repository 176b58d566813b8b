"""How long a new TAP waits for its first answered packet, and Nova for `network-vif-plugged`.

Nova makes the TAP, and then has libvirt start QEMU, which opens it. No guest can send before that,
and Nova does not listen before that, so Meshgate's part begins there.
"""

import datetime
import pathlib
import re
import statistics
import subprocess
import sys

from cloud import HYPERVISORS, OUTSIDE, Tool, log

BOOTS = 8
WATCH = pathlib.Path(__file__).with_name("tap_watch.py")


def boot(cloud):
    """The seconds that each step takes."""
    network = cloud.demo.network
    router = next(network.ports(network_id=cloud.private, device_owner="network:router_interface"))
    port = network.create_port(network_id=cloud.private)
    guest = [f"tap{port.id[:11]}", port.mac_address, port.fixed_ips[0]["ip_address"]]
    command = [sys.executable, WATCH, *guest, router.mac_address, OUTSIDE]
    watches = {
        host: subprocess.Popen(["on", host, *command], stdout=subprocess.PIPE, text=True)
        for host in HYPERVISORS
    }
    capture = Tool("tcpdump", "-i", "lo", "-nttA", "--immediate-mode", "tcp dst port 8774")
    try:
        for watch in watches.values():
            watch.stdout.readline()
        server = cloud.create_server("server", networks=[{"port": port.id}])
        server.settles_as("ACTIVE")
        host = server.host
        appeared, opened, answered = map(float, watches[host].communicate(timeout=30)[0].split())
    finally:
        for watch in watches.values():
            watch.terminate()
            watch.wait()
        requests = re.split(r"^(?=\d+\.\d+ IP )", capture.stop(), flags=re.MULTILINE)
    event = rf"network-vif-plugged.*{port.id}"
    sent = next(float(request.split()[0]) for request in requests if re.search(event, request))
    logged = re.search(rf"^(\S+ \S+) .* Received event {event}", log(f"{host}.nova-compute"), re.M)
    received = datetime.datetime.fromisoformat(logged[1]).timestamp()
    cloud.clear()
    network.delete_port(port)
    assert sent > opened, "Nova may not be listening yet"
    return {
        "from the TAP's appearance until QEMU opens it": opened - appeared,
        "from then until a ping to the outside is answered": answered - opened,
        "from then until the event is at Nova's API": sent - opened,
        "from there until nova-compute has it": received - sent,
    }


def test_a_ping_is_answered_and_the_event_is_sent_once_qemu_has_opened_the_tap(cloud, report):
    boots = [boot(cloud) for _ in range(BOOTS)]
    for step in boots[0]:
        times = [steps[step] * 1000 for steps in boots]
        report(
            f"plugging, {step}: {min(times):.1f} to {max(times):.1f} ms, "
            f"median {statistics.median(times):.1f}"
        )
