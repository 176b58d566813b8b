#!/usr/bin/env python3
"""The ports from which a proxy calls its members."""

import contextlib
import multiprocessing
import socket
import time

from rig.stage import Stage, lab, play, rig, webs


def answer_lines(ns, port, first):
    """A cache: it answers each line. It closes after its answer if `first`, and else when its client has."""
    listener = lab.open_socket(ns, socket.SOCK_STREAM)
    listener.bind(("", port))
    listener.listen(4096)

    def loop():
        while True:
            with listener.accept()[0] as connection, contextlib.suppress(OSError):
                connection.settimeout(2)
                while data := connection.recv(999):
                    if data.endswith(b"?"):
                        connection.send(b"!")
                        if first:
                            break

    for _ in range(8):
        multiprocessing.get_context("fork").Process(target=loop, daemon=True).start()


def clients(ns, address, port, first):
    """40,000 short connections from six processes, for at most 55 s. Returns the rate of the first 10,000, that after 15,000, and how many failed."""
    context, began = multiprocessing.get_context("fork"), time.monotonic()
    count, failed, marks = context.Value("i"), context.Value("i"), context.Array("d", 16)
    lab.sh("sysctl -qw net.ipv4.tcp_tw_reuse=1 net.ipv4.ip_local_port_range='1024 65000'", ns)

    def loop():
        with lab.inside(ns):
            while time.monotonic() - began < 55 and count.value < 40_000 and failed.value < 200:
                answer = b""
                with socket.socket() as sock, contextlib.suppress(OSError):
                    sock.settimeout(9)
                    sock.connect((address, port))
                    sock.send(b"?")
                    answer = sock.recv(9) + (sock.recv(9) if first else b"")
                with count.get_lock():
                    marks[count.value // 5000 + 1] = time.monotonic() - began
                    count.value, failed.value = count.value + 1, failed.value + (answer != b"!")

    workers = [context.Process(target=loop) for _ in range(6)]
    for step in ("start", "join"):
        for worker in workers:
            getattr(worker, step)()
    if count.value < 15_500 and not failed.value:
        raise lab.Incomplete(f"this machine made only {count.value} connections")
    return 10_000 / (marks[2] or 1), (count.value - 15_000) / ((max(marks) - marks[3]) or 1), failed.value


def in_time_wait(stage):
    pid = stage.lab.web.pids("h0")[0]
    return int(lab.sh(f"nsenter --net=/proc/{pid}/ns/net ss -Htn state time-wait | wc -l"))


def short_connections():
    """The clients of a PROXY pool close first. In the control its member does."""
    stage = Stage(hosts=1, members=1)
    answer_lines(stage.vms[0].ns, 6379, rig.CONTROL)
    stage.listener("TCP", 6379, stage.pool(stage.vms, "PROXY", 6379))
    early, late, failed = clients("outside", stage.public, 6379, rig.CONTROL)
    evidence = f"{early:.0f} connections a second at first, and {late:.0f} after 15,000; {failed} failed, and the proxy has {in_time_wait(stage)} in TIME_WAIT"
    return failed > 0 or late * 4 < early, evidence


def high_listener():
    """A load balancer has 3,000 open connections, and gets listeners on ports from 50,000 on. The control's are from 20,000 on."""
    stage = Stage(hosts=1, members=1)
    webs.mirror(stage.vms[0].ns, "the member")
    pool = stage.pool(stage.vms, "PROXY")
    stage.listener("TCP", 80, pool, timeout_client_data=600_000, timeout_member_data=600_000)
    kept = [lab.connect("outside", stage.public, 80) for _ in range(3000)]
    lowest = 20_000 if rig.CONTROL else 50_000
    for port in range(lowest, lowest + 600, 10):
        stage.listener("TCP", port, pool, wait=False)
        if not lab.wait_for(lambda: stage.status() == "ACTIVE", 15):
            reason = next((it for it in stage.lab.cloud.command("status", check=False).stdout.splitlines() if "HAProxy" in it), "")
            return True, f"with a listener on {port} it is {stage.status()} after 15 s, and a call gets {stage.browser(port, limit=2).get()}. {reason}"
    return False, f"60 new listeners beside {len(kept)} connections are ACTIVE"


if __name__ == "__main__":
    play([short_connections, high_listener])
